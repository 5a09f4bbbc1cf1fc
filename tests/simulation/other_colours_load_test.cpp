// A load in one colour, beside light visits in the other. Set LH_SCHEDULES for more seeds.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "crypto/address.h"
#include "small_network.h"
#include "support/setting.h"

namespace lh::sim {
namespace {

class TwoColours {
 public:
  TwoColours(std::uint64_t seed, const std::string& clients_line) : network(seed, clients_line) {
    const Acting acting(network.host.node);
    const auto colour = [](const Secret& key) { return colour_of(IdentityKey(key).public_key()); };
    EXPECT_NE(colour(network.services[0]), colour(network.services[1]));
  }
  TwoColours(const TwoColours&) = delete;
  TwoColours& operator=(const TwoColours&) = delete;
  ~TwoColours() {
    for (const Member& member : network.cast.members) member.node.on_log = [](auto...) {};
  }

  void hold_streams(int streams, int sessions) {
    network.answer_size = std::nullopt;
    for (int held = 0; held < streams; ++held, network.run_for(500ms))
      network.hold_stream(network.services[0], held % sessions);
    network.run_for(2s);
    at_host_ = network.at_host.talkers;
    network.answer_size = 1000;
    visit(5s);
    network.run_for(3s);
  }
  void upload(std::size_t size) { say(network.client, network.at_client.talkers, size); }
  void download(std::size_t size) { say(network.host, at_host_, size); }
  void visit(Duration span) {
    for (; span > 0s; span -= 500ms, network.run_for(500ms))
      network.call(network.services[1], visits_++, [](Call&) {});
  }

  // Whether that node dialled a relay or left a pin meanwhile.
  static bool stirs(Node& node, const Task& work) {
    const auto dials = [&] {
      std::uint64_t sum = 0;
      for (const Usage& slice : node.machine.meter().slices()) sum += slice.connections;
      return sum;
    };
    const std::uint64_t before = dials();
    bool moved = false;
    node.on_log = [&](log::Level /*level*/, std::string_view line) {
      moved |= line.starts_with("a guard") || line.starts_with("a vanguard");
    };
    work();
    node.on_log = [](auto...) {};
    return moved || dials() > before;
  }

  SmallNetwork network;

 private:
  static void say(Member& member, const std::list<Talker*>& talkers, std::size_t size) {
    member.process->defer([talkers, size] {
      for (Talker* talker : talkers) talker->say(size);
    });
  }

  std::list<Talker*> at_host_;
  std::uint8_t visits_ = 0;
};

// A page's script can upload at will.
TEST(OtherColoursLoad, UploadsOnAHomeLineMakeNoClientDial) {
  int stirred = 0;
  for (std::uint64_t seed = 1; seed <= setting("LH_SCHEDULES", 6); ++seed) {
    TwoColours both(seed, "up_mbit = 2\ndown_mbit = 16\nqueue_ms = 60");
    both.hold_streams(16, 1);
    stirred += TwoColours::stirs(both.network.client.node, [&] {
      for (int bursts = 0; bursts < 6; ++bursts) {
        both.upload(47'000);
        both.visit(7s);
      }
    });
  }
  EXPECT_EQ(stirred, 0);
}

bool downloads_stir_a_host(std::uint64_t seed, double vanguards_mbit) {
  TwoColours both(seed, "");
  const Pins& pins = inside<Host>(both.network.host).origin().pins();
  for (Member& member : both.network.cast.members) {
    if (pins.vanguards.contains(member.history.id))
      member.node.machine.set_line({.up_mbit = vanguards_mbit, .down_mbit = vanguards_mbit});
  }
  both.hold_streams(8, 8);
  return TwoColours::stirs(both.network.host.node, [&] {
    both.download(3'000'000);
    both.visit(40s);
  });
}

TEST(OtherColoursLoad, DownloadsMoveNoVanguardOfAHost) {
  for (std::uint64_t seed = 1; seed <= setting("LH_SCHEDULES", 6); ++seed)
    EXPECT_FALSE(downloads_stir_a_host(seed, 5)) << "seed " << seed;
}

// A known issue, on a quarter of the seeds, and on none without the downloads. A vanguard's room is
// taken to be its guard's.
TEST(OtherColoursLoad, DownloadsCanMoveAVanguardThatCarriesFarLessThanItsWeight) {
  bool stirred = false;
  for (std::uint64_t seed = 1; seed <= 40 && !stirred; ++seed)
    stirred = downloads_stir_a_host(seed, 0.4);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(stirred), "stirred");
}

}  // namespace
}  // namespace lh::sim
