#pragma once

#include <array>
#include <vector>

#include "machine/packet.h"

namespace lh::sim {

inline constexpr Duration kSlice = 10s;

enum class Role : std::uint8_t { kAuthority, kRelay, kHost, kClient };
inline constexpr std::size_t kRoles = 4;
inline constexpr std::size_t kCauses = static_cast<std::size_t>(Cause::kMaxValue) + 1;

constexpr Label label_of(Role role, Cause cause) {
  return static_cast<Label>(static_cast<std::size_t>(cause) * kRoles +
                            static_cast<std::size_t>(role));
}

constexpr Role role_of(Label label) {
  return static_cast<Role>(static_cast<std::size_t>(label) % kRoles);
}

// What one machine did in one slice.
struct Usage {
  struct OfCause {
    // Cells, once for each link that they cross.
    std::uint64_t messages = 0;
    std::uint64_t data_packets = 0;
    std::uint64_t other_packets = 0;
    std::uint64_t handshakes = 0;
  };
  OfCause& operator[](Label label) { return causes.at(static_cast<std::size_t>(label)); }

  std::array<OfCause, kCauses * kRoles> causes{};
  std::uint64_t repeats = 0;
  std::uint64_t dropped = 0;
  std::uint64_t bytes = 0;
  std::uint64_t bytes_received = 0;
  // Of its processes' loops.
  std::uint64_t wake_ups = 0;
  std::uint64_t connections = 0;
  // By role, and last the kernel's own.
  std::array<Duration, kRoles + 1> cpu{};
  Duration longest_queue{};
};

// Counts from one moment to another, by slices. It forgets what comes outside them.
class Meter {
 public:
  Meter(Time from, Time until) : from_(from), until_(until) {
    slices_.resize((until - from + kSlice - 1ns) / kSlice);
  }

  Usage& at(Time time) {
    return time >= from_ && time < until_ ? slices_[(time - from_) / kSlice] : outside_;
  }
  const std::vector<Usage>& slices() const { return slices_; }

 private:
  Time from_;
  Time until_;
  std::vector<Usage> slices_;
  Usage outside_;
};

}  // namespace lh::sim
