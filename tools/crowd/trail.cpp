#include "trail.h"

#include <nlohmann/json.hpp>

namespace lh::crowd {

void Trail::add(Position position, const NodeId& relay) {
  auto& seen = relays_.at(position);
  if (seen.size() < kMostInPosition && std::ranges::find(seen, relay) == seen.end())
    seen.push_back(relay);
}

void Trail::add_stem(Position guard, const std::vector<NodeId>& path) {
  for (std::size_t hop = 0; hop < std::min<std::size_t>(path.size(), 3); ++hop)
    add(static_cast<Position>(guard + hop), path[hop]);
}

void Trail::add_clients(const wire::HopRole& role, const std::vector<NodeId>& path) {
  if (const auto* await = std::get_if<wire::Await>(&role)) {
    add_stem(kGuard, {path.begin(), path.end() - 1});
    add(kRendezvous, path.back());
    if (cookies_.size() < kMostInPosition) cookies_.push_back(await->cookie);
    return;
  }
  add_stem(kGuard, path);
  if (std::holds_alternative<wire::ToIntroPoint>(role)) add(kPoint, path.back());
}

Json Trail::describe(const Origin& origin) const {
  Json lists = Json::array();
  for (const auto& relays : relays_) {
    Json& addresses = lists.emplace_back(Json::array());
    for (const NodeId& relay : relays) addresses.push_back(address_of(origin, relay));
  }
  return lists;
}

std::string address_of(const Origin& origin, const NodeId& relay) {
  const RelayInfo* listed = origin.roster()->find(relay);
  return listed == nullptr ? "" : listed->addresses.front().to_string();
}

Json describe_pins(const Origin& origin, Colour colour) {
  const auto addresses = [&origin](const PinnedRelays& pinned) {
    Json all = Json::array();
    for (const auto& pin : pinned.pins) all.push_back(address_of(origin, pin.id));
    return all;
  };
  return {{"guards", addresses(origin.pins().guards_of(colour))},
          {"vanguards", addresses(origin.pins().vanguards)},
          {"trouble", origin.trouble(colour).value_or("")}};
}

}  // namespace lh::crowd
