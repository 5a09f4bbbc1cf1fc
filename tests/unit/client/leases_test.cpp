#include "client/leases.h"

#include <gtest/gtest.h>

namespace lh {
namespace {

TEST(Leases, EachIsForOneStreamToItsPortUntilItsTimeIsUp) {
  const Time asked(1h);
  Leases leases;
  leases.add({80, asked});
  leases.add({22, asked});
  EXPECT_FALSE(leases.take(443, asked + 1s));
  EXPECT_TRUE(leases.take(80, asked + 1s));
  EXPECT_FALSE(leases.take(80, asked + 1s));
  EXPECT_FALSE(leases.take(22, asked + Leases::kLife));
}

}  // namespace
}  // namespace lh
