// Far more sessions carry a transfer than a home's uplink has cells in a second.
#include <gmock/gmock.h>

#include "small_network.h"
#include "support/setting.h"

namespace lh::sim {
namespace {

constexpr int kSessions = 80;

class ManyTransfers : public testing::TestWithParam<std::uint64_t> {
 protected:
  // The streams are quiet, and the uplink of `home` then has 500 kbit/s.
  void open_streams(int count, Member& home) {
    for (std::uint8_t identity = 0; identity < count; network_.run_for(100ms))
      network_.hold_stream(service_, identity++);
    network_.run_for(20s);
    home.node.machine.set_line({.up_mbit = 0.5, .down_mbit = 4});
    network_.run_for(5s);
    ASSERT_EQ(network_.at_client.open, count);
  }
  void send(Member& member, Heard& end, std::size_t bytes_a_second, Duration span) {
    for (Duration spent{}; spent < span; spent += 250ms) {
      member.process->defer([&end, bytes_a_second] {
        for (Talker* talker : end.talkers) talker->say(bytes_a_second / 4);
      });
      network_.run_for(250ms);
    }
  }

  SmallNetwork network_{GetParam(), "queue_ms = 200\n", false, "queue_ms = 200\n"};
  const Secret& service_ = network_.services[0];
  void SetUp() override { network_.answer_size.reset(); }
};

TEST_P(ManyTransfers, ThatStartTogetherAllGoOn) {
  open_streams(120, network_.host);
  send(network_.host, network_.at_host, 1'000'000, 100s);
  EXPECT_EQ(network_.at_client.open, 120);
}

TEST_P(ManyTransfers, ToAClientOutliveItsGuard) {
  open_streams(kSessions, network_.client);
  send(network_.host, network_.at_host, 3000, 10s);
  kill(network_.clients_guard(service_));
  send(network_.host, network_.at_host, 3000, 65s);
  EXPECT_EQ(network_.at_client.open, kSessions);
}

TEST_P(ManyTransfers, ToAHostOutliveItsGuard) {
  open_streams(kSessions, network_.host);
  send(network_.client, network_.at_client, 100'000, 10s);
  kill(network_.hosts_guard(service_));
  send(network_.client, network_.at_client, 100'000, 65s);
  EXPECT_EQ(network_.at_client.open, kSessions);
}

TEST_P(ManyTransfers, AnUploadDoesNotStarveItsSessionsDownload) {
  open_streams(1, network_.client);
  send(network_.host, network_.at_host, 10'000'000, 20s);
  send(network_.client, network_.at_client, 1'000'000, 20s);
  const std::size_t before = network_.at_client.bytes;
  network_.run_for(40s);
  // The line has room for 20 MB.
  EXPECT_GT(network_.at_client.bytes - before, 1'000'000U);
}

TEST_P(ManyTransfers, ToAClientLeaveTheirSessionsRoomToOpenMore) {
  open_streams(10, network_.client);
  send(network_.host, network_.at_host, 10'000'000, 20s);
  for (std::uint8_t identity = 0; identity < 10; ++identity)
    network_.hold_stream(service_, identity);
  network_.run_for(10s);
  EXPECT_EQ(network_.at_client.open, 20);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ManyTransfers,
                         testing::Range<std::uint64_t>(1, 1 + setting("LH_SCHEDULES", 1)));

}  // namespace
}  // namespace lh::sim
