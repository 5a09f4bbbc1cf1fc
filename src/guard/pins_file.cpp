#include "guard/pins_file.h"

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

// Does nothing if it is missing. A crash may leave both.
void move_file(const Path& from, const Path& to) {
  const auto content = read_file(from);
  if (!content) return;
  replace_file(to, *content);
  remove_file(from);
}

}  // namespace

Path claim_pins_file(const Path& state, const RosterView& view) {
  const Digest& network = view.chain().network();
  Path file = state / "guards";
  const auto aside = [&](const Digest& owner) {
    return state / ("guards-" + to_hex(owner.bytes).substr(0, 16));
  };
  // Only the roster beside it shows whose such a file is, and that would now be replaced.
  if (view.found_other_network() && wire::stored_in_format(file, FirstFormat::kFormat)) {
    throw Error(fmt::format(
        "{} holds the guards of another network; give that network's file, or another --state",
        state.string()));
  }
  const auto stored = restore_pins(file, network);
  if (stored && stored->network == network) return file;
  if (stored) move_file(file, aside(stored->network));
  move_file(aside(network), file);
  return file;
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
