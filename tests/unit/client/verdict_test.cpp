#include "client/verdict.h"

#include <gtest/gtest.h>

namespace lh {
namespace {

using Outcome = LookupResult::Outcome;
using Points = std::vector<PointEvidence>;

constexpr Time kStart{1h};
constexpr Time kNow = kStart + 12s;

// The point said so then, and would have told of any change.
PointEvidence said(Setback setback, Duration when = 1s) {
  return {setback, kStart + when, Time::max()};
}
PointEvidence said_once(Setback setback, Duration when) {
  return {setback, kStart + when, kStart + when};
}
PointEvidence busy(Duration when) { return {.busy = kStart + when}; }
Evidence::Lookup asked(Duration when, Outcome outcome = Outcome::kFound) {
  return {outcome, kStart + when};
}

struct Row {
  std::string_view name;
  Evidence evidence;
  Fault fault;
  Duration due;
};

TEST(Verdict, Table) {
  const PointEvidence lapsed = said(Setback::kLapsed);
  const PointEvidence withdrawn = said(Setback::kWithdrawn);
  const PointEvidence broken = said(Setback::kBroken);
  const PointEvidence silent = said(Setback::kSilent);
  const PointEvidence declined = said_once(Setback::kDeclined, 9s);
  const PointEvidence unreachable = said_once(Setback::kUnreachable, 9s);
  const Evidence::Lookup quorum = asked(11s);
  const Evidence::Lookup no_quorum = asked(11s, Outcome::kNoQuorum);
  const auto seen = [](Evidence::Lookup lookup, Points points) {
    return Evidence{.lookups = 2, .last_lookup = lookup, .points = std::move(points)};
  };
  const auto with = [](bool Evidence::*flag, Evidence evidence) {
    evidence.*flag = true;
    return evidence;
  };
  const auto congested = [](Evidence evidence) {
    evidence.own_path = OwnPath::kCongested;
    return evidence;
  };
  using enum Fault;
  const std::vector<Row> rows{
      {"nothing known", {}, kTimeout, 30s},
      {"no turn", {.queued = kStart + 2s}, kOverloaded, 9500ms},
      {"no turn, after a long start", {.queued = kStart + 29s}, kOverloaded, 30s},
      {"refused, and then silence", {.own_path = OwnPath::kCongested}, kOverloaded, 30s},
      {"refused, and then no quorum",
       {.own_path = OwnPath::kCongested, .lookups = 2, .last_lookup = no_quorum},
       kOverloaded,
       7900ms},
      {"cut off, and so no quorum",
       {.own_path = OwnPath::kCutOff, .lookups = 2, .last_lookup = no_quorum},
       kTimeout,
       7900ms},
      {"refused, and then no meeting",
       {.own_path = OwnPath::kCongested, .points = Points{{}}, .rendezvous_failed = true},
       kOverloaded,
       30s},
      {"refused, and then the points' word", congested(seen(quorum, {lapsed})), kOffline, 0s},
      {"refused until its attempts are spent",
       {.overloaded = true, .spent = true},
       kOverloaded,
       7900ms},
      {"too old", {.too_old = true, .overloaded = true}, kUpgrade, 0s},
      {"a sealed refusal",
       {.refusal = kKeyRejected, .overloaded = true, .points = Points{declined}},
       kKeyRejected,
       0s},
      {"by one of two", {.refusal = kKeyRejected, .points = Points{declined, {}}}, kTimeout, 30s},
      {"restarted", {.refusal = kRefused, .points = Points{broken, silent}}, kRefused, 0s},

      {"an empty quorum", {.last_lookup = asked(0s, Outcome::kNotFound)}, kNotFound, 0s},
      {"only forgeries", {.last_lookup = asked(0s, Outcome::kBadDescriptor)}, kBadDescriptor, 0s},
      {"no key", {.last_lookup = quorum, .unreadable = Unreadable::kKeyMissing}, kKeyMissing, 0s},
      {"no key, by a hint",
       {.lookups = 2, .last_lookup = no_quorum, .unreadable = Unreadable::kKeyMissing},
       kKeyMissing,
       kErrorAfter},
      {"one missed quorum", {.lookups = 1, .last_lookup = no_quorum}, kNoQuorum, 30s},
      {"two missed quorums", {.lookups = 2, .last_lookup = no_quorum}, kNoQuorum, kErrorAfter},

      {"every lease over", seen(quorum, {lapsed, lapsed}), kOffline, 0s},
      {"and the descriptor too", seen(asked(2s, Outcome::kNotFound), {lapsed}), kOffline, 0s},
      {"no point listed", seen(quorum, {}), kOffline, 0s},
      {"withdrawn", seen(asked(7s), {withdrawn, lapsed}), kOffline, 0s},
      {"a successor may yet come", seen(asked(6s), {withdrawn, lapsed}), kTimeout, 14s},
      {"a quorum older than a lapse", seen(asked(0s), {lapsed}), kTimeout, 14s},
      {"no quorum since", seen(no_quorum, {lapsed}), kNoQuorum, kErrorAfter},
      {"a stale word", seen(quorum, {lapsed, said_once(Setback::kLapsed, 7s)}), kTimeout, 14s},
      {"a fresh word", seen(quorum, {lapsed, said_once(Setback::kLapsed, 9s)}), kOffline, 0s},
      {"one lease runs", seen(quorum, {lapsed, broken}), kTimeout, kErrorAfter},
      {"a short one", seen(quorum, {lapsed, said(Setback::kLapsing)}), kTimeout, 14s},
      {"lately slow", seen(quorum, {silent, said(Setback::kSlow)}), kTimeout, 20s},
      {"lately heard", {.points = Points{silent}, .host_heard = kStart + 9s}, kTimeout, 16900ms},
      {"on a slow line", {.patience = 1s, .points = Points{silent}}, kTimeout, 16s},
      {"on a very slow one", {.patience = 5s, .points = Points{silent}}, kTimeout, 30s},
      {"one hears nothing", seen(quorum, {lapsed, silent}), kTimeout, 14900ms},
      {"a live host declines", seen(quorum, {lapsed, declined}), kTimeout, kErrorAfter},
      {"one is out of reach", seen(quorum, {lapsed, unreachable}), kTimeout, kErrorAfter},
      {"all are out of reach", seen(quorum, {unreachable, unreachable}), kTimeout, 30s},
      {"one was not asked", seen(quorum, {lapsed, {}}), kTimeout, 30s},

      {"busy", seen(quorum, {busy(2s), lapsed, unreachable}), kBusy, 7500ms},
      {"busy in a full network", with(&Evidence::overloaded, seen(quorum, {busy(2s)})), kOverloaded,
       kErrorAfter},
      {"busy, where the network was full", congested(seen(quorum, {busy(2s)})), kOverloaded,
       kErrorAfter},
      {"away, where the network was full", congested(seen(quorum, {broken})), kOverloaded,
       kErrorAfter},
      {"a sibling is missed",
       seen(quorum, {busy(2s), {Setback::kSilent, kStart + 3s, Time::max(), {}, {1}}}), kBusy,
       7500ms},
      {"missed since", seen(quorum, {busy(2s), said(Setback::kSilent, 3s)}), kTimeout, 30s},

      {"refused circuits", {.overloaded = true}, kOverloaded, kErrorAfter},
      {"but held by a point", {.overloaded = true, .held = true}, kOverloaded, 30s},
      {"a lapse in an overload", with(&Evidence::overloaded, seen(quorum, {lapsed})), kOverloaded,
       kErrorAfter},

      {"a resume in an overload", {.resumes = true, .overloaded = true}, kOverloaded, 30s},
      {"a resume with no turn", {.resumes = true, .queued = kStart}, kOverloaded, 30s},
      {"a resume at a busy host", with(&Evidence::resumes, seen(quorum, {busy(2s)})), kBusy, 30s},

      {"held up on the way", with(&Evidence::held_up, seen(quorum, {said(Setback::kSlow)})),
       kOverloaded, 20s},
      {"held up, and then gone", with(&Evidence::held_up, seen(quorum, {lapsed})), kOffline, 0s},
      {"held up, and then no quorum", with(&Evidence::held_up, seen(no_quorum, {lapsed})),
       kNoQuorum, kErrorAfter},

      {"no meeting", with(&Evidence::rendezvous_failed, seen(quorum, Points(1))), kRendezvousFailed,
       30s},
      {"attempts spent", with(&Evidence::spent, seen(quorum, {unreachable})), kTimeout, 0s},
  };
  for (Row row : rows) {
    row.evidence.started = kStart;
    const Verdict got = verdict(row.evidence, kNow);
    EXPECT_EQ(describe(got.fault).name, describe(row.fault).name) << row.name;
    EXPECT_EQ(in_seconds(got.due - kStart), in_seconds(row.due)) << row.name;
  }
}

TEST(Verdict, AsksForAQuorumOnlyWhenThatWouldDecide) {
  Evidence evidence{.started = kStart, .last_lookup = asked(2s)};
  const auto wanted = [&](Points points) {
    evidence.points = std::move(points);
    return verdict(evidence, kNow).quorum_wanted;
  };
  EXPECT_EQ(wanted({said(Setback::kLapsed, 5s), said(Setback::kBroken)}), std::nullopt);
  EXPECT_EQ(wanted({said(Setback::kLapsed, 5s), said(Setback::kLapsed)}), kStart + 5s);
  EXPECT_EQ(wanted({said(Setback::kWithdrawn)}), kStart + kWaitForSuccessor);
  EXPECT_EQ(wanted({said(Setback::kLapsed)}), std::nullopt);
  EXPECT_EQ(verdict(evidence, kNow).evidence_since, kStart + 2s);
}

}  // namespace
}  // namespace lh
