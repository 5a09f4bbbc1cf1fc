#include "authority/status.h"

#include <nlohmann/json.hpp>

#include "crypto/key_file.h"
#include "feed/enrolment.h"
#include "roster/classes.h"
#include "roster/edit.h"
#include "roster/generation.h"

namespace lh {

bool is_usable(const RosterView& view, const Census* census, bool stalled) {
  const Roster& roster = *view.current();
  const Period period = roster.calendar().period_at(view.now());
  RingPtr ring = roster.ring(period);
  if (!ring && (stalled || !RosterEdit(roster).can_fill_ring())) ring = view.ring(period);
  const auto alive = [&](const RelayInfo& relay) {
    return relay.up() && (census == nullptr || !census->in_doubt(relay.id));
  };
  const auto serves = [&](const RelayInfo& relay) { return alive(relay) && ring->has(relay.id); };
  const auto has_guard = [&](Colour colour) {
    return std::ranges::any_of(roster.relays(), [&](const RelayInfo& relay) {
      return usable(relay, Purpose::kGuard) && relay.colour == colour && alive(relay);
    });
  };
  return ring &&
         std::cmp_greater_equal(std::ranges::count_if(roster.relays(), serves),
                                roster.parameters().k) &&
         has_guard(Colour::kAmber) && has_guard(Colour::kBlue);
}

std::size_t arcs_without_quorum(const RosterView& view, const Census* census) {
  const Roster& roster = *view.current();
  const RingPtr ring = view.ring(roster.calendar().period_at(view.now()));
  if (!ring) return 0;
  if (ring->hint_only() || view.forked()) return ring->arcs();
  std::size_t count = 0;
  for (std::size_t index = 0; index < ring->arcs(); ++index) {
    const auto arc = static_cast<Arc>(index);
    const Generation generation = generation_of(roster, *ring, arc);
    const auto ready = std::ranges::count_if(ring->seats(arc), [&](const NodeId& id) {
      return roster.up(id) &&
             (census == nullptr || census->seats().is_sure(id, {ring->period(), arc}, generation));
    });
    if (std::cmp_less(ready, read_quorum(ring->width(), roster.parameters().k))) ++count;
  }
  return count;
}

Json versions_status(const Roster& roster) {
  Json versions = Json::object();
  for (const RelayInfo& relay : roster.relays()) {
    const std::string version = format_version(relay.version);
    if (relay.up()) versions[version] = versions.value(version, 0) + 1;
  }
  return versions;
}

Json totals_status(const RosterView& view, const Census& census) {
  std::map<std::string, std::uint64_t> capacity{
      {"amber", 0}, {"blue", 0}, {"visible", 0}, {"none", 0}};
  std::size_t measured = 0;
  for (const RelayInfo& relay : view->relays()) {
    if (!relay.up()) continue;
    const bool pinnable = relay.relay_class == RelayClass::kPinnable;
    capacity[std::string(pinnable ? name_of(relay.colour) : name_of(relay.relay_class))] +=
        relay.weight;
    if (relay.measured) ++measured;
  }
  return {{"capacity", capacity},
          {"load", census.load().rate},
          {"relays_measured", measured},
          {"versions", versions_status(*view.current())},
          {"arcs_without_quorum", arcs_without_quorum(view, &census)}};
}

Json colleagues_status(const Roster& roster, const Council& council) {
  Json others = Json::array();
  for (const auto& [peer, colleague] : council.colleagues()) {
    Json hears = Json::array();
    for (std::size_t index = 0; index < roster.authorities().size(); ++index) {
      if ((colleague.hears >> index & 1) != 0)
        hears.push_back(to_text(roster.authorities()[index].id));
    }
    others.push_back({{"id", to_text(peer)},
                      {"hears", hears},
                      {"in_touch", council.in_touch(colleague)},
                      {"voting", council.ready(peer)},
                      {"height", colleague.height - std::min<Height>(colleague.height, 1)},
                      {"version", format_version(colleague.software)}});
  }
  return others;
}

Json rings_status(const Roster& roster) {
  Json rings = Json::array();
  for (const RingPtr& ring : roster.rings()) {
    rings.push_back({{"period", static_cast<std::uint64_t>(ring->period())},
                     {"seed", to_hex(ring->seed().bytes)},
                     {"members", ring->members()},
                     {"removed", ring->record().removed.size()}});
  }
  return rings;
}

}  // namespace lh
