#include "scanner/measuring_budget.h"

#include <algorithm>

namespace lh {
namespace {

// 3 MB/s for all authorities together. It crosses seven links, and is then 1.1% of the traffic of
// 10,000 visits a second.
constexpr double kWholeRate = 3e6;
// A smaller network that is in use gets its share of that.
constexpr double kRelaysForWholeRate = 3000;
constexpr double kLeastShare = 1.0 / 6;

constexpr double kSavedWhileIdle = kWholeRate * 86'400;
constexpr double kSavedForNewcomers = 500e6;

}  // namespace

double MeasuringBudget::Bucket::left_at(Time now) const {
  return std::min(size, left + rate * in_seconds(now - spent_at));
}

MeasuringBudget::MeasuringBudget() : funds_{{{kSavedWhileIdle}, {kSavedForNewcomers}, {1}}} {}

std::optional<MeasuringBudget::Fund> MeasuringBudget::fund_for(bool in_use, bool newcomer,
                                                               Time now) const {
  const auto has_some = [&](Fund fund) {
    return funds_.at(static_cast<std::size_t>(fund)).left_at(now) > 0;
  };
  if (in_use && newcomer && has_some(Fund::kNewcomers)) return Fund::kNewcomers;
  const Fund fund = in_use ? Fund::kRoutine : Fund::kIdle;
  return has_some(fund) ? std::optional(fund) : std::nullopt;
}

void MeasuringBudget::spend(Fund fund, std::uint64_t bytes, std::size_t authorities,
                            std::size_t relays, Time now) {
  const double share =
      std::clamp(static_cast<double>(relays) / kRelaysForWholeRate, kLeastShare, 1.0);
  Bucket& bucket = funds_.at(static_cast<std::size_t>(fund));
  bucket.left = bucket.left_at(now) - static_cast<double>(bytes * authorities);
  bucket.spent_at = now;
  bucket.rate = fund == Fund::kIdle ? kWholeRate : kWholeRate * share / 2;
}

}  // namespace lh
