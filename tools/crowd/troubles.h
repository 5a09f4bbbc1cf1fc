#pragma once

#include <map>

#include "circuit/origin.h"

namespace lh::crowd {

// The guards that an origin's circuits have left by, as the addresses at which they listen.
class GuardsUsed {
 public:
  explicit GuardsUsed(Origin& origin);

  // Begins a new count.
  void mark() { since_mark_ = {}; }
  // The first since the mark, or else the last before it. Empty if there has been none.
  std::string first(Colour colour) const;
  // By colour, all since the mark.
  Json all() const;
  // Its guards of that colour in their order, its vanguards, and what it says is amiss.
  Json pins(Colour colour) const;

 private:
  std::string address_of(const NodeId& guard) const;

  Origin& origin_;
  std::array<NodeId, 2> latest_;
  std::array<std::vector<NodeId>, 2> since_mark_;
};

// Counts the visits that failed or were slow by where they went, so that a report can lay blame.
class Troubles {
 public:
  // The target's p99.
  static constexpr Duration kSlow = 2s;

  struct Key {
    std::int64_t slice = 0;
    std::string outcome;
    std::uint32_t host = 0;
    Colour hosts_colour{};
    std::string guard;
    auto operator<=>(const Key&) const = default;
  };

  void add(const Key& key) { ++counts_[key]; }
  // A key's fields and its count, for all since the last call.
  Json take();

 private:
  std::map<Key, std::uint32_t> counts_;
};

}  // namespace lh::crowd
