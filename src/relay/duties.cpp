#include "relay/duties.h"

#include <nlohmann/json.hpp>

#include "roster/classes.h"
#include "roster/eligibility.h"
#include "roster/late_marks.h"
#include "roster/parameters.h"
#include "roster/rulings.h"
#include "roster/weights.h"

namespace lh {
namespace {

std::string why_no_role(const RosterState& state, const RelayInfo& relay) {
  const auto lack = first_lack(state, relay);
  if (lack == Lack::kApproval)
    return "awaiting approval; send its id to the authorities' operators";
  if (lack == Lack::kAge)
    return "on probation until " + format_time(relay.listed + probation(state));
  if (lack == Lack::kMeasurement) return "until the authorities have measured it";
  return "awaiting a role; if that lasts, it is too slow to be a guard as its family or subnet "
         "must be, or those differ in class or colour";
}

std::string use_of(const RosterState& state, const RelayInfo& relay) {
  if (!relay.up()) return "nothing, while it is marked down";
  if (relay.weight == 0) return "nothing new, since its release is too old; upgrade it";
  if (!has_opened(state)) return "nothing, until the network has enough relays to open";
  if (relay.guard) return "a guard and a vanguard, since its class is pinnable";
  if (relay.directory)
    return "a directory, a meeting point and a middle, since its class is visible";
  return (usable(relay, Purpose::kMiddle) ? "a middle only, " : "nothing, ") +
         why_no_role(state, relay);
}

std::string_view use_of_unlisted(std::optional<wire::Standing> ruling) {
  if (!ruling) return "nothing, until it is listed";
  return ruling == wire::Standing::kBarred ? "nothing, since it is barred"
                                           : "nothing, awaiting approval";
}

std::string_view limit_on_weight(const RelayInfo& relay) {
  if (relay.weight == 0) return "its release";
  if (relay.weight == relay.declared) return "its bandwidth or quota";
  if (relay.weight < relay.capacity) return "the network's most_weight";
  return relay.measured ? "what the authorities measured" : "a guess, until it is measured";
}

std::string why_last_resort(const RosterState& state, const RelayInfo& relay) {
  if (is_late(relay))
    return "; it has lately stalled or had a queue, so it is used only as a last resort";
  const bool slowest = drawing_weights(state).at(&relay - state.relays.data()) == 1;
  return slowest ? "; it is among the slowest, so drawn only as a last resort" : "";
}

}  // namespace

Json duties_status(const Roster& roster, const NodeId& id) {
  const RosterState& state = roster.state();
  const RelayInfo* relay = roster.find(id);
  const auto ruling = ruled_out(state, id);
  Json status{{"used_as", use_of_unlisted(ruling)},
              {"class", name_of(relay != nullptr ? relay->relay_class : RelayClass::kNone)},
              {"approved", approved(state, id)},
              {"weight", 0}};
  if (relay == nullptr || ruling) return status;
  status.update({{"used_as", use_of(state, *relay) + why_last_resort(state, *relay)},
                 {"weight", relay->weight},
                 {"weight_set_by", limit_on_weight(*relay)},
                 {"declared", relay->declared},
                 {"measured", relay->measured ? Json(relay->capacity) : Json()}});
  if (relay->relay_class == RelayClass::kPinnable) status["colour"] = name_of(relay->colour);
  return status;
}

}  // namespace lh
