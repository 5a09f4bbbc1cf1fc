#pragma once

#include "client/visits.h"

namespace lh {

// The newest descriptor that fetches have returned for each service. A quorum already shows all
// that was acknowledged; this also keeps a fetch from going back on one that was not.
using FetchFloors = Lru<ServiceKey, Fetched>;

// One quorum fetch, never from a cache. Exactly one callback comes, unless it is destroyed first.
class Fetch {
 public:
  Fetch(Visits& visits, FetchFloors& floors, const ServiceKey& service);

  Callback<const LookupResult&> on_found;
  Callback<const Failure&> on_failed;

 private:
  void look_up();
  void finish(LookupResult result);
  std::optional<Fetched> floor();

  Visits& visits_;
  FetchFloors& floors_;
  ServiceKey service_;
  // No lookup starts after this.
  Time last_start_;
  int lookups_ = 0;
  std::unique_ptr<Lookup> lookup_;
  Timer timer_;
};

}  // namespace lh
