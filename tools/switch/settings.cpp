#include "settings.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/error.h"

namespace lh::fabric {
namespace {

Clock::duration from_seconds(double seconds) {
  return std::chrono::duration_cast<Clock::duration>(std::chrono::duration<double>(seconds));
}

Limits read_limits(const nlohmann::json& json) {
  return {json.at("bytes"), json.at("packets"), from_seconds(json.at("queue"))};
}

}  // namespace

Clock::duration Limits::cost(std::size_t size) const {
  const double by_bytes = bytes_a_second > 0 ? static_cast<double>(size) / bytes_a_second : 0;
  return from_seconds(std::max(by_bytes, packets_a_second > 0 ? 1 / packets_a_second : 0));
}

Settings Settings::read(const nlohmann::json& json, std::size_t ports) {
  Settings settings;
  const std::size_t regions = json.at("delays").size();
  for (const auto& row : json.at("delays")) {
    auto& delays = settings.delays.emplace_back();
    while (delays.size() < regions) delays.push_back(from_seconds(row.at(delays.size())));
  }
  for (const auto& each : json.at("lines")) {
    Line line{.up = read_limits(each.at("up")),
              .down = read_limits(each.at("down")),
              .region = each.at("region"),
              .delay = from_seconds(each.at("delay")),
              .loss = each.at("loss"),
              .unreachable = std::vector<bool>(ports)};
    if (line.region >= regions) throw Error("a line's region has no delays");
    for (const std::size_t port : each.at("unreachable")) line.unreachable.at(port) = true;
    settings.lines.push_back(std::move(line));
  }
  if (settings.lines.size() != ports) throw Error("there must be one line for each port");
  return settings;
}

Clock::duration Settings::delay(std::size_t from, std::size_t to) const {
  return lines[from].delay + delays[lines[from].region][lines[to].region] + lines[to].delay;
}

}  // namespace lh::fabric
