#include "authority/motions.h"

#include <fmt/core.h>

#include "authority/decide.h"
#include "base/error.h"
#include "roster/format1.h"
#include "roster/parameters.h"
#include "wire/stored.h"

namespace lh {
namespace {

constexpr std::size_t kMostMotions = 4096;

struct StoredMotions {
  static constexpr std::string_view kFormat = "motions 4";
  std::vector<wire::Motion> motions;
  Height checked = 0;
  wire::Extensions<> extensions;
  LH_FIELDS(motions, checked, extensions)
};

// Release 0.3.0's.
struct StoredMotions3 {
  static constexpr std::string_view kFormat = "motions 3";
  std::vector<wire::Motion> motions;
  Height checked = 0;
  LH_FIELDS(motions, checked)
};

// Release 0.2.0's.
struct StoredMotions2 {
  static constexpr std::string_view kFormat = "motions 2";
  std::vector<wire::Motion> motions;
  LH_FIELDS(motions)
};

StoredMotions restore_motions(const Path& path, const Parameters& parameters) {
  if (auto old = format1::restore_motions(path, parameters)) return {std::move(*old)};
  if (auto old = wire::restore_if_in_format<StoredMotions2>(path)) return {std::move(old->motions)};
  if (auto old = wire::restore_if_in_format<StoredMotions3>(path)) {
    return {std::move(old->motions), old->checked};
  }
  return wire::restore<StoredMotions>(path).value_or(StoredMotions{});
}

void check_bounds(const RosterView& view, const wire::SetParameter& set) {
  const auto& [key, value] = set;
  if (std::ranges::count(known_keys(), key) == 0) {
    throw UsageError(
        fmt::format("this authority's release does not know {}; upgrade it first", name_of(key)));
  }
  if (!value) return;
  if (const auto [least, most] = bounds_of(key, view->parameters());
      *value < least || *value > most) {
    throw UsageError(fmt::format("{} must be from {} to {}", name_of(key), format_value(key, least),
                                 format_value(key, most)));
  }
}

void check_time(const RosterState& state, const wire::SetParameter& set) {
  const WallTime earliest = earliest_switch(state);
  if (const auto before = voted_value(state, set.key); before && time_from(*before) <= earliest) {
    throw Error(fmt::format("{} has been set to {}, and it is too late to change that",
                            name_of(set.key), format_value(set.key, before)));
  }
  if (set.value && *set.value != kSoon && time_from(*set.value) < earliest) {
    throw UsageError(fmt::format("give a time after {}, or 'soon'", format_time(earliest)));
  }
}

// Either value could be carried, and a time that is near cannot be changed again.
void check_no_rival(std::span<const wire::Motion> waiting, ParameterKey key) {
  for (const wire::Motion& motion : waiting) {
    const auto* rival = std::get_if<wire::SetParameter>(&motion);
    if (rival == nullptr || rival->key != key) continue;
    throw Error(fmt::format("this authority still votes for 'set {} {}'; --withdraw that first",
                            name_of(key), format_value(key, rival->value)));
  }
}

}  // namespace

Motions::Motions(Path file, const RosterView& view) : file_(std::move(file)), view_(view) {
  StoredMotions stored = restore_motions(file_, view.chain().network_file().parameters);
  motions_ = std::move(stored.motions);
  checked_ = stored.checked;
  drop_carried();
}

void Motions::vote(const wire::Motion& motion, bool in_favour) {
  drop_carried();
  std::vector<wire::Motion> changed = motions_;
  std::erase(changed, motion);
  if (in_favour) {
    if (const auto* set = std::get_if<wire::SetParameter>(&motion)) {
      check_bounds(view_, *set);
      check_no_rival(changed, set->key);
      if (is_scheduled(set->key)) check_time(view_->state(), *set);
    }
    if (!applicable(view_->state(), motion)) {
      throw Error("that motion would change nothing; it may have been carried already");
    }
    if (changed.size() >= kMostMotions) throw Error("too many motions are waiting");
    const auto* swap = std::get_if<wire::ReplaceAuthority>(&motion);
    if (swap != nullptr && swap->joining)
      NetworkFile::create({*swap->joining}, view_->parameters());
    changed.push_back(motion);
  }
  const Height checked = std::max(checked_, view_->height());
  try {
    save(changed, checked);
  } catch (const Error& error) {
    // Only a write that works shows that the new list is not on the disk.
    try {
      save(motions_, checked_);
    } catch (const Error&) {
      throw UnknownOutcome(fmt::format(
          "the outcome is unknown: {}; the change is not in force now, but the disk may hold it, "
          "and then a power cut or restart could put it in force; once the disk works, give the "
          "vote or the "
          "withdrawal that you want",
          error.what()));
    }
    throw;
  }
  motions_ = std::move(changed);
  checked_ = checked;
}

void Motions::review() {
  drop_carried();
  const auto moot = [this](const auto& motion) { return !applicable(view_->state(), motion); };
  if (std::erase_if(motions_, moot) > 0 || unsaved_) save(motions_, checked_);
}

void Motions::save(const std::vector<wire::Motion>& motions, Height checked) {
  unsaved_ = true;
  replace_file(file_, wire::stored_form(StoredMotions{motions, checked}),
               motions == motions_ ? IfUnsynced::kNew : IfUnsynced::kOld);
  unsaved_ = false;
}

// One that was carried and undone in this authority's absence would apply again.
void Motions::drop_carried() {
  const RosterState& state = view_->state();
  const bool news = !state.carried.empty() && state.carried.back().height > checked_;
  if (!news || motions_.empty()) return;
  std::erase_if(motions_, [&](const wire::Motion& motion) {
    return may_have_been_carried(state, motion, checked_);
  });
  checked_ = state.height;
  unsaved_ = true;
}

}  // namespace lh
