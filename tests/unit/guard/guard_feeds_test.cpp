// Whom an origin asks for the roster, when only some of its guards give it.
#include "guard/guard_feeds.h"

#include <gtest/gtest.h>

#include "feed/server.h"
#include "support/loopback.h"
#include "support/test_network.h"
#include "system/system_loop.h"

namespace lh {
namespace {

class GuardFeedsTest : public testing::Test {
 protected:
  // It hangs up on whoever asks for the roster, until it is given a server.
  struct Relay : ListeningNode {
    explicit Relay(SystemLoop& loop) : ListeningNode(loop) {
      links.serve(Topic::kRoster, [this](auto /*channel*/) { ++asked; });
    }
    int asked = 0;
  };

  GuardFeedsTest() {
    std::vector<wire::Change> changes;
    for (Relay* node : {&amber_, &blue_, &blue_standby_, &outsider_}) {
      RelayInfo relay = draw_relay(random_);
      relay.id = node->peer.id;
      relay.addresses = node->peer.addresses;
      relay.colour = node == &amber_ ? Colour::kAmber : Colour::kBlue;
      changes.emplace_back(relay);
      if (node == &outsider_) continue;
      pins_.guards.at(static_cast<std::size_t>(relay.colour))
          .pins.push_back({relay.id, {}, relay.addresses});
    }
    const Bytes update = network_.extend(loop_.wall(), changes);
    served_.adopt(update);
    view_.adopt(update);
  }

  SystemLoop loop_;
  Random random_{1};
  TestNetwork network_{random_, 1, test_parameters(5)};
  Relay amber_{loop_};
  Relay blue_{loop_};
  Relay blue_standby_{loop_};
  Relay outsider_{loop_};
  RosterView served_{loop_, network_.file};
  RosterView view_{loop_, network_.file};
  Links links_{loop_, {}};
  Pins pins_{.split = Secret::generate()};
  PinHealth health_{loop_, 100ms};
  PinChoice choice_{loop_, random_, view_, pins_, health_};
  GuardWatch guards_{loop_, random_, links_, view_, choice_, health_, [] { return 0s; }};
};

TEST_F(GuardFeedsTest, NoOutsiderIsAskedWhileAStoredGuardOfEitherColourWouldAnswer) {
  const FeedServer server(loop_, blue_standby_.links, served_);
  GuardFeeds feeds(loop_, links_, random_, view_, guards_, pins_, {.seclusion = 1ms});
  int answers = 0;
  feeds.on_answer = [&] { ++answers; };
  ASSERT_TRUE(run_until(loop_, [&] { return answers == 8 || outsider_.asked > 0; }));
  EXPECT_EQ(outsider_.asked, 0);
}

// As when all relays restart. In a network of this size, idle clients spread out over two minutes.
TEST_F(GuardFeedsTest, AnIdleClientThatLosesItsGuardsWithEveryoneElseAsksNoOutsiderAtOnce) {
  std::vector<wire::Change> crowd;
  while (crowd.size() < 80) {
    RelayInfo relay = draw_relay(random_);
    relay.guard = false;
    crowd.emplace_back(relay);
  }
  served_.adopt(network_.extend(loop_.wall(), crowd));
  const FeedServer server(loop_, amber_.links, served_);
  std::optional<GuardFeeds> feeds;
  feeds.emplace(loop_, links_, random_, view_, guards_, pins_, GuardFeeds::Options());
  ASSERT_TRUE(run_until(loop_, [&] { return feeds->has_heard(); }));
  for (Relay* guard : {&amber_, &blue_, &blue_standby_}) guard->links.set_dormant(true);
  run_for(loop_, 4s);
  EXPECT_EQ(outsider_.asked, 0);

  feeds.emplace(loop_, links_, random_, view_, guards_, pins_, GuardFeeds::Options());
  EXPECT_TRUE(run_until(loop_, [&] { return outsider_.asked > 0; }));
}

}  // namespace
}  // namespace lh
