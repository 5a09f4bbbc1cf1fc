// A host publishes ahead of a period through one of the arc's seats.
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "director.h"
#include "earlier_founders.h"
#include "running.h"
#include "service/host.h"

namespace lh::sim {
namespace {

using testing::Contains;
using testing::IsEmpty;
using testing::Not;
using testing::SizeIs;
using Hops = std::vector<NodeId>;

// The next period's ring is announced at 30 s. An arc has seven seats.
constexpr std::string_view kScenario = R"(
duration_s = 160
warm_up_s = 30
lead_in_s = 0
period_s = 240
rollover_s = 150
machines = [
  { name = "authority", authorities = 1 },
  { name = "relays", count = 24, relays = 24 },
  { name = "host" },
]
)";

class PublishingAhead {
 public:
  explicit PublishingAhead(bool pins_third_hop = false) {
    launch<Host>(host_, {.network = cast_.network,
                         .state = kState,
                         .pin_third_hop = pins_third_hop,
                         .services = {{.name = "one", .key = Random(1).draw<Secret>()}}});
    cast_.fabric.run_until(cast_.zero + 20s);
    inside<Host>(host_).origin().on_path = [=, this](Colour, const auto& role, const Hops& path) {
      if (!std::holds_alternative<wire::Forward>(role)) return;
      if (path.size() == (pins_third_hop ? 4 : 3)) return void(++stems);
      hubs.push_back(path.back());
      if (hubs.size() == 1 && first_hub_freezes) freeze(path.back());
    };
  }

  // The seats that have acknowledged the next period's descriptor, just before that begins.
  std::vector<std::string> run() {
    cast_.fabric.run_until(cast_.zero + 149s);
    const Acting acting(host_.node);
    const Json status = inside<Host>(host_).require("one").status();
    const Json& last = status["acknowledgements"].back();
    return last["period"] > status["period"] ? last["acknowledged_by"] : Json::array();
  }

  bool first_hub_freezes = false;
  // Those that it has taken, for audits too.
  int stems = 0;
  Hops hubs;

 private:
  Member& add_host() {
    cast_.fabric.run_until(cast_.zero);
    return cast_.add(*cast_.machines[2][0], 2, Role::kHost);
  }
  void freeze(const NodeId& relay) {
    const auto id_of = [](const Member& each) { return each.history.id; };
    std::ranges::find(cast_.members, relay, id_of)->process->freeze(true);
  }

  Cast cast_{Scenario::parse(kScenario, "one host"), 1};
  Director director_{cast_, false};
  Member& host_ = add_host();
};

TEST(Hub, OneStemShowsItsMiddleOneSeatAndServesTheWholeArc) {
  PublishingAhead host;
  const auto holders = host.run();
  EXPECT_GE(holders.size(), 5U);
  ASSERT_THAT(host.hubs, SizeIs(1));
  EXPECT_THAT(holders, Contains(to_hex(host.hubs.front().bytes)));
  EXPECT_LE(host.stems, 3);
}

TEST(Hub, AnotherSeatTakesOverFromOneThatIsSilent) {
  PublishingAhead host;
  host.first_hub_freezes = true;
  const auto holders = host.run();
  EXPECT_GE(holders.size(), 5U);
  ASSERT_THAT(host.hubs, SizeIs(2));
  EXPECT_THAT(holders, Not(Contains(to_hex(host.hubs.front().bytes))));
}

TEST(Hub, NoneIsUsedUntilFixes2Starts) {
  const EarlierFounders founders(kStartOfFixes2);
  PublishingAhead host;
  EXPECT_GE(host.run().size(), 5U);
  EXPECT_THAT(host.hubs, IsEmpty());
}

TEST(Hub, NoneIsUsedAfterAPinnedThirdHop) {
  PublishingAhead host(true);
  EXPECT_GE(host.run().size(), 5U);
  EXPECT_THAT(host.hubs, IsEmpty());
}

}  // namespace
}  // namespace lh::sim
