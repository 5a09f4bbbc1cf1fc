#include "scanner/capacity_steps.h"

#include <algorithm>

namespace lh {
namespace {

constexpr auto kRates = std::to_array<std::uint32_t>(
    {0,      10,      16,      25,      40,      63,      100,       160,      250,    400,
     630,    1000,    1600,    2500,    4000,    6300,    10'000,    16'000,   25'000, 40'000,
     63'000, 100'000, 160'000, 250'000, 400'000, 630'000, 1'000'000, 1'600'000});
constexpr double kHalfStep = 1.26;
// A relay also spends its rate on credit, acknowledgements and other users.
constexpr double kShareThatProves = 0.63;

}  // namespace

std::uint32_t rate_of(wire::CapacityStep step) {
  return kRates.at(std::min<std::size_t>(step, kRates.size() - 1));
}

wire::CapacityStep step_for(double rate, std::uint32_t declared) {
  const auto highest_within = [](double most) {
    return std::ranges::upper_bound(kRates, most) - kRates.begin() - 1;
  };
  const double proved = rate / kShareThatProves;
  const auto covering = std::ranges::lower_bound(kRates, declared) - kRates.begin();
  const auto step = declared > 0 && proved >= declared ? std::min(covering, highest_within(proved))
                                                       : highest_within(rate * kHalfStep);
  return static_cast<wire::CapacityStep>(std::clamp<std::ptrdiff_t>(step, 1, kRates.size() - 1));
}

std::optional<std::uint32_t> agreed_capacity(std::uint32_t listed,
                                             std::vector<wire::CapacityStep> steps,
                                             std::size_t quorum) {
  std::erase(steps, wire::kUnmeasured);
  if (steps.size() < quorum) return std::nullopt;
  std::ranges::sort(steps);
  return std::clamp(listed, rate_of(steps[steps.size() - quorum]), rate_of(steps[quorum - 1]));
}

}  // namespace lh
