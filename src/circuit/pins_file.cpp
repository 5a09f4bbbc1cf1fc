#include "circuit/pins_file.h"

#include <fmt/core.h>

#include "base/error.h"
#include "wire/stored.h"

namespace lh {
namespace {

// As release 0.1.0 stored them.
struct FirstFormat {
  static constexpr std::string_view kFormat = "guards 1";
  struct Pin {
    NodeId id;
    WallTime expires;
    LH_FIELDS(id, expires)
  };
  struct List {
    PinnedRelays migrated() const {
      PinnedRelays list{.replacements = replacements};
      for (const Pin& pin : pins) list.pins.push_back({pin.id, pin.expires});
      return list;
    }
    std::vector<Pin> pins;
    Allowance<WallTime> replacements = PinnedRelays().replacements;
    LH_FIELDS(pins, replacements)
  };
  std::array<List, 2> guards;
  List vanguards;
  List third_hops;
  LH_FIELDS(guards, vanguards, third_hops)
};

// As release 0.2.0 stored them.
struct SecondFormat {
  static constexpr std::string_view kFormat = "guards 2";
  std::array<PinnedRelays, 2> guards;
  PinnedRelays vanguards;
  PinnedRelays third_hops;
  Digest network;
  std::optional<Secret> split;
  LH_FIELDS(guards, vanguards, third_hops, network, split)
};

}  // namespace

Path pins_path(const Path& state, const RosterView& view) {
  const Digest& network = view.chain().network();
  Path first = state / "guards";
  Path own = state / ("guards-" + to_hex(network.bytes).substr(0, 16));
  if (read_file(own)) return own;
  // Only the roster beside it shows whose such a file is, and that would now be replaced.
  if (view.found_other_network() && wire::stored_in_format(first, FirstFormat::kFormat)) {
    throw Error(fmt::format(
        "{} holds the guards of another network; give that network's file, or another --state",
        state.string()));
  }
  const auto stored = restore_pins(first, network);
  return !stored || stored->network == network ? first : own;
}

std::optional<Pins> restore_pins(const Path& file, const Digest& network) {
  if (const auto content = read_file(file); content && content->empty()) {
    throw Error(fmt::format(
        "{} is empty; restore it from a backup, or delete it to draw new guards", file.string()));
  }
  if (const auto old = wire::restore_if_in_format<FirstFormat>(file)) {
    return Pins{{old->guards[0].migrated(), old->guards[1].migrated()},
                old->vanguards.migrated(),
                old->third_hops.migrated(),
                network};
  }
  if (const auto old = wire::restore_if_in_format<SecondFormat>(file)) {
    return Pins{old->guards, old->vanguards, old->third_hops, old->network, old->split};
  }
  return wire::restore<Pins>(file);
}

}  // namespace lh
