#pragma once

#include "directory/search.h"

namespace lh {

// One search for a service's descriptor, in every period where it may be. It starts at once, and
// destroying it ends it.
class Lookup {
 public:
  using Request = LookupRequest;
  using Purpose = LookupRequest::Purpose;

  Lookup(Scheduler& scheduler, Random& random, RosterRings rings, std::unique_ptr<Courier> courier,
         Request request);

  // The first valid descriptor (which may be the floor itself), each newer one, and the result's
  // if that is a twin of the last.
  Callback<const Fetched&> on_hint;
  // The last hint again, when it is seconded only after it was given.
  Callback<const Fetched&> on_seconded;
  // Once, after any hint, within 12 s (a fetch, 25 s). With kNoQuorum the hints are still worth
  // trying.
  Callback<const LookupResult&> on_done;

 private:
  struct Part {
    std::unique_ptr<Search> search;
    // It is there for a hint, and its result means nothing.
    bool extra = false;
    // Its ring is to be searched afresh.
    bool outdated = false;
  };

  // Unless it is there already. Null if this node has no such ring in season.
  const Search* add(const wire::RingName& ring, bool extra);
  void retire();
  // Searches wherever the descriptor may be, if that period is the present one.
  void cover(Period period);
  bool is_outlived(const Search& search) const;
  bool misses_period_after(const Search& search) const;
  bool may_have_expired(const Search& search) const;
  void heed_directories();
  void step();
  std::optional<Time> seconded(const Fetched& hint) const;
  std::optional<LookupResult> result() const;

  RosterRings rings_;
  // The present period by the word of directories, if this node's time lags.
  std::optional<Period> supposed_;
  SearchContext context_;
  const Time started_;
  const Time deadline_;
  // Newest period first.
  std::vector<Part> parts_;
  std::optional<Fetched> hinted_;
  bool done_ = false;
  Timer timer_;
  Lifetime lifetime_;
};

}  // namespace lh
