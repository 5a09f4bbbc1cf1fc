#include "client/fetch.h"

namespace lh {
namespace {

// A lookup can miss its quorum through its own stem, so another gets a turn on another stem.
constexpr int kMostLookups = 3;
constexpr Duration kPause = 200ms;
constexpr Duration kLatestStart = 15s;

}  // namespace

Fetch::Fetch(Visits& visits, FetchFloors& floors, const ServiceKey& service)
    : visits_(visits),
      floors_(floors),
      service_(service),
      last_start_(visits.origin().loop().now() + kLatestStart),
      timer_(visits.origin().loop()) {
  timer_.start(0s, [this] { look_up(); });
}

void Fetch::look_up() {
  if (visits_.origin().loop().now() > last_start_) {
    return on_failed({lookups_ > 0 ? Fault::kNoQuorum : Fault::kTimeout, visits_.trouble()});
  }
  if (!visits_.ready()) return timer_.start(kPause, [this] { look_up(); });
  ++lookups_;
  lookup_ =
      visits_.look_up({.service = service_, .purpose = Lookup::Purpose::kFetch, .floor = floor()});
  lookup_->on_done = [this](const LookupResult& result) { finish(result); };
}

void Fetch::finish(LookupResult result) {
  lookup_.reset();
  const auto known = floor();
  // What we have seen of the later period may be out of date, and no quorum can say.
  if (result.later_unknown && known && known->period > result.found.period) {
    result.outcome = LookupResult::Outcome::kNoQuorum;
  }
  if (result.outcome == LookupResult::Outcome::kNoQuorum && lookups_ < kMostLookups) {
    return timer_.start(kPause, [this] { look_up(); });
  }
  if (result.outcome != LookupResult::Outcome::kFound) {
    return on_failed({fault_of(result.outcome), visits_.trouble()});
  }
  // Another fetch may have returned while this one was under way.
  if (known && known->newer_than(result.found)) result.found = *known;
  floors_.put(service_, result.found);
  on_found(result);
}

std::optional<Fetched> Fetch::floor() { return visits_.unexpired(floors_.find(service_)); }

}  // namespace lh
