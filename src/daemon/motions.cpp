#include "daemon/motions.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <set>

#include "authority/decide.h"
#include "authority/motions.h"
#include "base/error.h"
#include "crypto/key_file.h"
#include "feed/enrolment.h"
#include "roster/classes.h"
#include "roster/edit.h"
#include "roster/parameters.h"
#include "wire/codec.h"

namespace lh {
namespace {

// Refuses the slip that would stop the network.
void check_approved_suffice(const Roster& roster, const wire::Motion& motion) {
  if (motion != wire::Motion(wire::SetAdmission{RelayAdmission::kApprovedOnly}) ||
      roster.rings().empty())
    return;
  const auto approved = [&](const Roster::Filter& holds) -> std::size_t {
    return std::ranges::count_if(roster.relays(), [&](const RelayInfo& relay) {
      const Ruling* ruling = find_by_id(roster.state().rulings, relay.id);
      return ruling != nullptr && ruling->approved && relay.up() && holds(relay);
    });
  };
  const auto require = [&](std::size_t least, std::string_view what, const Roster::Filter& holds) {
    if (approved(holds) >= least) return;
    throw Error(fmt::format("that would leave {} {}; approve at least {} first", approved(holds),
                            what, least));
  };
  require(roster.parameters().first_ring_relays, "relays",
          [](const auto& /*any*/) { return true; });
  for (const Colour colour : {Colour::kAmber, Colour::kBlue}) {
    require(1, fmt::format("{} guards", name_of(colour)),
            [&](const RelayInfo& relay) { return relay.guard && relay.colour == colour; });
  }
  for (const RingPtr& ring : roster.rings()) {
    if (ring != roster.rings().back() && roster.calendar().expiry(ring->period()) <= roster.time())
      continue;
    require(roster.parameters().fewest_seats(), "directories",
            [&](const RelayInfo& relay) { return ring->has(relay.id); });
  }
}

// The roster once its rulings on families and those motions have taken effect. Of relatives that
// clash, either may be the one to lose its role, so here both do.
Roster with_families(RosterState state, const std::vector<wire::Motion>& motions) {
  std::set<NodeId> moved;
  const auto move = [&](const NodeId& id, const std::optional<Family>& family) {
    RelayInfo* relay = find_by_id(state.relays, id);
    if (relay == nullptr || !family) return;
    if (std::exchange(relay->kin.family, *family) != *family) moved.insert(id);
  };
  for (const Ruling& ruling : state.rulings) move(ruling.id, ruling.family);
  for (const wire::Motion& motion : motions) {
    if (const auto* set = std::get_if<wire::SetFamily>(&motion)) move(set->id, set->family);
  }
  Classifier classifier(state);
  for (RelayInfo& relay : state.relays) {
    if (!moved.contains(relay.id) || !has_role(relay)) continue;
    relay.guard = relay.directory = relay.meeting_point = false;
    relay = classifier.place(relay);
  }
  return Roster(std::move(state));
}

// Likewise. Votes that are still waiting count too, since a script gives several at once.
void check_families_suffice(const RosterState& state, std::vector<wire::Motion> motions,
                            const wire::Motion& motion) {
  const Roster before = with_families(state, motions);
  motions.push_back(motion);
  const Roster after = with_families(state, motions);
  const auto require = [&](std::string_view lack, const auto& suffices) {
    if (suffices(after) || !suffices(before)) return;
    throw Error(fmt::format("that would leave {}; add other operators' relays first", lack));
  };
  for (const Colour colour : {Colour::kAmber, Colour::kBlue}) {
    require(fmt::format("no {} guard", name_of(colour)), [&](const Roster& roster) {
      return std::ranges::any_of(roster.relays(), [&](const RelayInfo& relay) {
        return usable(relay, Purpose::kGuard) && relay.colour == colour;
      });
    });
  }
  require("too few unrelated directories for a ring",
          [](const Roster& roster) { return RosterEdit(roster).can_fill_ring(); });
}

// A relay that is marked down may be gone for good, or only restarting.
void check_families_suffice(const Authority& authority, const wire::Motion& motion) {
  if (!std::holds_alternative<wire::SetFamily>(motion)) return;
  RosterState state = authority.roster().state();
  check_families_suffice(state, authority.motions(), motion);
  for (RelayInfo& relay : state.relays) relay.down_since.reset();
  check_families_suffice(state, authority.motions(), motion);
}

// To add an authority that sits is to give it a new card. But a withdrawal may be of the very
// motion that seated it, or that removed it.
void complete(const Roster& roster, wire::Motion& motion, bool withdrawn) {
  auto* swap = std::get_if<wire::ReplaceAuthority>(&motion);
  if (swap == nullptr) return;
  const auto card_of = [&](const NodeId& id) { return find_by_id(roster.authorities(), id); };
  const bool was_added = withdrawn && may_have_been_carried(roster.state(), motion, 0);
  if (!swap->leaving && swap->joining) {
    const AuthorityCard* sitting = card_of(swap->joining->id);
    if (sitting != nullptr && !(was_added && *sitting == *swap->joining))
      swap->leaving = sitting->id;
  }
  if (!withdrawn && swap->leaving && card_of(*swap->leaving) == nullptr)
    throw Error("no authority has that id; it may have been voted out already");
}

Json vote_json(const Authority& authority, std::string_view outcome) {
  return {{"outcome", outcome},
          {"votes_needed", quorum_of(authority.roster().authorities().size())},
          {"waiting", waiting_motions(authority)}};
}

void support(Authority& authority, const wire::Motion& motion, const Reply& reply) {
  check_approved_suffice(authority.roster(), motion);
  check_families_suffice(authority, motion);
  authority.support(motion);
  reply.send(vote_json(authority, "cast"));
}

void withdraw(Authority& authority, const wire::Motion& motion, const Reply& reply) {
  authority.withdraw(motion, [&authority, reply](WithdrawalOutcome outcome) {
    switch (outcome) {
      case WithdrawalOutcome::kWithdrawn:
        return reply.send(vote_json(authority, "withdrawn"));
      case WithdrawalOutcome::kCarried:
        return reply.fail("carried", "too late: that motion has been carried");
      case WithdrawalOutcome::kUnknown:
        return reply.fail(
            "unknown",
            "the outcome is unknown: this authority no longer holds the vote, but the "
            "next entry can still count it; repeat this command once the roster goes on");
      case WithdrawalOutcome::kNoSuchVote:
        return reply.fail("failed", "this authority has no such vote waiting");
    }
  });
}

}  // namespace

std::string_view name_of(RelayAdmission admission) {
  return kAdmissions.at(static_cast<std::size_t>(admission));
}

std::string describe_motion(const wire::Motion& motion) {
  const auto about = [](std::string_view verb, const NodeId& id) {
    return fmt::format("{} {}", verb, to_text(id));
  };
  const Overloaded words{
      [&](const wire::ReplaceAuthority& swap) {
        std::string text =
            swap.leaving ? about(swap.joining ? "replace" : "remove", *swap.leaving) : "add";
        if (!swap.joining) return text;
        text += " " + to_text(swap.joining->id);
        for (const Endpoint& address : swap.joining->addresses) text += " " + address.to_string();
        return text;
      },
      [&](const wire::BarRelay& bar) { return about(bar.barred ? "bar" : "unbar", bar.id); },
      [&](const wire::ApproveRelay& it) {
        return about(it.approved ? "approve" : "unapprove", it.id);
      },
      [&](const wire::SetFamily& set) {
        return set.family ? about("family", set.id) + " " + to_hex(set.family->bytes)
                          : about("unfamily", set.id);
      },
      [](const wire::SetAdmission& set) { return fmt::format("admit {}", name_of(set.admission)); },
      [](const wire::SetParameter& set) {
        return fmt::format("set {} {}", name_of(set.key), format_value(set.key, set.value));
      }};
  return std::visit(words, motion);
}

Json waiting_motions(const Authority& authority) {
  Json list = Json::array();
  for (const wire::Motion& motion : authority.motions()) list.push_back(describe_motion(motion));
  return list;
}

Json held_motions(const Authority& authority) {
  Json list = Json::array();
  for (const wire::Motion& motion : authority.motions()) {
    if (const auto why = authority.obstacle(motion)) {
      list.push_back({{"motion", describe_motion(motion)}, {"why", *why}});
    }
  }
  return list;
}

void answer_votes(ControlServer& control, Authority& authority) {
  const auto on_vote = [&authority](const Json& request, const Reply& reply) {
    const auto text = request.at("motion").get<std::string>();
    Bytes bytes(text.size() / 2);
    auto motion = from_hex(text, bytes) ? wire::decode<wire::Motion>(bytes) : std::nullopt;
    if (!motion) throw UsageError("that is not a motion");
    const bool withdrawn = request.value("withdraw", false);
    complete(authority.roster(), *motion, withdrawn);
    try {
      (withdrawn ? withdraw : support)(authority, *motion, reply);
    } catch (const UnknownOutcome& doubt) {
      reply.fail("unknown", doubt.what());
    }
  };
  control.handle("vote", {"motion", "withdraw"}, on_vote);
}

}  // namespace lh
