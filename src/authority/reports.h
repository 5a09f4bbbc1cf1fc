#pragma once

#include <map>

#include "roster/chain.h"
#include "wire/agreement.h"
#include "wire/fixes2_report.h"
#include "wire/late_marks.h"

namespace lh {

// This authority's report for the height after `chain`'s. Its share of a seed is derived from its
// key and the height, so losing a disk loses no share.
wire::SignedReport write_report(const Chain& chain, const NodeKey& key, std::size_t self,
                                WallTime clock, std::vector<wire::Wish> wishes,
                                std::vector<wire::CapacityStep> capacities = {},
                                const wire::LateMarkChanges& marks = {},
                                const wire::Fixes2Report& fixes2 = {});

// The latest report of each authority for one height, and the entries that values make.
class Reports {
 public:
  // For the height after `chain`'s. It must not be used once the chain has moved on.
  explicit Reports(const Chain& chain) : chain_(chain) {}

  // False if it is invalid or no news.
  bool add(const wire::SignedReport& report);
  void add_own(const wire::SignedReport& report) { latest_[report.authority] = report; }
  void forget(std::size_t authority) { latest_.erase(authority); }
  const wire::SignedReport* from(std::size_t authority) const;

  bool have_quorum() const;
  // Whether the reports in hand would change the roster.
  bool call_for_change() const;
  // All the reports in hand, if they are a quorum.
  std::optional<Bytes> value() const;
  // Null if the value is invalid. Good until the next call.
  const wire::Entry* entry_of(ByteSpan value);
  // The update that the last such entry makes.
  Bytes seal(const wire::Certificate& certificate) const;

 private:
  bool valid(const wire::SignedReport& report) const;
  std::optional<wire::Entry> draft(ByteSpan value) const;
  std::vector<wire::SignedReport> all() const;

  const Chain& chain_;
  std::map<std::size_t, wire::SignedReport> latest_;
  // The last value that was valid.
  Bytes judged_;
  wire::Entry entry_;
  // If that entry is in an earlier format, which travels only as a snapshot.
  std::optional<wire::Update> old_update_;
};

}  // namespace lh
