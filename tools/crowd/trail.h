#pragma once

#include "circuit/origin.h"

namespace lh::crowd {

// The relays of one visit, by position. Each list is in the order of first use, and is cut short.
class Trail {
 public:
  // rig/report/blame.py has these in the same order.
  enum Position : std::uint8_t {
    kGuard,
    kVanguard,
    kMiddle,
    kDirectory,
    kPoint,
    kRendezvous,
    // On the host's way to the rendezvous.
    kHostsGuard,
    kHostsVanguard,
    kHostsMiddle,
    // On its way to the point.
    kGuardToPoint,
    kVanguardToPoint,
    kMiddleToPoint,
    kPositions,
  };
  static constexpr std::size_t kMostInPosition = 4;

  void add(Position position, const NodeId& relay);
  // The path's first three hops, at that position of a guard and the two that follow it.
  void add_stem(Position guard, const std::vector<NodeId>& path);
  // See Origin::on_path.
  void add_clients(const wire::HopRole& role, const std::vector<NodeId>& path);

  const std::vector<NodeId>& at(Position position) const { return relays_.at(position); }
  const std::vector<wire::Cookie>& cookies() const { return cookies_; }
  // A list of addresses for each position.
  Json describe(const Origin& origin) const;

 private:
  std::array<std::vector<NodeId>, kPositions> relays_;
  std::vector<wire::Cookie> cookies_;
};

// At which it listens. Empty if the roster lacks it.
std::string address_of(const Origin& origin, const NodeId& relay);
// Its guards of that colour in their order, its vanguards, and what it says is amiss.
Json describe_pins(const Origin& origin, Colour colour);

}  // namespace lh::crowd
