// A known issue: the promise is expected to fail.
#include <gtest/gtest-spi.h>

#include "membership_fixture.h"

namespace lh::members {
namespace {

TEST_F(MembershipTest, ARevocationCanWaitForAKilledReplacementThatNeverKnocked) {
  Membership& own = start(kShared);
  const Membership& lender = start(kShared, 7);
  Membership& successor = add(kShared, 7);
  successor.note_replaced(lender.self().id.start);
  while (descriptor.instances.size() < 3) ASSERT_TRUE(step(successor));
  own.merge(descriptor);
  knock(own, successor.self().id);
  knock(own, lender.self().id);
  silent = {&lender, &successor};
  start(kShared, 7);
  watch(own, lender);
  watch(own, successor);
  revoke(own, {{1}}, now);
  settle();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(own.unconfirmed().empty()), "unconfirmed");
}

}  // namespace
}  // namespace lh::members
