// How an Origin keeps its pins and circuits in step with the roster.

#include "circuit/origin.h"
#include "guard/path.h"
#include "guard/pins_file.h"
#include "guard/reach.h"
#include "roster/classes.h"
#include "roster/format1.h"
#include "roster/late_marks.h"
#include "roster/rulings.h"
#include "wire/stored.h"

namespace lh {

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
  record_unfit_pins();
  settle();
  update_pins();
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

void Origin::lead_loops(const std::shared_ptr<LoopBoard>& board) {
  guards_.load().lead(board);
  led_board_ = board;
}

void Origin::follow_first_loop(const std::shared_ptr<LoopBoard>& board, std::size_t number) {
  guards_.load().follow();
  for (const auto& move : board->post_loads(number, loop_.now(), links_.loads()))
    choice_.repeat(move);
  next_post_.start(LoopBoard::kPostGap, [=, this] { follow_first_loop(board, number); });
}

void Origin::revise() {
  feeds_.review();
  for (VanguardWatch& watch : vanguards_) watch.review();
  for (StemPool& pool : stems_) pool.review();
  for (const Colour colour : kColours) {
    // A pool that has never worked may be resting after another guard's refusals.
    if (of_colour(failovers_, colour).start().has_other_guard()) of_colour(stems_, colour).hurry();
  }
  for (const CircuitContext& context : contexts_) {
    for (Circuit* circuit : context.followers) {
      const PinChoice::Standing standing{
          .holds_point = options_.kind == Kind::kHost && circuit->built(),
          .awaits_guard = guards_.is_awaited(circuit->path()[0])};
      if (choice_.evicts(circuit->path(), standing)) circuit->abandon();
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
    const auto will_change = [this](const NodeId& id) {
      return differ_in_fitness(settled(), *roster_.current(), id);
    };
    if (is_idle() && !uses_any(will_change)) {
      settle_.start_deferrable(wait, [this] { settle(); });
    } else {
      settle_.start(wait, [this] { follow_settled(); });
    }
  }
  if (std::exchange(told_, settled_->version()) != settled_->version()) on_settled_changed();
}

// In a large network an entry settles every second or so, and few concern any one origin. One that
// lacks a colour may be waiting for any relay.
void Origin::follow_settled() {
  const auto has_changed = [this, since = told_.value_or(0)](const NodeId& id) {
    return settled_->has_changed(id, since);
  };
  settle();
  const bool is_well = std::ranges::all_of(colours_ready_, std::identity());
  is_well && !uses_any(has_changed) ? leave_banned_relays() : revise();
}

// As a guard or vanguard, or on a circuit that `revise` could end.
bool Origin::uses_any(const std::function<bool(const NodeId&)>& of_these) const {
  const auto crosses = [&](const Circuit* circuit) {
    return std::ranges::any_of(circuit->path(), std::cref(of_these));
  };
  const auto is_in = [&](const PinnedRelays& list) {
    return std::ranges::any_of(list.pins, std::cref(of_these), &PinnedRelays::Pin::id);
  };
  return is_in(pins_.vanguards) || std::ranges::any_of(kColours, [&](Colour colour) {
           return is_in(pins_.guards_of(colour)) ||
                  std::ranges::any_of(of_colour(contexts_, colour).followers, crosses) ||
                  of_colour(stems_, colour).any_of(crosses);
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
