#pragma once

#include <algorithm>

#include "wire/roster.h"

namespace lh {

constexpr Period next(Period period) { return Period{static_cast<std::uint64_t>(period) + 1}; }
constexpr Period previous(Period period) { return Period{static_cast<std::uint64_t>(period) - 1}; }

// The times that follow from the length of a period. All are network time.
class Calendar {
 public:
  using Span = std::chrono::milliseconds;

  explicit Calendar(const Parameters& parameters) : length_(parameters.period) {}

  Span length() const { return length_; }
  Period period_at(WallTime time) const {
    return Period{static_cast<std::uint64_t>(std::max(time.time_since_epoch(), Span{}) / length_)};
  }
  // Safe for any number that a peer sends: a period past the year 2200 starts then.
  WallTime start(Period period) const {
    const auto last = static_cast<std::uint64_t>(Span(std::chrono::years(230)) / length_);
    return WallTime(length_ * std::min(static_cast<std::uint64_t>(period), last));
  }
  WallTime end(Period period) const { return start(period) + length_; }
  Span allowance() const { return short_of(30min); }
  // Of the period's descriptors.
  WallTime expiry(Period period) const { return end(period) + allowance(); }

  // A service publishes at a random moment from the announcement until the deadline.
  WallTime announcement(Period period) const { return start(period) - length_ / 2; }
  WallTime publishing_deadline(Period period) const { return start(period) - allowance(); }
  // With no ring by then, services publish on the derived one.
  WallTime overdue(Period period) const { return announcement(period) + length_ / 8; }

  // How long a member is down before the authorities may remove it.
  Span removal_delay() const { return short_of(1min); }

 private:
  Span short_of(Span usual) const { return std::min(usual, length_ / 4); }

  Span length_;
};

}  // namespace lh
