#include "relay/account.h"

#include <algorithm>
#include <utility>

namespace lh {
namespace {

// Longer than a guard takes to notice a flood.
constexpr Duration kSpan = 8s;
constexpr double kHeadroom = 2;
constexpr Duration kSaved = 4s;
// For the forks that are sent before the next echo can tell of a price.
constexpr double kSlack = 16;

}  // namespace

Account::Result Account::charge(const TermsInForce& in_force, const std::optional<wire::Pass>& pass,
                                Time now) {
  const puzzle::Effort price = in_force.terms.effort;
  if (price == 0) {
    count_in_calm(now);
    return Result::kPaid;
  }
  // The price may have risen while the work was done.
  if (pass && pass->salt == in_force.terms.salt && pass->solution.effort + 1 >= price) {
    if (pass->number <= std::exchange(last_pass_, pass->number) ||
        !puzzle::verify(wire::pass_challenge(trunk_, *pass), pass->solution)) {
      return Result::kForged;
    }
    paid_ = wire::kForksInPass;
  }
  if (paid_ > 0) {
    --paid_;
    return Result::kPaid;
  }
  const double free = free_forks(in_force.free_until, now);
  if (free < 1) return Result::kUnpaid;
  free_ = free - 1;
  spent_at_ = now;
  return Result::kPaid;
}

void Account::count_in_calm(Time now) {
  if (now >= span_ends_ + kSpan) counts_ = {};
  if (now >= span_ends_) {
    std::shift_right(counts_.begin(), counts_.end(), 1);
    counts_.front() = 0;
    span_ends_ = now + kSpan;
  }
  ++counts_.front();
}

// By the lesser of two whole spans, so that a flood earns nothing from its own beginning.
double Account::free_forks(Time free_until, Time now) const {
  // Or many trunks could each use all the room in turn, and then all keep it.
  if (free_until >= span_ends_ + kSpan) return 0;
  const double rate = kHeadroom * std::min(counts_[1], counts_[2]) / in_seconds(kSpan);
  // One visit's burst is no rate.
  if (rate * in_seconds(kSaved) < kSlack) return 0;
  return std::min(free_ + rate * in_seconds(now - spent_at_), rate * in_seconds(kSaved));
}

bool Account::has_free_forks(Time free_until, Time now) const {
  return free_forks(free_until, now) >= kSlack;
}

}  // namespace lh
