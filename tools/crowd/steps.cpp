#include "steps.h"

#include <nlohmann/json.hpp>

namespace lh::crowd {

std::array<Duration, 4> steps_of(Duration wait, const Visit::Progress& progress) {
  std::array<Duration, 4> steps{};
  const std::array<std::optional<Duration>, 4> ends{progress.found, progress.introduced,
                                                    progress.met, wait};
  Duration before{};
  for (std::size_t i = 0; i < ends.size(); ++i) {
    const Duration end = std::clamp(ends.at(i).value_or(before), before, wait);
    steps.at(i) = end - std::exchange(before, end);
  }
  return steps;
}

void Steps::add(Duration wait, const Visit::Progress& progress) {
  constexpr std::int64_t kWidthMs = 100;
  Band& band = bands_[(wait / 1ms / kWidthMs + 1) * kWidthMs];
  ++band.visits;
  band.hedged += progress.attempts > 1 ? 1 : 0;
  const auto steps = steps_of(wait, progress);
  for (std::size_t i = 0; i < steps.size(); ++i) band.steps.at(i) += steps.at(i);
}

Json Steps::take() {
  Json rows = Json::array();
  for (const auto& [top, band] : std::exchange(bands_, {})) {
    Json& row = rows.emplace_back(Json{top, band.visits, band.hedged});
    for (const Duration step : band.steps) row.push_back(step / 1ms);
  }
  return rows;
}

}  // namespace lh::crowd
