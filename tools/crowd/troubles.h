#pragma once

#include <map>

#include "client/visit.h"
#include "inquiry.h"
#include "orders.h"
#include "trail.h"

namespace lh::crowd {

// Samples the failed, the slow and the quick visits of each slice, with all their relays, so that a
// report can lay blame. The samples are bounded, since a machine's log must stay small.
class Troubles {
 public:
  // The target's p99.
  static constexpr Duration kSlow = 2s;

  struct Case {
    // It must outlive this.
    const Origin* origin = nullptr;
    Time due;
    Duration wait{};
    // Empty if it was served.
    std::string failure;
    // For `busy` and `overloaded`: see `who_said`.
    std::string_view said;
    Target target;
    Colour hosts_colour{};
    // Unknown for one that failed while its session was being made for another.
    std::optional<Visit::Progress> progress;
    Trail trail;
  };

  // `begin` is the run's time 0. `hosts` has where each takes inquiries.
  Troubles(Loop& loop, Time begin, std::map<std::uint32_t, Endpoint> hosts);

  void add(Case visit);
  // Closes the sample, and begins to ask the hosts about it.
  void close();
  // A row for each case of the samples that were closed, whether or not its host has answered. See
  // rig/README.md.
  Json take();

 private:
  enum Kind : std::uint8_t { kFailed, kLate, kQuick };
  struct Sample {
    std::size_t seen = 0;
    std::vector<Case> kept;
  };
  struct Closed {
    Case visit;
    // How many it stands for.
    double weight = 0;
    bool answered = false;
  };

  void inquire();
  void hear(const HostsHalf& half);

  Loop& loop_;
  const Time begin_;
  const std::map<std::uint32_t, Endpoint> hosts_;
  Random random_;
  std::array<Sample, 3> samples_;
  std::map<std::uint64_t, Closed> closed_;
  std::uint64_t next_number_ = 0;
  Datagrams datagrams_{loop_, 0};
  Timer again_{loop_};
};

// What an error for lack of room rests on. Empty for any other.
std::string_view who_said(const Evidence& evidence);

}  // namespace lh::crowd
