#include "roster/format2.h"

#include <gtest/gtest.h>

#include "roster/format3.h"
#include "wire/codec.h"

namespace lh {
namespace {

TEST(Format2, TheMigratedRosterSaysUpToWhereThatReleaseSigned) {
  const format3::RosterState now{.height = first_height(1) + 7};
  Bytes state = wire::encode(now);
  state.resize(state.size() - wire::encode(now.carried).size() - sizeof(now.migrated));
  Bytes snapshot = state;
  append(snapshot, wire::encode(std::vector<RingRecord>()));
  const auto opened = format2::open_snapshot(snapshot, hash("roster", {state, Bytes()}));
  EXPECT_EQ(opened.value().state.migrated, now.height);
}

}  // namespace
}  // namespace lh
