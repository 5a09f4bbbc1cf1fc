#include "troubles.h"

#include <nlohmann/json.hpp>

namespace lh::crowd {
namespace {

std::size_t place_of(Colour colour) { return colour == Colour::kAmber ? 0 : 1; }

}  // namespace

GuardsUsed::GuardsUsed(Origin& origin) : origin_(origin) {
  origin.on_path = [this](Colour colour, const wire::HopRole&, const std::vector<NodeId>& path) {
    if (path.empty()) return;
    latest_.at(place_of(colour)) = path.front();
    auto& seen = since_mark_.at(place_of(colour));
    if (std::ranges::find(seen, path.front()) == seen.end()) seen.push_back(path.front());
  };
}

std::string GuardsUsed::first(Colour colour) const {
  const auto& seen = since_mark_.at(place_of(colour));
  return address_of(seen.empty() ? latest_.at(place_of(colour)) : seen.front());
}

Json GuardsUsed::all() const {
  Json table = Json::object();
  for (const Colour colour : {Colour::kAmber, Colour::kBlue}) {
    for (const NodeId& guard : since_mark_.at(place_of(colour))) {
      table[std::string(name_of(colour))].push_back(address_of(guard));
    }
  }
  return table;
}

Json GuardsUsed::pins(Colour colour) const {
  const auto addresses = [this](const PinnedRelays& pinned) {
    Json all = Json::array();
    for (const auto& pin : pinned.pins) all.push_back(address_of(pin.id));
    return all;
  };
  return {{"guards", addresses(origin_.pins().guards_of(colour))},
          {"vanguards", addresses(origin_.pins().vanguards)},
          {"trouble", origin_.trouble(colour).value_or("")}};
}

std::string GuardsUsed::address_of(const NodeId& guard) const {
  const RelayInfo* relay = origin_.roster()->find(guard);
  return relay == nullptr ? "" : relay->addresses.front().to_string();
}

Json Troubles::take() {
  Json rows = Json::array();
  for (const auto& [key, count] : std::exchange(counts_, {})) {
    rows.push_back({key.slice, key.outcome, key.host, name_of(key.hosts_colour), key.guard, count});
  }
  return rows;
}

}  // namespace lh::crowd
