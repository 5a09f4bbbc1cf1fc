// Where revocations across several hosts fall short.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "acl/stored_decisions.h"
#include "records.h"

namespace lh {
namespace {

constexpr WallTime kNow{1'800'000'000s};
constexpr DhPublic kAlice{{1}};

// Two hosts that have met, and both admit one client.
struct RevocationLimits : testing::Test {
  RevocationLimits() {
    for (Membership* host : {&own, &other}) host->set_points({{}});
    hear_from_other();
    EXPECT_TRUE(admits());
  }

  void hear_from_other() { own.take(other.knock_for(own.self())); }
  bool admits() const { return own.readers() == config.clients; }

  const ServiceConfig config{.clients = ClientKeys{kAlice}};
  Membership own{{1, 1}, config, record_for(config)};
  Membership other{{2, 1}, config, record_for(config)};
};

// A known issue: the promise is expected to fail. A thief's knock is the same as the owner's.
TEST_F(RevocationLimits, ASeizedHostCanRevokeAnyClient) {
  Membership thief(other.self().id, config, record_for(config));
  revoke(thief, kAlice, kNow);
  own.take(thief.knock_for(own.self()));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(admits()), "admits");
}

// A known issue: the promise is expected to fail.
TEST_F(RevocationLimits, AHostThatIsNeverHeardOfIsNotWaitedFor) {
  Membership stranger{{3, 1}, config, record_for(config)};
  revoke(stranger, kAlice, kNow);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(stranger.unconfirmed().empty() && admits()), "admits");
}

// A known issue: the promise is expected to fail.
TEST_F(RevocationLimits, ARevokeThatWasNotHeardOfUndoesALaterAllow) {
  revoke(other, kAlice, kNow - 5min);
  record_of(own).allow(kAlice);
  hear_from_other();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(admits()), "admits");
}

// The other host's clock has stood still for ten minutes. It sends the very bytes of the last test.
TEST_F(RevocationLimits, ARevokeThatSeemsEarlierUndoesAnAllowThatCameBeforeIt) {
  record_of(own).allow(kAlice);
  revoke(other, kAlice, kNow + 5min - 10min);
  hear_from_other();
  EXPECT_FALSE(admits());
}

TEST_F(RevocationLimits, ARestartBringsBackAForgottenHostOnlyIfThatIsHeard) {
  const auto next_run_knows_it = [this] {
    const auto record = record_for(config);
    record->restore(parse_decisions(stored_form(record_of(own).decisions())).value(), {});
    Membership next({own.self().id.host, 2}, config, record);
    next.merge(own.contents());
    return !record->hosts().empty();
  };
  own.note_silent(other.self().id, other.self().version, kNow);
  own.forget_silent_hosts();
  ASSERT_TRUE(own.record().hosts().empty());

  own.drop_expired(kNow + 9min);
  EXPECT_FALSE(next_run_knows_it());
  own.drop_expired(kNow + 10min);
  EXPECT_FALSE(next_run_knows_it());
  hear_from_other();
  EXPECT_TRUE(next_run_knows_it());
}

}  // namespace
}  // namespace lh
