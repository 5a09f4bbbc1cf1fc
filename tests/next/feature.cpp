// The capability "next", the time at which it starts, and its kind of change to the roster.
#include <atomic>

#include "authority/decide.h"
#include "next.h"
#include "roster/parameters.h"
#include "roster/view.h"

namespace lh::next_release {
namespace {

constexpr Capability kNext{kMostCapabilities - 1};

// In a report: its authority can make the new kind of change.
constexpr wire::ExtensionTag kCounts = wire::may_ignore(1002);

thread_local bool writing_report = false;
thread_local bool marking_header = false;
std::atomic<bool> started = false;
std::atomic<bool> required = false;

void review(const RosterView& view) {
  if (view.has_started(kNext) && !started.exchange(true)) record("started");
  const auto from = value_in_force(view->state(), key_for(ParameterKey::kRequire, kNext));
  if (from && time_from(*from) <= view.now()) required = true;
}

}  // namespace

bool feature_started() { return started; }
bool feature_required() { return required; }

std::vector<NamedCapability> shipped_capabilities() asm("__real_" LH_CAPABILITIES);
std::vector<NamedCapability> capabilities() asm("__wrap_" LH_CAPABILITIES);

std::vector<NamedCapability> capabilities() {
  auto all = shipped_capabilities();
  all.push_back({kNext, "next"});
  return all;
}

SoftwareVersion shipped_version() asm("__real_" LH_SOFTWARE_VERSION);
SoftwareVersion version() asm("__wrap_" LH_SOFTWARE_VERSION);

SoftwareVersion version() {
  SoftwareVersion later = shipped_version();
  ++later[1];
  return later;
}

RosterView::Subscription real_subscribe(RosterView*, Task) asm("__real_" LH_SUBSCRIBE);
RosterView::Subscription subscribe(RosterView* view, Task changed) asm("__wrap_" LH_SUBSCRIBE);

RosterView::Subscription subscribe(RosterView* view, Task changed) {
  review(*view);
  return real_subscribe(view, [view, changed = std::move(changed)] {
    review(*view);
    changed();
  });
}

Digest real_commitment(const NodeId&, const Digest&) asm("__real_" LH_COMMITMENT);
Digest commitment(const NodeId& authority, const Digest& share) asm("__wrap_" LH_COMMITMENT);

// A report is signed where it is made. It gets a commitment and then the reserved tag, so those
// two calls are where it can gain another.
Digest commitment(const NodeId& authority, const Digest& share) {
  writing_report = true;
  return real_commitment(authority, share);
}

void real_set(wire::UncheckedExtensions*, wire::ExtensionTag, ByteSpan) asm("__real_" LH_SET);
void set(wire::UncheckedExtensions* list, wire::ExtensionTag tag,
         ByteSpan value) asm("__wrap_" LH_SET);

void set(wire::UncheckedExtensions* list, wire::ExtensionTag tag, ByteSpan value) {
  real_set(list, tag, value);
  if (tag == wire::kReservedTag && std::exchange(writing_report, false))
    real_set(list, kCounts, {});
  if (tag == wire::kReservedTag && std::exchange(marking_header, false))
    real_set(list, kUnreadable, {});
}

using Reports = std::span<const wire::SignedReport>;
Decision real_decide(const Roster&, Reports) asm("__real_" LH_DECIDE);
Decision decide(const Roster& roster, Reports reports) asm("__wrap_" LH_DECIDE);

// An authority signs only the entry that it works out itself, so a quorum must be able to.
// Since any change calls for an entry at once, it rides only with others.
Decision decide(const Roster& roster, Reports reports) {
  Decision decision = real_decide(roster, reports);
  auto& changes = decision.changes;
  const std::size_t able = std::ranges::count_if(reports, [](const wire::SignedReport& each) {
    return each.report.extensions.find(kCounts).has_value();
  });
  if (!changes.empty() && able >= quorum_of(roster.authorities().size()) &&
      has_started(roster.state(), kNext, decision.time)) {
    changes.emplace_back(wire::UnknownKind{kCountChange, wire::encode(changes.size())});
  }
  marking_header = probes_with("unreadable") && has_started(roster.state(), kNext, decision.time);
  return decision;
}

}  // namespace lh::next_release
