#pragma once

#include "circuit/own_path.h"
#include "directory/search.h"
#include "proxy/failure.h"

namespace lh {

// How an attempt failed. The later ones say more surely that the host is not behind the point.
enum class Setback : std::uint8_t {
  // The rendezvous circuit failed, or brought a greeting that was not the service's.
  kRendezvous,
  // The circuit to the point failed, or the point broke the protocol.
  kUnreachable,
  // The host has a circuit to the point, and did not answer on it in time.
  kSilent,
  // The same, and it has lately answered late.
  kSlow,
  // The host answered, and would not take this hello.
  kDeclined,
  // The host's circuit has broken, and its lease runs.
  kBroken,
  // The same, with a lease so short that a visit can wait for its end.
  kLapsing,
  // The host has said that it is stopping.
  kWithdrawn,
  // Its lease has ended.
  kLapsed,
};

// What a visit has learned of one introduction point.
struct PointEvidence {
  // The last, unless the point has since shown that it has the host. Never kRendezvous.
  std::optional<Setback> setback;
  // When that was first heard, and when it was last known to hold: Time::max() while any change
  // would be told.
  Time since{};
  Time until{};
  // When the host's word that it lacks room last came this way.
  std::optional<Time> busy;
  InstanceId instance;
};

// Whether that instance has said that it lacks room, and none of its points has missed it since.
bool is_busy(const std::vector<PointEvidence>& points, const InstanceId& instance);

// All that a visit's error may rest on.
struct Evidence {
  Time started{};
  // It is for a session that has lost its circuit. To give up for lack of room and begin again
  // would only lose its places in the queues.
  bool resumes = false;
  // The most that this client has allowed, during the visit, for a point to reply.
  Duration patience{};
  // Since when it has waited for a turn, if it does. It has then sent nothing.
  std::optional<Time> queued;
  // This release cannot use the network.
  bool too_old = false;
  // An instance has refused the key or the session, or has restarted. Another may yet serve.
  std::optional<Fault> refusal;
  // The visit is for one that drains, and its successor no longer lists it.
  bool replaced = false;
  // The visit is for one instance, and a descriptor has listed another, or could not be read.
  bool has_others = false;
  // Relays are refusing this client's circuits.
  bool overloaded = false;
  // The worst that it has been, but for while this visit awaited its turn.
  OwnPath own_path = OwnPath::kSound;

  struct Lookup {
    LookupResult::Outcome outcome = LookupResult::Outcome::kNoQuorum;
    Time began{};
  };
  // Of those that have ended.
  int lookups = 0;
  std::optional<Lookup> last_lookup;
  // When one seat was last asked for anything newer.
  Time last_poll{};
  // Of the newest descriptor: why it cannot be read, whether it ends the address, or else one for
  // each point that it lists.
  std::optional<Unreadable> unreadable;
  bool retired = false;
  std::optional<std::vector<PointEvidence>> points;

  // When the host last gave a sign of life through a point.
  Time host_heard{};
  // When a host that had been silent, and not slow, first spoke again.
  std::optional<Time> host_woke;
  // A point that heard the host has said that a hello was held up on the way to it.
  bool held_up = false;
  // Early data has left, so a backend may have it.
  bool request_sent = false;
  // A point has an introduction, and its outcome is yet to come.
  bool held = false;
  bool rendezvous_failed = false;
  Time last_attempt{};
  // No attempt is under way, and no more may be made.
  bool spent = false;

  // Whether any instance is.
  bool busy() const;
  // Whether there is a descriptor, and each of its points has had that setback or a later one.
  bool all_at_least(Setback setback) const;
  bool any_said(Setback setback) const;
  // Whether no point leads to the host, by the word of one at least.
  bool deserted() const;
  // Whether a point has shown that it has a circuit from the host, even a silent one.
  bool registered() const;
  bool may_have_paused() const { return any_said(Setback::kSilent); }
  // Whether the host counts as having left every point.
  bool has_left_all(Time now) const;
};

struct Verdict {
  // The error that the evidence bears out, and when to give it if nothing more is learned.
  Fault fault = Fault::kTimeout;
  Time due{};
  // No question that it rests on was asked before this.
  Time evidence_since{};
  // Every point has lost the host, and a quorum that is asked from then on would decide.
  std::optional<Time> quorum_wanted;
};

// From the start of a visit.
inline constexpr Duration kLongestVisit = 30s;
// For an error that has evidence, so that it is told within 8 s. A slow line gets longer.
inline constexpr Duration kErrorAfter = 7900ms;
// At the client, or at a busy host. It is earlier than any other `overloaded`, so that a visit
// which is told that by then has sent nothing.
inline constexpr Duration kLongestWaitForTurn = 7500ms;
// A host that stops is often started again, or has a standby. A quorum is asked after this.
inline constexpr Duration kWaitForSuccessor = 7s;
// One whose circuits still stand may only have paused. Its error is told within 15 s.
inline constexpr Duration kWaitForSilentHost = 14900ms;
inline constexpr Duration kWaitForSlowHost = 20s;
inline constexpr Duration kWaitForShortLease = wire::kLongestShortLease + 2s;

// The one place that decides why a visit has failed, and when. See docs/protocol/visit.md.
Verdict verdict(const Evidence& evidence, Time now);

// For a lookup that found nothing.
Fault fault_of(LookupResult::Outcome outcome, OwnPath own_path);

}  // namespace lh
