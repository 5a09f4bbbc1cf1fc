#include "feed/check_in.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "support/loopback.h"
#include "support/test_network.h"
#include "system/system_loop.h"
#include "wire/codec.h"
#include "wire/seen_at.h"

namespace lh {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

Endpoint at(std::string_view ip) { return Endpoint::parse(std::string(ip) + ":9400").value(); }

// Says what it is told to.
struct Witness : ListeningNode {
  explicit Witness(Loop& loop) : ListeningNode(loop) {
    links.serve(Topic::kCheckIn, [this](std::unique_ptr<Channel> channel) {
      talk = std::make_unique<Conversation>(std::move(channel), 1 << 16);
    });
  }

  std::unique_ptr<Conversation> talk;
};

class LearnedAddress : public testing::Test {
 protected:
  LearnedAddress() {
    network_.file.authorities.clear();
    for (const Witness& it : authorities_)
      network_.file.authorities.push_back({it.peer.id, it.peer.addresses});
    std::ranges::sort(network_.file.authorities);
    view_.emplace(loop_, network_.file);
    follower_.emplace(loop_, relay_.links, *view_, random_, Follower::Options{});
    check_in_.emplace(loop_, relay_.links, *view_, *follower_,
                      CheckIn::Options{.key = relay_.key,
                                       .addresses = {at("0.0.0.0")},
                                       .incarnation = [] { return Incarnation{}; }});
  }

  // Returns once the relay has heard them all. An empty one stands for an earlier release.
  void say(const std::array<std::string_view, 4>& seen) {
    for (std::size_t i = 0; i < seen.size(); ++i) {
      Witness& witness = authorities_.at(i);
      ASSERT_TRUE(run_until(loop_, [&] { return witness.talk != nullptr; }));
      wire::CheckInVerdict verdict;
      if (!seen.at(i).empty()) verdict.extensions.set(wire::SeenAt{at(seen.at(i)).ip});
      // Each change of standing shows that the verdicts before it have been taken.
      for (const auto& [standing, name] : kStandings) {
        verdict.standing = standing;
        witness.talk->send(wire::encode(verdict));
        if (name.empty()) continue;
        const Json line{{"id", to_hex(witness.peer.id.bytes)}, {"says", name}};
        ASSERT_TRUE(
            run_until(loop_, [&] { return std::ranges::count(check_in_->status(), line) > 0; }));
      }
    }
  }

  static constexpr auto kStandings = std::to_array<std::pair<wire::Standing, std::string_view>>(
      {{wire::Standing::kProbing, ""},
       {wire::Standing::kCrowded, "crowded"},
       {wire::Standing::kPrivateAddress, "private_address"}});

  SystemLoop loop_;
  Random random_{1};
  std::array<Witness, 4> authorities_{Witness(loop_), Witness(loop_), Witness(loop_),
                                      Witness(loop_)};
  ListeningNode relay_{loop_};
  TestNetwork network_{random_, 4, test_parameters(5)};
  std::optional<RosterView> view_;
  std::optional<Follower> follower_;
  std::optional<CheckIn> check_in_;
};

TEST_F(LearnedAddress, IsWhatOverHalfOfAllAuthoritiesSay) {
  say({"192.0.2.1", "192.0.2.1", "", ""});
  EXPECT_THAT(check_in_->addresses(), ElementsAre());
  EXPECT_THAT(check_in_->trouble().value_or(""), HasSubstr("most authorities must see"));
  say({"192.0.2.1", "192.0.2.1", "192.0.2.1", "192.0.2.66"});
  EXPECT_THAT(check_in_->addresses(), ElementsAre(at("192.0.2.1")));
  say({"192.0.2.1", "192.0.2.1", "192.0.2.66", "192.0.2.66"});
  EXPECT_THAT(check_in_->addresses(), ElementsAre(at("192.0.2.1")));
  say({"192.0.2.2", "192.0.2.2", "192.0.2.2", "192.0.2.66"});
  EXPECT_THAT(check_in_->addresses(), ElementsAre(at("192.0.2.2")));
}

TEST_F(LearnedAddress, KeepsItsVersion) {
  say({"[2001:db8::1]", "[2001:db8::1]", "[2001:db8::1]", "[2001:db8::1]"});
  EXPECT_THAT(check_in_->addresses(), ElementsAre());
}

}  // namespace
}  // namespace lh
