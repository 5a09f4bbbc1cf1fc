#include "client/verdict.h"

#include <algorithm>

namespace lh {
namespace {

using Outcome = LookupResult::Outcome;

// A host may come back to any of its points, so a point's word does not keep.
constexpr Duration kWordKeeps = 4s;
// With 50 ms links this many take less than kErrorAfter.
constexpr int kPatiencesBeforeError = 16;
// A host that wakes takes the hellos which have piled up for a crowd.
constexpr Duration kBacklogLasts = 5s;

Fault fault_of(Unreadable why) {
  if (why == Unreadable::kKeyMissing) return Fault::kKeyMissing;
  if (why == Unreadable::kTooOld) return Fault::kOffline;
  if (why == Unreadable::kTooNew) return Fault::kUpgrade;
  return why == Unreadable::kKeyRejected ? Fault::kKeyRejected : Fault::kBadDescriptor;
}

// From when the host counts as having left every point. Nothing if one may still have it.
std::optional<Time> left_all_points(const Evidence& evidence, Time now) {
  if (!evidence.points) return std::nullopt;
  Time left = evidence.started;
  for (const PointEvidence& point : *evidence.points) {
    if (point.setback < Setback::kWithdrawn || point.until < now - kWordKeeps) return std::nullopt;
    left = std::max(left, point.since);
    if (point.setback == Setback::kWithdrawn)
      left = std::max(left, evidence.started + kWaitForSuccessor);
  }
  return left;
}

}  // namespace

Fault fault_of(Outcome outcome, OwnPath own_path) {
  if (outcome == Outcome::kNoQuorum && own_path != OwnPath::kSound)
    return own_path == OwnPath::kCongested ? Fault::kOverloaded : Fault::kTimeout;
  if (outcome == Outcome::kNoQuorum || outcome == Outcome::kSeatsDown) return Fault::kNoQuorum;
  return outcome == Outcome::kNotFound ? Fault::kNotFound : Fault::kBadDescriptor;
}

bool is_busy(const std::vector<PointEvidence>& points, const InstanceId& instance) {
  std::optional<Time> said;
  std::optional<Time> missed;
  for (const PointEvidence& point : points) {
    if (point.instance != instance) continue;
    said = std::max(said, point.busy);
    if (point.setback >= Setback::kSilent) missed = std::max(missed, std::optional(point.since));
  }
  return said > missed;
}

bool Evidence::busy() const {
  return points && std::ranges::any_of(*points, [this](const PointEvidence& point) {
           return point.busy && is_busy(*points, point.instance);
         });
}

bool Evidence::all_at_least(Setback setback) const {
  return points && std::ranges::all_of(*points, [&](const PointEvidence& point) {
           return point.setback >= setback;
         });
}

bool Evidence::deserted() const {
  const auto spoke = [](const PointEvidence& point) { return point.setback >= Setback::kSilent; };
  return points && all_at_least(Setback::kUnreachable) && std::ranges::any_of(*points, spoke);
}

bool Evidence::any_said(Setback setback) const {
  return points && std::ranges::count(*points, setback, &PointEvidence::setback) > 0;
}

bool Evidence::registered() const {
  return held || any_said(Setback::kSilent) || any_said(Setback::kSlow);
}

bool Evidence::has_left_all(Time now) const {
  const auto left = left_all_points(*this, now);
  return left && *left <= now;
}

Verdict verdict(const Evidence& evidence, Time now) {
  const auto& lookup = evidence.last_lookup;
  const Time asked = lookup ? lookup->began : evidence.started;
  const auto left = left_all_points(evidence, now);
  const bool asked_since = left && lookup && asked >= *left;
  const auto after = [&](Duration wait, Fault fault, Time evidence_since) {
    return Verdict{fault, evidence.started + (evidence.spent ? 0s : std::min(wait, kLongestVisit)),
                   evidence_since, asked_since ? std::nullopt : left};
  };
  // For an error that a full network would explain. An earlier `overloaded` would say that nothing
  // was sent.
  const auto unanswered = [&](Duration wait, Fault fault, Time evidence_since) {
    const bool blames_host = fault == Fault::kTimeout || fault == Fault::kRendezvousFailed;
    if (!evidence.overloaded && evidence.own_path != OwnPath::kCongested &&
        !(evidence.held_up && blames_host))
      return after(wait, fault, evidence_since);
    Verdict refused = after(wait, Fault::kOverloaded, now);
    const Duration least = evidence.request_sent || evidence.resumes ? kLongestVisit : kErrorAfter;
    refused.due = std::max(refused.due, evidence.started + least);
    return refused;
  };

  const Duration limit = std::max(kErrorAfter, kPatiencesBeforeError * evidence.patience);
  const Fault no_quorum = fault_of(Outcome::kNoQuorum, evidence.own_path);

  if (evidence.too_old) return after(0s, Fault::kUpgrade, asked);
  if (evidence.retired) return after(0s, Fault::kRetired, now);
  if (evidence.refusal && evidence.deserted()) return after(0s, *evidence.refusal, asked);
  // One that has only lost its guard is back at its points by then.
  if (evidence.replaced && evidence.deserted() && !evidence.registered())
    return after(kWaitForSuccessor, Fault::kRefused, asked);
  if (!evidence.points && lookup && lookup->outcome != Outcome::kNoQuorum) {
    const auto& why = evidence.unreadable;
    return after(0s, why ? fault_of(*why) : fault_of(lookup->outcome, evidence.own_path), asked);
  }

  // These tell of a state that lasts, and a later visit would only add to it.
  if (evidence.queued && evidence.resumes) return after(kLongestVisit, Fault::kOverloaded, now);
  if (evidence.queued)
    return after(*evidence.queued - evidence.started + kLongestWaitForTurn, Fault::kOverloaded,
                 now);
  // A host cannot tell a full network from its own lack of room, and says busy for both.
  if (evidence.busy() && evidence.overloaded) return unanswered(0s, Fault::kOverloaded, now);
  if (evidence.busy()) {
    if (evidence.resumes) return unanswered(kLongestVisit, Fault::kBusy, now);
    const Duration woke = evidence.host_woke.value_or(evidence.started) - evidence.started;
    return unanswered(std::max(kLongestWaitForTurn, woke + kBacklogLasts), Fault::kBusy, now);
  }
  // A live host may be refused its circuits too, so then no lease's end counts. A visit that a
  // point holds has cost nearly all that it will, and goes on.
  if (evidence.overloaded)
    return unanswered(evidence.held ? kLongestVisit : kErrorAfter, Fault::kOverloaded, now);

  if (!evidence.points) {
    const Duration wait = evidence.lookups >= 2 ? limit : kLongestVisit;
    if (evidence.unreadable) return after(wait, fault_of(*evidence.unreadable), asked);
    return unanswered(wait, lookup ? no_quorum : Fault::kTimeout, asked);
  }
  if (lookup && asked_since) {
    const bool quorum = lookup->outcome == Outcome::kFound || lookup->outcome == Outcome::kNotFound;
    const Fault gone = evidence.has_others ? Fault::kRendezvousFailed : Fault::kOffline;
    return quorum ? after(0s, gone, asked) : unanswered(limit, no_quorum, asked);
  }
  if (evidence.deserted()) {
    // A host that has just spoken is likelier to be behind a slow line than dead.
    Duration wait = std::max(evidence.host_heard, evidence.started) - evidence.started + limit;
    if (evidence.may_have_paused()) wait = std::max(wait, kWaitForSilentHost);
    if (evidence.any_said(Setback::kSlow)) wait = std::max(wait, kWaitForSlowHost);
    // The answer will soon be `offline`, which says more.
    if (evidence.all_at_least(Setback::kLapsing)) wait = std::max(wait, kWaitForShortLease);
    return unanswered(wait, Fault::kTimeout, std::max(asked, evidence.last_poll));
  }
  // A service that answers is not looked up again, so the last attempt is the newest evidence.
  if (evidence.rendezvous_failed)
    return unanswered(kLongestVisit, Fault::kRendezvousFailed,
                      std::max(asked, evidence.last_attempt));
  return unanswered(kLongestVisit, Fault::kTimeout, asked);
}

}  // namespace lh
