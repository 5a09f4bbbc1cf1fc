#pragma once

#include <array>

#include "base/time.h"
#include "wire/pass.h"

namespace lh {

struct TermsInForce {
  wire::Terms terms;
  // When there was last no price.
  Time free_until;
};

// What one trunk may fork while there is a price. Nothing that any other trunk does changes it.
//
// A busy host could not pay for every visit that it is sent, and a relay cannot tell it from a
// cheat. So a trunk keeps, free, twice the rate that it used while the network had room for that.
class Account {
 public:
  enum class Result : std::uint8_t { kPaid, kUnpaid, kForged };

  explicit Account(const TrunkId& trunk) : trunk_(trunk) {}

  // For one fork, at the relay's price.
  [[nodiscard]] Result charge(const TermsInForce& in_force, const std::optional<wire::Pass>& pass,
                              Time now);
  // Whether it has so many free forks that its origin need not be told of a price.
  bool has_free_forks(Time free_until, Time now) const;

 private:
  void count_in_calm(Time now);
  double free_forks(Time free_until, Time now) const;

  const TrunkId trunk_;
  // What is left of its last pass.
  int paid_ = 0;
  std::uint32_t last_pass_ = 0;
  // Forks in the last few spans that had no price, the one under way first.
  std::array<std::uint32_t, 3> counts_{};
  Time span_ends_{};
  double free_ = 0;
  Time spent_at_{};
};

}  // namespace lh
