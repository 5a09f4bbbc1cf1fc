#include "client/call_verdict.h"

#include <gtest/gtest.h>

namespace lh {
namespace {

using enum CallEvidence::Awaits;
using enum CallEvidence::Event;

std::optional<Fault> fault_of(const CallEvidence& evidence) {
  Random random(1);
  const auto failure = verdict(evidence, random);
  return failure ? std::optional(failure->fault) : std::nullopt;
}

TEST(CallVerdict, WaitingEndsWithin30SecondsAndBlamesNobody) {
  for (const auto awaits : {kVisit, kHost, kDirectories}) {
    for (const bool late : {false, true}) {
      EXPECT_EQ(fault_of({.awaits = awaits, .age = 28s, .host_answers_late = late}), std::nullopt);
      EXPECT_EQ(fault_of({.awaits = awaits, .age = 30020ms, .host_answers_late = late}),
                Fault::kTimeout);
    }
  }
}

TEST(CallVerdict, AWaitInAFullNetworkIsAnOverload) {
  EXPECT_EQ(fault_of({.age = 31s, .own_path = OwnPath::kCongested}), Fault::kOverloaded);
}

TEST(CallVerdict, BusyIsTheWordOfAHostOrItsPoints) {
  EXPECT_EQ(fault_of({.event = kBusy}), Fault::kBusy);
  EXPECT_EQ(fault_of({.visit = Failure{Fault::kBusy}}), Fault::kBusy);
}

TEST(CallVerdict, DirectoriesAreBlamedOnlyForLookupsThatFailed) {
  EXPECT_EQ(fault_of({.awaits = kDirectories, .age = 9s, .failed_lookups = 1}), std::nullopt);
  EXPECT_EQ(fault_of({.awaits = kDirectories, .age = 9s, .failed_lookups = 2}), Fault::kNoQuorum);
  EXPECT_EQ(fault_of({.awaits = kDirectories, .age = 29s, .failed_lookups = 1}), Fault::kNoQuorum);
  EXPECT_EQ(fault_of({.awaits = kDirectories, .age = 29s, .own_path = OwnPath::kCongested}),
            Fault::kOverloaded);
  EXPECT_EQ(fault_of({.awaits = kHost, .age = 9s, .failed_lookups = 2}), std::nullopt);
}

TEST(CallVerdict, NoErrorDisownsARequestThatHasLeft) {
  EXPECT_EQ(fault_of({.event = kAsleep}), Fault::kAsleep);
  EXPECT_EQ(fault_of({.event = kAsleep, .request_sent = true}), Fault::kRendezvousFailed);
  const Failure overloaded{Fault::kOverloaded};
  EXPECT_EQ(fault_of({.event = kResumeFailed, .visit = overloaded}), Fault::kOverloaded);
  EXPECT_EQ(fault_of({.event = kResumeFailed, .visit = overloaded, .request_sent = true}),
            std::nullopt);
  EXPECT_EQ(fault_of({.awaits = kDirectories,
                      .age = 29s,
                      .request_sent = true,
                      .own_path = OwnPath::kCongested}),
            Fault::kTimeout);
}

TEST(CallVerdict, ThePointsSilenceShowsNothingOfAHostThatAnswersLate) {
  const Failure silence{Fault::kTimeout};
  for (const auto event : {kWaited, kResumeFailed}) {
    EXPECT_EQ(fault_of({.event = event, .visit = silence}), Fault::kTimeout);
    EXPECT_EQ(fault_of({.event = event, .visit = silence, .host_answers_late = true}),
              std::nullopt);
  }
}

TEST(CallVerdict, AnUnknownSessionIsNoRefusedPort) {
  EXPECT_EQ(fault_of({.event = kVisitFailed, .visit = Failure{Fault::kRefused}}),
            Fault::kRendezvousFailed);
}

}  // namespace
}  // namespace lh
