// No order of a peer's well-formed messages ends a host, a client, a relay or a seat, or keeps them
// from serving the next honest visit. $LH_SCHEDULES and $LH_FIRST_SEED give the long form.
#include <gtest/gtest.h>

#include "erratic_host.h"
#include "erratic_visitor.h"
#include "small_network.h"
#include "support/setting.h"

namespace lh::sim {
namespace {

// The peer hosts a service of its own, or else visits the host's first.
template <class Peer>
ErraticPeer::Reach play(const std::function<void(SmallNetwork&, const Secret&)>& meanwhile) {
  ErraticPeer::Reach reach;
  const std::uint64_t first = setting("LH_FIRST_SEED", 1);
  for (auto seed = first; seed < first + setting("LH_SCHEDULES", 3); ++seed) {
    Heard honest;
    SmallNetwork network(seed, "", seed % 2 > 0);
    const Secret service =
        std::is_same_v<Peer, ErraticHost> ? network.random.draw<Secret>() : network.services[0];
    launch<Peer>(network.other, {network.cast.network, service, seed, &reach});
    meanwhile(network, service);
    kill(network.other);
    network.run_for(10s);

    network.call(network.services[1], 0, [&](Call& call) {
      call.on_open = [&] { call.attach(std::make_unique<Talker>(1, honest)); };
    });
    network.run_for(10s);
    EXPECT_EQ(honest.bytes, SmallNetwork::kAnswerSize) << "seed " << seed;
  }
  return reach;
}

void call_at_random(SmallNetwork& network, const Secret& service) {
  Random& random = network.random;
  network.call(service, static_cast<std::uint8_t>(random.below(3)), [&](Call& call) {
    call.early_bytes = [size = random.below(2)] { return Bytes(size); };
    call.on_open = [&, size = random.below(4) == 0 ? 300'000 : 1] {
      call.attach(std::make_unique<Talker>(size, network.at_client));
    };
    if (random.below(8) == 0) network.calls[random.below(network.calls.size())].reset();
  });
}

TEST(Sequences, OfAVisitorEndNoHostRelayOrSeat) {
  const auto reach = play<ErraticVisitor>(
      [](SmallNetwork& network, const Secret& /*service*/) { network.run_for(40s); });
  EXPECT_GT(reach.meetings, 100);
  EXPECT_GT(reach.repeated_claims, 10);
  EXPECT_GT(reach.moves, 10);
  EXPECT_GT(reach.pairs, 10);
  EXPECT_GT(reach.records, 1000);
  EXPECT_GT(reach.answered_knocks, 10);
}

TEST(Sequences, OfAHostEndNoClientRelayOrSeat) {
  std::size_t received = 0;
  const auto reach = play<ErraticHost>([&](SmallNetwork& network, const Secret& service) {
    for (int calls = 0; calls < 200; ++calls) {
      call_at_random(network, service);
      network.run_for(200ms);
    }
    received += network.at_client.bytes;
  });
  EXPECT_GT(reach.registrations, 10);
  EXPECT_GT(reach.stored, 10);
  EXPECT_GT(reach.meetings, 50);
  EXPECT_GT(reach.moves, 5);
  EXPECT_GT(received, 10'000U);
}

}  // namespace
}  // namespace lh::sim
