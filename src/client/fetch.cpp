#include "client/fetch.h"

namespace lh {
namespace {

// It waits for the client to be ready only so long.
constexpr Duration kLatestStart = 15s;
constexpr Duration kWatchGap = 1s;

}  // namespace

Fetch::Fetch(Visits& visits, FetchFloors& floors, const ServiceKey& service)
    : visits_(visits),
      floors_(floors),
      service_(service),
      began_(visits.origin().loop().now()),
      timer_(visits.origin().loop()) {
  timer_.start(0s, [this] { look_up(); });
}

void Fetch::look_up() {
  const Duration waited = visits_.origin().loop().now() - began_;
  if (visits_.origin().too_old()) return on_failed({Fault::kUpgrade});
  if (waited > kLatestStart) return on_failed({Fault::kTimeout, visits_.trouble()});
  if (!visits_.get_ready(service_)) return timer_.start(kReadyPoll, [this] { look_up(); });
  lookup_ = visits_.look_up({.service = service_,
                             .purpose = Lookup::Purpose::kFetch,
                             .floor = floor(),
                             .waited = waited});
  lookup_->on_done = [this](const LookupResult& result) { finish(result); };
  watch_own_path();
}

// By the lookup's end the client may have gone on to another guard, of which it knows nothing yet.
void Fetch::watch_own_path() {
  own_path_ = std::max(own_path_, visits_.origin().own_path(other(colour_of(service_))));
  timer_.start(kWatchGap, [this] { watch_own_path(); });
}

void Fetch::finish(LookupResult result) {
  lookup_.reset();
  watch_own_path();
  timer_.stop();
  if (result.outcome != LookupResult::Outcome::kFound)
    return on_failed({fault_of(result.outcome, own_path_), visits_.trouble()});
  // Another fetch may have returned while this one was under way.
  result.found = raise_floor(result.found);
  on_found(result);
}

std::optional<Fetched> Fetch::floor() {
  const auto* held = floors_.find(service_);
  return visits_.unexpired(held != nullptr ? &held->rbegin()->second : nullptr);
}

const Fetched& Fetch::raise_floor(const Fetched& found) {
  auto* held = floors_.find(service_);
  if (held == nullptr) held = &floors_.put(service_, {});
  std::erase_if(*held, [&](const auto& floor) {
    return floor.first != found.period && !visits_.unexpired(&floor.second);
  });
  Fetched& floor = held->try_emplace(found.period, found).first->second;
  if (!floor.newer_than(found)) floor = found;
  return floor;
}

}  // namespace lh
