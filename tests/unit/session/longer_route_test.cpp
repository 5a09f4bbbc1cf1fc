// A download beside a chat, on a circuit that carries 1,000 records a second.

#include <gtest/gtest-spi.h>

#include "world.h"

namespace lh::sim {
namespace {

// The download's records a second, from 20 s after the circuit's delay has become 375 ms each way.
std::size_t rate_after_starting_at(Duration one_way) {
  World world({.one_way = one_way, .cell_time = 1ms});
  Talk& chat = world.open();
  Talk& download = world.open();
  download.backend.write(kEndless);
  const auto rate_over = [&](Duration span) {
    const std::size_t before = download.visitor.received;
    for (Duration spent{}; spent < span; spent += 250ms) {
      chat.backend.write(200);
      world.clock.advance(250ms);
    }
    return (download.visitor.received - before) / wire::kRecordSize / (span / 1s);
  };
  rate_over(20s);
  world.circuit->reshape({.one_way = 375ms, .cell_time = 1ms});
  rate_over(20s);
  return rate_over(30s);
}

// A known issue. The window keeps the first route's round trip, and takes the rest for a queue.
TEST(Windows, ALongerRouteCanSlowATransferBesideAChat) {
  EXPECT_GT(rate_after_starting_at(375ms), 800U);
  const std::size_t rate = rate_after_starting_at(175ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(rate, 800U), "rate");
}

}  // namespace
}  // namespace lh::sim
