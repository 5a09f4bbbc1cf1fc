// When a request that is in hand leaves with its Open, on a session that has been quiet.
#include <gtest/gtest.h>

#include "earlier_founders.h"
#include "small_network.h"

namespace lh::sim {
namespace {

constexpr std::size_t kRequest = 100;

class QuietSession : public testing::Test {
 protected:
  struct Outcome {
    bool is_served = false;
    bool left_with_open = false;
  };

  Outcome request(Duration wait = 3s) {
    const auto outcome = std::make_shared<Outcome>();
    network_.call(network_.services[0], 0, [this, outcome](Call& call) {
      call.early_bytes = [] { return Bytes(kRequest); };
      call.on_open = [this, outcome, &call] {
        *outcome = {true, call.sent_early() > 0};
        call.attach(std::make_unique<Talker>(kRequest - call.sent_early(), network_.at_client));
      };
    });
    network_.run_for(wait);
    return *outcome;
  }
  bool leaves_with_open_after(Duration quiet) {
    EXPECT_TRUE(request().is_served);
    network_.run_for(quiet);
    const Outcome outcome = request();
    EXPECT_TRUE(outcome.is_served);
    return outcome.left_with_open;
  }

  void start_second_host(Precedence precedence) {
    const BuiltIn backend = [this](const auto&...) {
      return std::make_unique<Talker>(1, at_second_);
    };
    launch<Host>(network_.other, {.network = network_.cast.network,
                                  .state = kState,
                                  .services = {{.name = "first",
                                                .ports = {{80, {.built_in = backend}}},
                                                .key = network_.services[0],
                                                .precedence = precedence}}});
  }
  // A request after that long, while a second host has taken the place of one that lost power.
  Outcome request_after_replacement(Duration wait) {
    request();
    network_.host.node.machine.cut();
    kill(network_.host);
    start_second_host(Precedence::kTakeOver);
    network_.run_for(wait);
    return request(31s);
  }

  Heard at_second_;
  SmallNetwork network_{1};
};

TEST_F(QuietSession, SendsARequestWithItsOpenSoonAfterHearingItsHost) {
  EXPECT_TRUE(leaves_with_open_after(5s));
  EXPECT_EQ(network_.at_host.bytes, 2 * kRequest);
}

TEST_F(QuietSession, KeepsItBackLater) { EXPECT_FALSE(leaves_with_open_after(15s)); }

TEST_F(QuietSession, KeepsItBackIfTheWordOnTheKeysIsStale) {
  EXPECT_FALSE(leaves_with_open_after(3min));
}

TEST_F(QuietSession, KeepsItBackIfAnotherInstanceCouldTakeIt) {
  start_second_host(Precedence::kStandby);
  network_.run_for(30s);
  EXPECT_FALSE(leaves_with_open_after(15s));
}

TEST_F(QuietSession, TakesOneThatItKeptBackToItsHostsReplacement) {
  EXPECT_TRUE(request_after_replacement(15s).is_served);
  EXPECT_EQ(at_second_.bytes, kRequest);
}

TEST_F(QuietSession, TakesAnyToThatReplacementAfterTwoMinutes) {
  EXPECT_TRUE(request_after_replacement(2min).is_served);
  EXPECT_EQ(at_second_.bytes, kRequest);
}

struct QuietSessionBeforeSteady : EarlierFounders, QuietSession {};

TEST_F(QuietSessionBeforeSteady, KeepsARequestBack) { EXPECT_FALSE(leaves_with_open_after(15s)); }

}  // namespace
}  // namespace lh::sim
