// How an Origin keeps its pins and circuits in step with the roster.

#include "circuit/origin.h"
#include "guard/path.h"
#include "guard/pins_file.h"
#include "guard/reach.h"
#include "roster/classes.h"
#include "roster/format1.h"
#include "roster/late_marks.h"
#include "roster/rulings.h"
#include "wire/codec.h"
#include "wire/stored.h"

namespace lh {
namespace {

// A host's circuit to a point would keep it for hours, and no visitor can see which point that is.
bool has_late_middle(const Roster& settled, const std::vector<NodeId>& path) {
  const RelayInfo* before_last = settled.find(path[path.size() - 2]);
  return before_last != nullptr && usable(*before_last, Purpose::kMiddle) && is_late(*before_last);
}

}  // namespace

bool Origin::are_pins_sound(Colour colour, const std::vector<NodeId>& path) const {
  const RelayInfo* vanguard = roster_->find(path[1]);
  return choice_.is_in_use(colour, path[0]) && pins_.vanguards.contains(path[1]) &&
         vanguard != nullptr && usable(*vanguard, Purpose::kGuard) &&
         !choice_.avoids({path[0], path[1]});
}

bool Origin::is_sound(Colour colour, const Circuit& circuit) const {
  const auto& path = circuit.path();
  const RelayInfo* end = settled().find(path.back());
  return are_pins_sound(colour, path) && settled().up(path[2]) && end != nullptr &&
         usable(*end, Purpose::kMiddle) && !is_late(*end);
}

Pins::Needs Origin::needs() const {
  const Reach reach(loop_, roster_.current(), options_.route, options_.source);
  return {options_.pin_third_hop,
          reach.may_dial,
          reach.can_dial,
          {seclusions_.front().over(), seclusions_.back().over()},
          options_.capacity > kLeastGuardWeight};
}

void Origin::review() {
  revise();
  for (const Colour colour : kColours) keep_trunks(colour);
}

void Origin::keep_trunks(Colour colour) {
  const RelayInfo* guard = choice_.current(colour);
  if (guard == nullptr) return;
  // So that no visit has to wait for a guard's next trunk.
  if (ready_stems(colour) > 0) of_colour(trunks_, colour).through({guard});
  // If a host dialled its second guard at need, a visitor could make it do so.
  if (options_.kind != Kind::kHost || !of_colour(used_, colour)) return;
  if (const RelayInfo* second = choice_.partner(guard->id))
    of_colour(trunks_, colour).through({second});
}

void Origin::revise() {
  record_unfit_pins();
  settle();
  update_pins();
  feeds_.review();
  for (VanguardWatch& watch : vanguards_) watch.review();
  for (StemPool& pool : stems_) pool.review();
  for (const CircuitContext& context : contexts_) {
    for (Circuit* circuit : context.followers) {
      const std::vector<NodeId>& path = circuit->path();
      const auto leaves = [&](const PinHop& pin) {
        return options_.kind != Kind::kHost || !circuit->built() || !choice_.keeps_points(pin);
      };
      const PinHop vanguard{path[0], path[1]};
      if ((choice_.stood_in_for(path[0]) && leaves(PinHop::of_guard(path[0]))) ||
          guards_.is_given_up(path[0]) ||
          (context.is_steady() && choice_.avoids(vanguard) && leaves(vanguard)) ||
          has_late_middle(settled(), path)) {
        circuit->abandon();
      }
    }
  }
  leave_banned_relays();
  check_ready();
}

void Origin::record_unfit_pins() {
  if (!unfit_) return;
  if (unfit_->note(*roster_.current(), pins_)) roster_.store_soon();
  const std::vector<NodeId> shunned = unfit_->newer_than(*roster_.current(), pins_);
  if (std::exchange(pins_.shunned, shunned) != shunned) on_pins_changed();
}

// Sessions too, which resume on another path. A relay that is only marked down keeps what it
// carries, since the mark may be wrong.
void Origin::leave_banned_relays() {
  decltype(banned_) banned{banned_relays(*roster_.current()), banned_relays(settled())};
  if (std::exchange(banned_, banned) == banned) return;
  // Or a crash would lift the ban until the next answer.
  roster_.store_soon();
  for (const CircuitContext& context : contexts_) {
    for (const auto* list : {&context.followers, &context.carriers}) {
      for (Circuit* circuit : *list) {
        const std::vector<NodeId>& path = circuit->path();
        for (std::size_t hop = 0; hop < path.size(); ++hop) {
          if (std::ranges::binary_search(banned.at(hop < 2 ? 0 : 1), path[hop])) circuit->abandon();
        }
      }
    }
  }
}

void Origin::settle() {
  settled_->follow(roster_.chain(), roster_.now());
  if (const auto next = settled_->next_change()) {
    const Duration wait = *next - roster_.now();
    if (is_idle() && !uses_changed_relay()) {
      settle_.start_deferrable(wait, [this] { settle(); });
    } else {
      settle_.start(wait, [this] { revise(); });
    }
  }
  if (std::exchange(told_, settled_->current()).lock() != settled_->current()) on_settled_changed();
}

// Whether a change that has yet to settle could end one of its circuits.
bool Origin::uses_changed_relay() const {
  const auto has_changed = [this](const NodeId& id) {
    const RelayInfo* before = settled().find(id);
    const RelayInfo* now = roster_->find(id);
    return before != nullptr && (now == nullptr || wire::encode(*before) != wire::encode(*now) ||
                                 is_banned(*roster_.current(), id));
  };
  const auto crosses = [&](const Circuit* circuit) {
    return std::ranges::any_of(circuit->path(), has_changed);
  };
  return std::ranges::any_of(kColours, [&](Colour colour) {
    return std::ranges::any_of(of_colour(contexts_, colour).followers, crosses) ||
           of_colour(stems_, colour).any_ready(crosses);
  });
}

// A guard that was used but not stored would be drawn afresh at the next start. So new pins wait
// for the disk, and meanwhile the old ones serve. A review follows any change.
void Origin::update_pins() {
  if (options_.pins || saving_pins_ || roster_.periods().empty()) return;
  // Classes worked out from a roster of release 0.1.0 hold only if it is the last that was signed.
  if (has_pins() && roster_.chain().signed_head().header.version == format1::kVersion) return;
  Pins next = pins_;
  if (!next.update(*roster_.current(), random_, needs())) return;
  saving_pins_ = true;
  const auto adopt = [this, next](const std::optional<std::string>& failure) {
    saving_pins_ = false;
    if (!failure) set_pins(next);
  };
  if (pins_file_) return pins_file_->save(wire::stored_form(next), adopt);
  loop_.defer(lifetime_.guard([adopt] { adopt(std::nullopt); }));
}

void Origin::set_pins(const Pins& pins) {
  const bool are_first = !has_pins();
  pins_ = pins;
  if (are_first && options_.restarted) began_resting_ = guards_.rest_at_start();
  on_pins_changed();
  review();
}

}  // namespace lh
