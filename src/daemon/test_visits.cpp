#include "daemon/test_visits.h"

#include <nlohmann/json.hpp>

#include "client/client.h"
#include "daemon/visit_tally.h"
#include "service/host.h"

namespace lh {
namespace {

constexpr Duration kShortestGap = 10s;
constexpr Duration kLongestGap = 30s;

}  // namespace

class TestVisits::Parts {
 public:
  Parts(Loop& loop, const NetworkFile& network);

  const VisitTally& tally() const { return tally_; }

 private:
  void visit();

  Host host_;
  Client client_;
  ServiceKey service_;
  VisitTally tally_;
  std::unique_ptr<Check> check_;
  Timer next_;
};

TestVisits::Parts::Parts(Loop& loop, const NetworkFile& network)
    : host_(loop, {.network = network, .new_addresses = true}),
      client_(loop, {.origin = Origin::Options{.network = network}}),
      service_(host_.add({.name = "test", .key = Secret::generate()}).key()),
      next_(loop) {
  host_.on_reachable = [this](const std::string& /*name*/, const ServiceKey& /*key*/) {
    next_.start(0s, [this] { visit(); });
  };
}

void TestVisits::Parts::visit() {
  check_ = client_.check(service_, std::nullopt);
  check_->on_done = [this](const Check::Report& report) {
    tally_.add(report);
    next_.start(client_.origin().random().between(kShortestGap, kLongestGap), [this] { visit(); });
  };
}

TestVisits::TestVisits(Loop& loop, const NetworkFile& network)
    : parts_(std::make_unique<Parts>(loop, network)) {}
TestVisits::~TestVisits() = default;

Json TestVisits::status() const { return parts_->tally().status(); }

}  // namespace lh
