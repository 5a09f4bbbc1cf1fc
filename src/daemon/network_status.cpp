#include "daemon/network_status.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <utility>

#include "authority/status.h"
#include "crypto/key_file.h"
#include "daemon/motions.h"
#include "feed/enrolment.h"
#include "roster/classes.h"
#include "roster/late_marks.h"
#include "roster/parameters.h"

namespace lh {
namespace {

// Entries can be 50 ms apart, and an authority says where it is every 3 s.
constexpr Height kMostBehind = 100;

Json addresses_json(const std::vector<Endpoint>& addresses) {
  Json list = Json::array();
  for (const Endpoint& address : addresses) list.push_back(address.to_string());
  return list;
}

Json card_json(const AuthorityCard& card) {
  return {{"id", to_text(card.id)}, {"addresses", addresses_json(card.addresses)}};
}

Json authorities_json(const Authority& authority, const Json& status) {
  const Roster& roster = authority.roster();
  Json list = Json::array();
  for (const AuthorityCard& card : roster.authorities()) {
    const bool self = card.id == authority.id();
    Json row = card_json(card);
    row.update({{"this", self},
                {"waiting", Json::array()},
                {"in_touch", self},
                {"voting", self && status["voting"]},
                {"height", self ? roster.height() : 0},
                {"version", self ? LH_VERSION : ""}});
    for (const Json& other : status["authorities"]) {
      if (other["id"] == row["id"]) row.update(other);
    }
    for (const wire::Motion& motion : authority.motions_of(card.id)) {
      row["waiting"].push_back(describe_motion(motion));
    }
    if (row["height"].get<Height>() + kMostBehind < roster.height()) row["voting"] = false;
    list.push_back(row);
  }
  return list;
}

std::vector<Capability> members_of(Capabilities set) {
  std::vector<Capability> members;
  for (std::uint8_t number = 0; number < kMostCapabilities; ++number) {
    if (set.has(Capability{number})) members.push_back(Capability{number});
  }
  return members;
}

Json shares_json(const RosterState& state) {
  Capabilities seen = own_capability_set();
  for (const RelayInfo& relay : state.relays) seen.bits |= relay.up() ? relay.capabilities.bits : 0;
  Json shares = Json::object();
  for (const Capability each : members_of(seen)) shares[name_of(each)] = share_with(state, each);
  return shares;
}

Json parameters_json(const RosterState& state) {
  std::vector<ParameterKey> keys = known_keys();
  for (const VotedParameter& voted : state.voted) keys.push_back(voted.key);
  Json values = Json::object();
  for (const ParameterKey key : keys) {
    if (const auto value = value_in_force(state, key); value && value != unset_value(key))
      values[name_of(key)] = format_value(key, value);
  }
  return values;
}

// Only the network's `most_weight` keeps its weight down.
bool is_capped(const RelayInfo& relay) {
  return relay.up() && relay.measured && relay.weight > 0 && relay.weight < relay.capacity &&
         relay.weight != relay.declared;
}

Json relay_json(const RelayInfo& relay) {
  Json roles = Json::array();
  if (relay.relay_class != RelayClass::kPinnable) roles.push_back("middle");
  if (relay.guard) roles.push_back("guard");
  if (relay.directory) roles.push_back("directory");
  if (relay.meeting_point) roles.push_back("meeting");
  Json capabilities = Json::array();
  for (const Capability each : members_of(relay.capabilities))
    capabilities.push_back(name_of(each));
  return {{"id", to_text(relay.id)},
          {"addresses", addresses_json(relay.addresses)},
          {"up", relay.up()},
          {"late", is_late(relay)},
          {"version", format_version(relay.version)},
          {"weight", relay.weight},
          {"declared", relay.declared},
          {"measured", relay.measured ? Json(relay.capacity) : Json()},
          {"capabilities", capabilities},
          {"class", name_of(relay.relay_class)},
          {"colour", relay.relay_class == RelayClass::kPinnable ? name_of(relay.colour) : ""},
          {"family", relay.kin.family == Family{} ? "" : to_hex(relay.kin.family.bytes)},
          {"roles", roles}};
}

// It is safe if the others can go on agreeing without this one.
Json restart_json(const Json& authorities) {
  const std::size_t needed = quorum_of(authorities.size());
  std::vector<Json> voters;
  std::ranges::copy_if(authorities, std::back_inserter(voters),
                       [](const Json& row) { return row["voting"] && !row["this"]; });
  const auto hears_enough = [&](const Json& row) {
    const Json& hears = row["hears"];
    const auto heard = [&](const Json& other) {
      return other["id"] == row["id"] ||
             std::find(hears.begin(), hears.end(), other["id"]) != hears.end();
    };
    return std::cmp_greater_equal(std::ranges::count_if(voters, heard), needed);
  };
  const std::size_t others = voters.size();
  if (others >= needed && std::cmp_less(std::ranges::count_if(voters, hears_enough), needed))
    return {{"safe", false}, {"why", "some of the others do not hear each other"}};
  return {{"safe", others >= needed},
          {"why", fmt::format("{} others are voting, and the roster needs {}", others, needed)}};
}

Json roster_json(const RosterView& view) {
  const Roster& roster = *view.current();
  Json answer{{"height", roster.height()},
              {"epoch", epoch_of(roster.height())},
              {"head", to_hex(view.chain().head().bytes)},
              {"quorum", describe_quorum(roster.authorities().size())},
              {"authorities", Json::array()},
              {"admits", name_of(roster.state().admission)},
              {"relays", Json::array()},
              {"capped", std::ranges::count_if(roster.relays(), is_capped)},
              {"versions", versions_status(roster)},
              {"capabilities", shares_json(roster.state())},
              {"parameters", parameters_json(roster.state())},
              {"rings", rings_status(roster)},
              {"barred", Json::array()},
              {"approved", Json::array()}};
  for (const AuthorityCard& card : roster.authorities())
    answer["authorities"].push_back(card_json(card));
  for (const RelayInfo& relay : roster.relays()) answer["relays"].push_back(relay_json(relay));
  for (const Ruling& ruling : roster.state().rulings) {
    if (ruling.barred) answer["barred"].push_back(to_text(ruling.id));
    if (ruling.approved) answer["approved"].push_back(to_text(ruling.id));
  }
  return answer;
}

Json trouble_with(const RosterView& view) {
  if (const auto why = view.trouble()) return *why;
  if (view->height() == 0) return "this node has no roster yet; 'lanternhouse status' says why";
  return view.stale() ? Json("this node's roster is old, so the network may have changed") : Json();
}

// A node that is `cut_off` has only a roster that nobody is left to correct.
Json network_json(const RosterView& view, const std::optional<std::string>& cut_off) {
  Json answer = roster_json(view);
  answer.update({{"usable", is_usable(view, nullptr, view.stale())},
                 {"trouble", trouble_with(view)},
                 {"arcs_without_quorum", arcs_without_quorum(view, nullptr)}});
  if (cut_off && answer["usable"] == true)
    answer.update({{"usable", false}, {"cut_off", true}, {"trouble", *cut_off}});
  return answer;
}

Json network_json(const Authority& authority) {
  const Json status = authority.status();
  Json answer = roster_json(authority.view());
  answer.update(authority.totals());
  answer.update({{"usable", status["usable"]},
                 {"trouble", status["trouble"]},
                 {"authorities", authorities_json(authority, status)},
                 {"waiting", waiting_motions(authority)},
                 {"held", held_motions(authority)}});
  answer["restart"] = restart_json(answer["authorities"]);
  for (std::size_t place = 0; const RelayInfo& relay : authority.roster().relays()) {
    answer["relays"][place++]["contact"] = authority.contact_of(relay.id);
  }
  return answer;
}

}  // namespace

void answer_network_status(ControlServer& control, const RosterView& view,
                           const Follower& follower) {
  control.handle("network", {}, [&view, &follower](const Json& /*request*/, const Reply& reply) {
    const std::string why = "no authority or relay answers this node";
    reply.send(network_json(view, follower.reaches_nobody() ? std::optional(why) : std::nullopt));
  });
}

void answer_network_status(ControlServer& control, Origin& origin) {
  control.handle("network", {}, [&origin](const Json& /*request*/, const Reply& reply) {
    reply.send(network_json(origin.roster(), origin.trouble()));
  });
}

void answer_network_status(ControlServer& control, const Authority& authority) {
  control.handle("network", {}, [&authority](const Json& /*request*/, const Reply& reply) {
    reply.send(network_json(authority));
  });
}

}  // namespace lh
