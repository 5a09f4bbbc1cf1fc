// With the real LMDB, threads and links.
#include <fcntl.h>
#include <gtest/gtest.h>
#include <pthread.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <future>
#include <nlohmann/json.hpp>

#include "directory/descriptor.h"
#include "dirstore/server.h"
#include "linux/lmdb_database.h"
#include "linux/lmdb_store.h"
#include "support/loopback.h"
#include "support/temp_folder.h"
#include "system/system_loop.h"
#include "wire/codec.h"

namespace lh {
namespace {

class LmdbStoreTest : public testing::Test {
 protected:
  void open(std::size_t most_bytes = 1 << 26) {
    store.reset();
    store.emplace(loop, file, most_bytes);
  }
  // Returns whether the records were committed.
  bool write(std::uint32_t first, std::uint32_t count, bool erase = false) {
    std::vector<Store::Change> changes;
    for (auto i = first; i < first + count; ++i) {
      changes.push_back({wire::encode(i), erase ? std::nullopt : std::optional(value(i))});
    }
    std::optional<bool> committed;
    store->commit(changes, [&](const auto& failure) { committed = !failure; });
    EXPECT_TRUE(run_until(loop, [&] { return committed.has_value(); }));
    return committed.value_or(false);
  }
  std::size_t count() {
    std::uint32_t seen = 0;
    store->scan({},
                [&](ByteSpan, ByteSpan held) { return copy_of(held) == value(seen) && ++seen; });
    return seen;
  }
  // LMDB ends a commit through a descriptor of its own, and gives up the file if that fails.
  void fail_last_sync() const {
    for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
      const int descriptor = std::stoi(entry.path().filename());
      if ((fcntl(descriptor, F_GETFL) & O_DSYNC) == 0 || !equivalent(entry, file)) continue;
      const int read_only = ::open(file.c_str(), O_RDONLY | O_CLOEXEC);
      dup2(read_only, descriptor);
      close(read_only);
    }
  }
  static Bytes value(std::uint32_t i) { return Bytes(800, static_cast<std::uint8_t>(i)); }

  SystemLoop loop;
  const TempFolder folder;
  const Path file = folder / "store";
  std::optional<LmdbStore> store;
};

// Makes writes past a size fail, as on a full disk.
class FileSizeLimit {
 public:
  explicit FileSizeLimit(rlim_t size) : handler_(std::signal(SIGXFSZ, SIG_IGN)) {
    getrlimit(RLIMIT_FSIZE, &usual_);
    const rlimit limit{size, usual_.rlim_max};
    setrlimit(RLIMIT_FSIZE, &limit);
  }
  FileSizeLimit(const FileSizeLimit&) = delete;
  FileSizeLimit& operator=(const FileSizeLimit&) = delete;
  ~FileSizeLimit() {
    setrlimit(RLIMIT_FSIZE, &usual_);
    static_cast<void>(std::signal(SIGXFSZ, handler_));
  }

 private:
  rlimit usual_{};
  void (*handler_)(int);
};

TEST_F(LmdbStoreTest, KeepsWhatWasCommitted) {
  open();
  for (std::uint32_t i = 0; i < 10; ++i) ASSERT_TRUE(write(i * 30, 30));
  open();
  EXPECT_EQ(count(), 300U);
  EXPECT_EQ(store->get(wire::encode(7U)), value(7));
  EXPECT_FALSE(store->get(wire::encode(300U)));
}

TEST_F(LmdbStoreTest, OnAFullDiskFailsAndThenRecovers) {
  open();
  ASSERT_TRUE(write(0, 10));
  {
    const FileSizeLimit full(file_size(file));
    EXPECT_FALSE(write(10, 100));
    EXPECT_EQ(count(), 10U);
    EXPECT_TRUE(store->readable());
  }
  EXPECT_TRUE(write(10, 100));
  EXPECT_EQ(count(), 110U);
}

TEST_F(LmdbStoreTest, CanStillEraseWhenItsMapIsFull) {
  open(1 << 23);
  std::uint32_t held = 0;
  for (const std::uint32_t batch : {512, 64, 8, 1}) {
    while (write(held, batch)) held += batch;
  }
  ASSERT_GT(held, 4096U);
  EXPECT_TRUE(write(0, 4096, true));
  EXPECT_TRUE(write(0, 100) || write(0, 100) || write(0, 100));
}

// LMDB raises a map size that is too small to the size in use, which leaves no page to spare.
TEST_F(LmdbStoreTest, CanStillEraseAfterItsLimitWasLowered) {
  open();
  ASSERT_TRUE(write(0, 8192));
  open(1 << 22);
  EXPECT_FALSE(write(8192, 100));
  EXPECT_TRUE(write(0, 4096, true));
}

TEST_F(LmdbStoreTest, AfterAFailedSyncGoesOnWithWhatItHad) {
  open();
  ASSERT_TRUE(write(0, 10));
  fail_last_sync();
  EXPECT_FALSE(write(10, 10));
  EXPECT_EQ(count(), 10U);
  EXPECT_TRUE(write(10, 10) || write(10, 10));
  EXPECT_EQ(count(), 20U);
}

// Its seats would still be sure, and would say that they hold nothing.
TEST_F(LmdbStoreTest, AfterAFailedSyncNeverGoesOnEmpty) {
  for (const bool torn : {true, false}) {
    open();
    ASSERT_TRUE(write(0, 10));
    fail_last_sync();
    EXPECT_FALSE(write(10, 10));
    if (torn) {
      std::fstream(file) << std::string(64, 'x');
    } else {
      remove(file);
    }
    for (int i = 0; i < 4; ++i) write(10, 10);
    EXPECT_FALSE(store->readable()) << torn;
  }
}

TEST_F(LmdbStoreTest, NorWithAnOldCopy) {
  open();
  ASSERT_TRUE(write(0, 10));
  copy_file(file, folder / "copy");
  ASSERT_TRUE(write(10, 10));
  fail_last_sync();
  EXPECT_FALSE(write(20, 10));
  // LMDB's refusal is already on its way to the loop when the file is swapped.
  std::promise<void> refused;
  bool ended = false;
  store->commit({{Bytes{1}, Bytes{1}}}, [&](const auto& /*failure*/) { ended = true; });
  loop.on_disk_thread([&] { refused.set_value(); }, [] {});
  refused.get_future().wait();
  rename(folder / "copy", file);
  ASSERT_TRUE(run_until(loop, [&] { return ended; }));
  EXPECT_FALSE(store->readable());
}

TEST_F(LmdbStoreTest, OverwrittenWithAnotherStoreOfAsManyCommitsItFails) {
  for (const bool reads : {true, false}) {
    Bytes other;
    for (const std::uint32_t first : {0, 1}) {
      store.reset();
      other = read_file(file).value_or(Bytes());
      remove(file);
      open();
      for (std::uint32_t i = 0; i < 3; ++i) ASSERT_TRUE(write(first, 1));
    }
    ASSERT_EQ(other.size(), file_size(file));
    std::fstream(file, std::ios::in | std::ios::out | std::ios::binary) << text_of(other);
    reads ? static_cast<void>(count()) : static_cast<void>(write(2, 1));
    EXPECT_FALSE(store->readable()) << reads;
  }
}

TEST_F(LmdbStoreTest, StartsOnAFullDisk) {
  for (const rlim_t room : {0, 100, 5000}) {
    store.reset();
    remove(file);
    {
      const FileSizeLimit full(room);
      open();
      EXPECT_FALSE(write(0, 1));
    }
    EXPECT_TRUE(write(0, 1) || write(0, 1) || write(0, 1)) << room;
    EXPECT_EQ(count(), 1U);
  }
}

TEST_F(LmdbStoreTest, AfterDamageHoldsAllOrNothing) {
  open();
  ASSERT_TRUE(write(0, 40));
  store.reset();
  const Bytes whole = read_file(file).value();
  Random random(1);
  std::size_t emptied = 0;
  for (int i = 0; i < 60; ++i) {
    Bytes damaged = whole;
    // The two pages in front are left alone: damage there can look like an earlier commit.
    const std::size_t at = 8192 + random.below((whole.size() - 8192) / 4096) * 4096;
    if (i % 3 == 0) damaged.resize(i % 2 == 0 ? at : 1 + random.below(8192));
    if (i % 3 == 1) random.fill(MutableBytes(damaged).subspan(at + random.below(32), 8));
    if (i % 3 == 2) damaged[at + random.below(4096)] ^= 1;
    store.reset();
    std::ofstream(file, std::ios::binary) << text_of(damaged);
    open();
    const std::size_t held = count();
    EXPECT_TRUE(held == 0 || held == 40) << i;
    emptied += held == 0 ? 1 : 0;
    EXPECT_TRUE(write(0, 41)) << i;
  }
  EXPECT_GT(emptied, 30U);
}

TEST_F(LmdbStoreTest, TruncatedInUseItFailsAndNeverDeniesARecord) {
  for (std::size_t round = 0; round < 24; ++round) {
    store.reset();
    remove(file);
    open();
    ASSERT_TRUE(write(0, 40));
    resize_file(file, file_size(file) * (round / 2) / 12 + round % 3);
    if (round % 2 == 0) {
      store->get(wire::encode(39U));
      EXPECT_FALSE(store->readable()) << round;
    }
    EXPECT_FALSE(write(40, 40)) << round;
    EXPECT_FALSE(store->readable()) << round;
  }
}

TEST_F(LmdbStoreTest, TruncatedBetweenTwoRecordsItFails) {
  open();
  ASSERT_TRUE(write(0, 40));
  store->scan({}, [&](ByteSpan, ByteSpan) { return resize_file(file, 0), true; });
  EXPECT_FALSE(store->readable());
}

TEST_F(LmdbStoreTest, AfterAFaultLmdbIsNotEvenAskedToClose) {
  const auto is_mapped = [&] {
    return text_of(read_file("/proc/self/maps").value()).find(file.string()) != std::string::npos;
  };
  open();
  ASSERT_TRUE(write(0, 40));
  store.reset();
  EXPECT_FALSE(is_mapped());
  open();
  store->scan({}, [&](ByteSpan, ByteSpan) { return resize_file(file, 0), true; });
  store.reset();
  EXPECT_TRUE(is_mapped());
}

TEST_F(LmdbStoreTest, RemovedInUseItConfirmsNothing) {
  open();
  remove(file);
  EXPECT_FALSE(write(0, 1));
}

// The next so many children raise that signal. A handler of fork cannot be taken back.
void signal_children(int signal, int count) {
  static int raised = 0;
  static int left = 0;
  [[maybe_unused]] static const int kInstalled = pthread_atfork(
      nullptr, [] { left -= left > 0 ? 1 : 0; },
      [] { static_cast<void>(left > 0 && raise(raised) != 0); });
  raised = signal;
  left = count;
}

// As the kernel would when memory is short, or at a limit of processor time that is not ours.
TEST_F(LmdbStoreTest, IsKeptWhenTheChildThatChecksItIsKilled) {
  open();
  ASSERT_TRUE(write(0, 40));
  for (const int signal : {SIGKILL, SIGXCPU}) {
    signal_children(signal, 1);
    open();
    EXPECT_EQ(count(), 40U);
  }

  signal_children(SIGKILL, 1000);
  open();
  EXPECT_FALSE(write(0, 1) || store->readable());
  signal_children(SIGKILL, 0);
  EXPECT_TRUE(write(40, 1) || write(40, 1));
  EXPECT_EQ(count(), 41U);
}

TEST_F(LmdbStoreTest, ACheckThatStandsStillHoldsNothingUpAndCountsWhenItEnds) {
  open();
  ASSERT_TRUE(write(0, 40));
  signal_children(SIGSTOP, 1);
  open();
  EXPECT_FALSE(write(0, 1) || store->readable());
  siginfo_t child{};
  ASSERT_EQ(waitid(P_ALL, 0, &child, WSTOPPED), 0);
  kill(child.si_pid, SIGCONT);
  ASSERT_EQ(waitid(P_PID, child.si_pid, &child, WEXITED | WNOWAIT), 0);
  EXPECT_TRUE(write(40, 1) || write(40, 1));
  EXPECT_EQ(count(), 41U);
}

TEST(DirectoryServer, CatchesUpOverRealLinksAfterLosingItsDisk) {
  SystemLoop loop;
  Random random;
  NetworkFile network;
  network.parameters.k = 2;
  RosterState state{.height = 1, .time = WallTime(500'001h), .parameters = network.parameters};
  RingRecord record{Calendar(network.parameters).period_at(state.time), state.time};
  std::deque<ListeningNode> nodes;
  for (int i = 0; i < 3; ++i) {
    const Peer& peer = nodes.emplace_back(loop).peer;
    state.relays.push_back({peer.id, peer.addresses});
    record.members.push_back({peer.id});
  }
  std::ranges::sort(record.members, {}, &RingMember::id);
  record.width = 3;
  RosterView view(loop, network);
  view.assume(std::make_shared<Roster>(state, std::vector{std::make_shared<const Ring>(record)}));

  const std::array<TempFolder, 4> folders;
  std::array<std::optional<DirectoryServer>, 3> servers;
  for (std::size_t i = 0; i < 3; ++i) {
    servers[i].emplace(loop, nodes[i].links, view,
                       DirectoryServer::Options{nodes[i].peer.id, {}, folders[i].path()});
  }
  std::size_t held = 0;
  for (int i = 0; i < 300; ++i) {
    const auto delegation = delegate(IdentityKey(Secret::generate()), record.period, 4h);
    const Bytes put = wire::encode<wire::DirectoryRequest>(
        wire::PutDescriptor{false, seal_descriptor({}, delegation, 1, {}, std::nullopt, random)});
    for (const int seat : {1, 2})
      servers[seat]->handle(put, [&](const Bytes& reply) {
        held += std::holds_alternative<wire::Holding>(*wire::decode<wire::DirectoryReply>(reply));
      });
  }
  ASSERT_TRUE(run_until(loop, [&] { return held == 600; }));

  const auto incarnation = random.draw<Incarnation>();
  servers[0].emplace(loop, nodes[0].links, view,
                     DirectoryServer::Options{nodes[0].peer.id, incarnation, folders[3].path()});
  EXPECT_EQ(servers[0]->status()["sure_arcs"], 0);
  ASSERT_TRUE(run_until(loop, [&] { return !servers[0]->trouble(); }));
  EXPECT_EQ(servers[0]->status()["sure_arcs"], 3);
  EXPECT_EQ(servers[0]->status()["descriptors"], 300);
}

TEST(LmdbRollBack, AnOldCopyWrittenOverTheFileIsNotReadAndTakesNoCommit) {
  const TempFolder folder;
  const Path file = folder.path() / "store";
  LmdbDatabase database;
  ASSERT_EQ(database.open(file, 1 << 20, 0), 0);
  const auto commit = [&](std::uint8_t value) {
    const int code = database.write({{Bytes{1}, Bytes{value}}});
    return code != 0 ? code : database.renew();
  };
  for (std::uint8_t value = 0; value < 20; ++value) ASSERT_EQ(commit(value), 0);
  const Bytes old = read_file(file).value();
  ASSERT_EQ(commit(20), 0);
  std::fstream(file, std::ios::in | std::ios::out | std::ios::binary) << text_of(old);
  EXPECT_EQ(database.scan({}, [](ByteSpan, ByteSpan) { return true; }), MDB_CORRUPTED);
  EXPECT_EQ(commit(21), MDB_CORRUPTED);
}

TEST(LmdbRollBack, NorIsACopyOfAnEarlierStoreThatHadMoreCommits) {
  const TempFolder folder;
  const auto fill = [&](LmdbDatabase& database, const char* name, std::uint8_t commits) {
    ASSERT_EQ(database.open(folder / name, 1 << 20, 0), 0);
    for (std::uint8_t value = 0; value < commits; ++value) {
      ASSERT_EQ(database.write({{Bytes{1}, Bytes{value}}}), 0);
      ASSERT_EQ(database.renew(), 0);
    }
  };
  LmdbDatabase earlier;
  LmdbDatabase database;
  fill(earlier, "earlier", 21);
  fill(database, "store", 20);
  std::fstream(folder / "store", std::ios::in | std::ios::out | std::ios::binary)
      << text_of(read_file(folder / "earlier").value());
  EXPECT_EQ(database.scan({}, [](ByteSpan, ByteSpan) { return true; }), MDB_CORRUPTED);
  EXPECT_EQ(database.renew(), MDB_CORRUPTED);
}

TEST(LmdbRollBack, NorDoesItHideTheLossOfACommitThatHasJustEnded) {
  const TempFolder folder;
  const Path file = folder.path() / "store";
  LmdbDatabase database;
  ASSERT_EQ(database.open(file, 1 << 20, 0), 0);
  for (std::uint8_t value = 0; value < 20; ++value) {
    ASSERT_EQ(database.write({{Bytes{1}, Bytes{value}}}), 0);
    ASSERT_EQ(database.renew(), 0);
  }
  const Bytes old = read_file(file).value();
  ASSERT_EQ(database.write({{Bytes{1}, Bytes{20}}}), 0);
  std::fstream(file, std::ios::in | std::ios::out | std::ios::binary) << text_of(old);
  EXPECT_EQ(database.renew(), MDB_CORRUPTED);
}

}  // namespace
}  // namespace lh
