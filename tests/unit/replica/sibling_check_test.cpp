#include "replica/sibling_check.h"

#include <gtest/gtest.h>

namespace lh {
namespace {

CheckVerdict of(CheckEvidence evidence) {
  evidence.points = 3;
  evidence.patience = 2s;
  return verdict(evidence);
}
CheckVerdict silent_after(Duration due) { return {false, due}; }
CheckVerdict busy_after(Duration due) { return {true, due}; }

TEST(SiblingCheck, BusyCountsOnlyFromMostPoints) {
  EXPECT_EQ(of({.busy = 1, .queued = 1, .urgent = true}), silent_after(2s));
  EXPECT_EQ(of({.busy = 2, .queued = 2, .urgent = true}), busy_after(0s));
}

TEST(SiblingCheck, AHostWhoseQueuesHoldItsKnocksIsAlive) {
  EXPECT_EQ(of({.queued = 2, .urgent = true}), busy_after(2s));
  EXPECT_EQ(of({.busy = 1, .queued = 2, .by_word = true}), busy_after(10s));
}

TEST(SiblingCheck, AHostWithOnePointLeftHasItsTimeToAnswer) {
  EXPECT_EQ(of({.gone = 2, .by_word = true, .urgent = true}), silent_after(2s));
  EXPECT_EQ(of({.gone = 3, .by_word = true, .urgent = true}), silent_after(0s));
}

TEST(SiblingCheck, WhileNobodyWaitsAHostHasTimeToChangeItsGuard) {
  EXPECT_EQ(of({.gone = 3, .by_word = true}), silent_after(10s));
}

TEST(SiblingCheck, ItsOwnOutageOrQueueIsNotTakenForSilence) {
  EXPECT_EQ(of({}), silent_after(20s));
  EXPECT_EQ(of({.by_word = true, .strained = true}), silent_after(20s));
  EXPECT_EQ(of({.urgent = true, .strained = true}), silent_after(20s));
}

}  // namespace
}  // namespace lh
