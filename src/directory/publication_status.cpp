// The part of Publication that says how far it has got.
#include <fmt/core.h>

#include <nlohmann/json.hpp>
#include <utility>

#include "directory/publication.h"

namespace lh {
namespace {

std::string_view describe(wire::Declined declined) {
  switch (declined) {
    case wire::Declined::kInvalid:
      return "called it invalid";
    case wire::Declined::kNotResponsible:
      return "has another roster or time";
    case wire::Declined::kFull:
      return "is full";
    case wire::Declined::kDiskFailed:
      return "cannot write to its disk";
    case wire::Declined::kBusy:
      break;
  }
  return "is busy";
}

}  // namespace

Json Acknowledgement::json() const {
  Json seats = Json::array();
  for (const NodeId& id : acknowledged_by) seats.push_back(to_hex(id.bytes));
  return {{"period", period},
          {"arc", arc},
          {"revision", revision},
          {"digest", to_hex(digest.bytes)},
          {"acknowledged_by", std::move(seats)}};
}

std::vector<NodeId> Publication::holders() const {
  std::vector<NodeId> seats;
  for (const Holder& one : holders_) {
    if (counts(one) && !context_.rings.is_down(one.id)) seats.push_back(one.id);
  }
  return seats;
}

bool Publication::findable() const {
  const RosterRings& rings = context_.rings;
  const auto holds = [&](const Holder& one) { return one.holding && !rings.is_down(one.id); };
  // A seat that has never taken it may be silent to this host alone. Were it dead, the authorities
  // would mark it, if they are at work.
  const auto may_answer = [&](const Holder& one) {
    return one.tries == 0 || one.declined || one.unfair_toll > 0 ||
           (!one.lease.granted() && rings.view().time_confirmed());
  };
  // Enough seats that answer without it, or with an older one, would end a visit's search.
  const auto without = std::ranges::count_if(holders_, [&](const Holder& one) {
    return seating_.has(one.id) && !one.holding && !rings.is_down(one.id) && may_answer(one);
  });
  return std::cmp_less(without, seating_.visit_quorum()) && std::ranges::any_of(holders_, holds);
}

bool Publication::under_way() const {
  const auto moved_on = std::ranges::count_if(holders_, [this](const Holder& one) {
    return one.has_moved_on && seating_.has(one.id) && !context_.rings.is_down(one.id);
  });
  return is_landing() ||
         (acknowledgement_ && !has_quorum() && votes() + moved_on >= seating_.quorum());
}

std::string Publication::trouble() const {
  const std::size_t needed = votes_needed();
  if (acknowledgement_ && votes() >= needed) return {};
  if (under_way()) return "publishing is under way";
  if (seating_.arc.ring.derived) {
    return "the authorities have announced no ring for this period, so visits go by hints";
  }
  if (!seating_.binding) return "the roster has forked, so visits go by hints";
  std::string why =
      votes() >= needed
          ? "the directories are slow to confirm that they hold the descriptor"
          : fmt::format("{} of the {} directories needed are sure and hold the descriptor", votes(),
                        needed);
  const auto refusing = std::ranges::find_if(
      holders_, [this](const Holder& one) { return one.declined && seating_.has(one.id); });
  if (refusing != holders_.end()) why += fmt::format("; one {}", describe(*refusing->declined));
  return why + toll_trouble();
}

std::string Publication::toll_trouble() const {
  if (payer_.effort() > 0) {
    return fmt::format("; some are filling up, and their toll of {} will take about {}",
                       payer_.effort(), roughly(payer_.time_left()));
  }
  for (const Holder& one : holders_) {
    const puzzle::Effort unpaid = one.toll > accepted_toll_ ? one.toll : one.unfair_toll;
    if (unpaid > 0 && seating_.has(one.id))
      return fmt::format("; one asks a toll of {}, which is not worth paying", unpaid);
  }
  return {};
}

}  // namespace lh
