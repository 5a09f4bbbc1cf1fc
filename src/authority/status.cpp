#include "authority/status.h"

#include <nlohmann/json.hpp>

#include "crypto/key_file.h"
#include "feed/enrolment.h"
#include "roster/edit.h"

namespace lh {

bool is_usable(const RosterView& view, const Census& census, bool stalled) {
  const Roster& roster = *view.current();
  const Period period = roster.calendar().period_at(view.now());
  RingPtr ring = roster.ring(period);
  if (!ring && (stalled || !RosterEdit(roster).can_fill_ring())) ring = view.ring(period);
  const auto alive = [&](const RelayInfo& relay) {
    return relay.up() && !census.in_doubt(relay.id);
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
