// The model against figures that follow from arithmetic, or from what Linux is known to do.
#include <gtest/gtest.h>

#include "machine/fabric.h"
#include "machine/process.h"

namespace lh::sim {
namespace {

constexpr std::uint16_t kPort = 80;

// Two machines 50 ms apart, and one connection from the first to the second.
struct Pair {
  explicit Pair(const Hardware& first = {}, const Hardware& second = {})
      : near(fabric.add_node(fabric.add_machine(first), Role::kClient)),
        far(fabric.add_node(fabric.add_machine(second), Role::kRelay)) {
    far.defer([this] {
      listener.emplace(far, far.node().address(kPort), [this](auto socket) {
        accepted = std::move(socket);
        receive();
      });
    });
    near.defer([this] {
      dialled = Socket::connect(near, far.node().address(kPort), [this](std::error_code error) {
        outcome = error;
        connected_at = near.now();
      });
    });
  }

  void run_for(Duration span) { fabric.run_until(fabric.now() + span); }

  // How long from the first write until all has been read.
  Duration send(std::size_t size, Duration limit = 60s) {
    const Time began = fabric.now();
    for (std::size_t i = 0; i < size; ++i) sent.push_back(sent.size() * 31 >> 3);
    near.defer([this] { write(); });
    while (received.size() < sent.size() && fabric.now() < began + limit) run_for(1s);
    return last_read - began;
  }

  void write() {
    while (written < sent.size()) {
      const Transfer put = dialled->write(ByteSpan(sent).subspan(written));
      if (put.status != Transfer::kDone) return dialled->when_writable([this] { write(); });
      written += put.size;
    }
  }

  void receive() {
    accepted->when_readable([this] {
      Bytes buffer(1 << 16);
      const Transfer got = accepted->read(buffer);
      status = got.status;
      if (got.status != Transfer::kDone) return;
      append(received, ByteSpan(buffer).first(got.size));
      last_read = far.now();
      receive();
    });
  }

  const Usage& usage(const Process& process) const {
    return process.node().machine.meter().slices().front();
  }
  std::uint64_t packets(const Process& process) const {
    std::uint64_t sum = 0;
    for (const auto& cause : usage(process).causes) sum += cause.data_packets + cause.other_packets;
    return sum;
  }

  Fabric fabric{{.bbr = true, .meter_until = Fabric::kStart + kSlice}};
  Process near;
  Process far;
  std::optional<Listener> listener;
  std::unique_ptr<Socket> dialled;
  std::unique_ptr<Socket> accepted;
  std::optional<std::error_code> outcome;
  Time connected_at;
  Time last_read;
  Transfer::Status status = Transfer::kWouldBlock;
  Bytes sent;
  std::size_t written = 0;
  Bytes received;
};

TEST(Tcp, ConnectsInOneRoundTripAndAcknowledgesALoneMessage) {
  Pair pair;
  pair.run_for(1s);
  EXPECT_EQ(pair.outcome, std::errc());
  EXPECT_NEAR(in_seconds(pair.connected_at - Fabric::kStart), 0.050, 0.001);
  EXPECT_NEAR(in_seconds(pair.send(1000)), 0.025, 0.001);
  EXPECT_EQ(pair.packets(pair.near), 3U);
  EXPECT_EQ(pair.packets(pair.far), 2U);
}

// 10, 20, 40 and 80 segments.
TEST(Tcp, StartsSlowlyAndAgainAfterAPause) {
  Pair pair;
  pair.run_for(1s);
  EXPECT_NEAR(in_seconds(pair.send(std::size_t{150} * 1448)), 0.175, 0.005);
  pair.run_for(5s);
  EXPECT_NEAR(in_seconds(pair.send(std::size_t{150} * 1448)), 0.175, 0.005);
}

TEST(Tcp, FillsALineAndNoMore) {
  for (const Line& line : {Line{.up_mbit = 12}, Line{.packets = 1000}}) {
    Pair pair({.line = line, .longest_queue = 100ms});
    pair.run_for(1s);
    const double taken = in_seconds(pair.send(std::size_t{8000} * 1448));
    EXPECT_GT(taken, 8);
    EXPECT_LT(taken, 8.8);
    EXPECT_EQ(pair.received, pair.sent);
  }
  Pair pair({}, {.line = {.down_mbit = 12}});
  pair.run_for(1s);
  EXPECT_NEAR(in_seconds(pair.send(std::size_t{4000} * 1448)), 4.2, 0.2);
}

// Mathis: about 1.2 / sqrt(loss) segments in each round trip.
TEST(Tcp, SlowsUnderLossAsTheoryHasIt) {
  Pair pair({.line = {.loss = 0.01}});
  pair.run_for(5s);
  EXPECT_NEAR(in_seconds(pair.send(std::size_t{10'000} * 1448, 100s)), 10'000 / 12.2 * 0.05, 10);
  EXPECT_EQ(pair.received, pair.sent);
  EXPECT_GT(pair.usage(pair.near).repeats, 0U);
}

TEST(Tcp, WithBbrFillsALineThroughLossAndNeedsNoSlowStartAfterAPause) {
  Pair pair({.line = {.up_mbit = 12, .loss = 0.01}, .longest_queue = 100ms});
  pair.run_for(5s);
  pair.dialled->tolerate_loss();
  EXPECT_NEAR(in_seconds(pair.send(std::size_t{8000} * 1448)), 8.7, 0.6);
  pair.run_for(5s);
  EXPECT_LT(in_seconds(pair.send(std::size_t{40} * 1448)), 0.08);
  EXPECT_EQ(pair.received, pair.sent);
}

TEST(Tcp, DelaysAcknowledgementsOnRequestUntilOneHasWaitedInVain) {
  Pair pair;
  pair.run_for(1s);
  const auto acknowledgements_of_two_segments = [&] {
    const std::uint64_t before = pair.packets(pair.far);
    pair.send(2000);
    return pair.packets(pair.far) - before;
  };
  pair.accepted->delay_acknowledgements();
  EXPECT_EQ(acknowledgements_of_two_segments(), 1U);
  pair.send(1000);
  EXPECT_EQ(acknowledgements_of_two_segments(), 2U);
}

TEST(Tcp, DeliversEveryByteThroughHeavyLossBothWays) {
  Pair pair({.line = {.loss = 0.15}}, {.line = {.loss = 0.15}});
  pair.run_for(60s);
  pair.send(1'000'000, 1h);
  EXPECT_EQ(pair.received, pair.sent);
}

TEST(Tcp, BacksOffThroughACutAndThenGoesOn) {
  Pair pair;
  pair.run_for(1s);
  pair.far.node().machine.cut();
  pair.send(1000, 8s);
  EXPECT_TRUE(pair.received.empty());
  // A probe after 0.25 s, and then after 0.25, 0.5, 1, 2 and 4 s more.
  EXPECT_EQ(pair.usage(pair.near).repeats, 5U);
  pair.far.node().machine.mend();
  pair.run_for(1s);
  EXPECT_EQ(pair.received, pair.sent);
}

TEST(Tcp, AFrozenReaderStopsItsWriterWithNothingLost) {
  Pair pair;
  pair.run_for(1s);
  pair.far.freeze(true);
  pair.send(4'000'000, 5s);
  EXPECT_LT(pair.written, 400'000U);
  pair.far.freeze(false);
  pair.run_for(10s);
  EXPECT_EQ(pair.received, pair.sent);
}

TEST(Tcp, TellsACleanEndFromAReset) {
  for (const bool reset : {false, true}) {
    Pair pair;
    pair.run_for(1s);
    pair.send(10);
    pair.dialled->reset_on_close(reset);
    pair.dialled.reset();
    pair.run_for(1s);
    EXPECT_EQ(pair.status, reset ? Transfer::kFailed : Transfer::kEnded);
  }
}

TEST(Tcp, IsRefusedWhereNothingListens) {
  Pair pair;
  pair.run_for(1ms);
  pair.listener.reset();
  pair.run_for(1s);
  EXPECT_EQ(pair.outcome, std::errc::connection_refused);
}

// When the last of four processes has done 100 tasks of a millisecond each.
Duration time_for_four(const Hardware& hardware) {
  Fabric fabric({});
  Machine& machine = fabric.add_machine(hardware);
  std::deque<Process> processes;
  Time done;
  const std::function<void(Process&, int)> work = [&](Process& process, int left) {
    charge(1ms);
    done = std::max(done, process.now());
    if (left > 1) process.defer([&, left] { work(process, left - 1); });
  };
  while (processes.size() < 4) {
    Process& process = processes.emplace_back(fabric.add_node(machine, Role::kRelay));
    process.defer([&] { work(process, 100); });
  }
  fabric.run_until(Fabric::kStart + 10s);
  return done - Fabric::kStart;
}

TEST(Processor, SharesItsCoresAndGivesALoopOneAtMost) {
  EXPECT_NEAR(in_seconds(time_for_four({.cores = 1})), 0.4, 0.01);
  EXPECT_NEAR(in_seconds(time_for_four({.cores = 2})), 0.2, 0.01);
  EXPECT_NEAR(in_seconds(time_for_four({.cores = 16})), 0.1, 0.01);
  EXPECT_NEAR(in_seconds(time_for_four({.cores = 4, .speed = 0.1})), 1, 0.05);
}

TEST(Processor, WorkersLeaveTheLoopFreeAndAnswerWhenTheirWorkIsPaidFor) {
  Fabric fabric({});
  Process process(fabric.add_node(fabric.add_machine({}), Role::kHost));
  Workers workers(process, 2);
  Timer timer(process);
  Time fired;
  Time last_done;
  process.defer([&] {
    for (int i = 0; i < 4; ++i)
      workers.run([] { charge(100ms); }, [&] { last_done = process.now(); });
    timer.start(10ms, [&] { fired = process.now(); });
  });
  fabric.run_until(Fabric::kStart + 1s);
  EXPECT_NEAR(in_seconds(fired - Fabric::kStart), 0.010, 0.002);
  EXPECT_NEAR(in_seconds(last_done - Fabric::kStart), 0.2, 0.002);
}

}  // namespace
}  // namespace lh::sim
