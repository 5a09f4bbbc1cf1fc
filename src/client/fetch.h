#pragma once

#include <map>

#include "client/visits.h"

namespace lh {

// The newest descriptor that fetches have returned for each service, in each period that has not
// expired. A quorum already shows all that was acknowledged; this also keeps a fetch from going
// back on one that was not. It says nothing of another period, whose revisions are counted apart.
using FetchFloors = Lru<ServiceKey, std::map<Period, Fetched>>;

// One quorum fetch, never from a cache. Exactly one callback comes, unless it is destroyed first.
class Fetch {
 public:
  Fetch(Visits& visits, FetchFloors& floors, const ServiceKey& service);

  Callback<const LookupResult&> on_found;
  Callback<const Failure&> on_failed;

 private:
  void look_up();
  void watch_own_path();
  void finish(LookupResult result);
  std::optional<Fetched> floor();
  const Fetched& raise_floor(const Fetched& found);

  Visits& visits_;
  FetchFloors& floors_;
  ServiceKey service_;
  Time began_;
  std::unique_ptr<Lookup> lookup_;
  // The worst that it has been during the lookup.
  OwnPath own_path_ = OwnPath::kSound;
  Timer timer_;
};

}  // namespace lh
