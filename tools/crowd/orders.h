#pragma once

#include <map>
#include <random>

#include "base/endpoint.h"
#include "base/files.h"
#include "base/time.h"

// What one process of clients is to do. rig/traffic/crowds.py writes it, as JSON.
namespace lh::crowd {

struct Target {
  std::uint32_t service = 0;
  std::uint32_t host = 0;
};

// Services in a row, dealt out in turn to hosts in a row.
struct Block {
  Target first;
  std::uint32_t services = 0;
  std::uint32_t hosts = 0;
};

// This process's part of one entry of a scenario's traffic. Times count from the beginning.
struct Traffic {
  enum Kind { kVisits, kDead, kStreams, kStalls };

  // By rank among those that it goes to.
  Target target(std::uint32_t rank) const;

  std::string name;
  Kind kind = kVisits;
  double rate = 0;
  std::size_t count = 0;
  Duration at{};
  Duration until{};
  // It grows to its rate over this long before `at`.
  Duration lead_in{};
  // Between a stream's pages, on average.
  Duration pause{};
  // The share that have credentials of their own.
  double cold = 0;
  std::vector<Block> blocks;
  std::vector<std::uint32_t> sizes;
  std::discrete_distribution<std::size_t> size_choice;
  std::discrete_distribution<std::uint32_t> rank_choice;
};

struct Orders {
  // Throws UsageError.
  static Orders load(const Path& file);

  std::size_t clients = 0;
  double wrong_clocks = 0;
  bool revisit = false;
  // The first service that is not popular, and the first that is rare.
  std::uint32_t usual = 0;
  std::uint32_t rare = 0;
  // From when requests are counted as cut off: all of them, and those to a host.
  Duration apart = Duration::max();
  std::map<std::uint32_t, Duration> hosts_apart;
  // Where each host takes inquiries.
  std::map<std::uint32_t, Endpoint> hosts;
  std::vector<Traffic> traffic;
};

}  // namespace lh::crowd
