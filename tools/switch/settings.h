#pragma once

#include <chrono>
#include <nlohmann/json_fwd.hpp>
#include <vector>

namespace lh::fabric {

using Clock = std::chrono::steady_clock;

// One direction of a machine's line. A rate of 0 is no limit.
struct Limits {
  double bytes_a_second = 0;
  double packets_a_second = 0;
  // A packet that would wait longer than this for its turn is dropped.
  Clock::duration queue{};

  // How long a packet holds the line.
  Clock::duration cost(std::size_t size) const;
};

struct Line {
  Limits up;
  Limits down;
  std::size_t region = 0;
  // Each way, on top of the delay between regions.
  Clock::duration delay{};
  // The chance that a packet which it sends is lost.
  double loss = 0;
  // For each port, whether nothing that this one sends reaches it.
  std::vector<bool> unreachable;
};

struct Settings {
  // Throws unless it has a line for each port, and a delay for each pair of their regions.
  static Settings read(const nlohmann::json& json, std::size_t ports);

  Clock::duration delay(std::size_t from, std::size_t to) const;

  std::vector<Line> lines;
  // One way, from region to region.
  std::vector<std::vector<Clock::duration>> delays;
};

}  // namespace lh::fabric
