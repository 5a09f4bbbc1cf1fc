#include "acl/client_record.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "directory/any_key.h"
#include "wire/codec.h"

namespace lh {
namespace {

constexpr WallTime kNow{1'800'000'000s};
constexpr DhPublic kAlice{{1}};
constexpr DhPublic kBob{{2}};

ClientRecord naming(const ClientKeys& named) {
  ClientRecord record;
  record.set_mode(ClientKeys());
  record.set_generation({}, kNow);
  record.follow({}, named, kNow);
  return record;
}

ClientRecord restarted(ByteSpan stored) {
  ClientRecord record;
  record.set_mode(ClientKeys());
  record.restore(parse_decisions(stored).value(), {});
  return record;
}

TEST(ClientRecord, LaterKeysDropAThiefsRevocationsAndKeepItsOwn) {
  ClientRecord own = naming({kAlice, kBob});
  own.revoke("bob", kBob, kNow);
  own.merge({Revocations().next_word(kAlice, true, UINT32_MAX)});
  own.allow("alice", kAlice, kNow);
  EXPECT_EQ(own.admitted(), ClientKeys());

  own = restarted(stored_form(own.decisions()));
  own.set_generation({.number = 1}, kNow);
  EXPECT_EQ(own.admitted(), ClientKeys());
  EXPECT_TRUE(own.revocations().has(kBob));
  own.allow("alice", kAlice, kNow);
  EXPECT_EQ(own.admitted(), ClientKeys{kAlice});
}

TEST(ClientRecord, LaterKeysKeepASiblingsRevocationUntilAnOlderFileIsRestored) {
  ClientRecord own = naming({kBob});
  own.merge({Revocations().next_word(kAlice, true, 1000)});
  own.set_generation({.number = 1}, kNow);
  const Revocations::List words = own.revocations().all();
  ClientRecord from_backup = naming({kAlice, kBob});
  from_backup.merge({Revocations().next_word(kAlice, false, 500)});
  from_backup.merge(words);
  EXPECT_EQ(from_backup.admitted(), ClientKeys{kBob});

  for (const bool is_restored : {false, true}) {
    ClientRecord next;
    next.restore(own.decisions(), {});
    next.drop_doubted_except(is_restored ? Revocations::List() : words);
    next.merge(words, ClientRecord::Source::kEarlierRun);
    EXPECT_NE(next.revocations().has(kAlice), is_restored);
  }
}

TEST(ClientRecord, NoOtherHostLetsARevokedClientOfTheSettingBackIn) {
  ClientRecord own = naming({});
  own.follow({kAlice}, {}, kNow);
  ClientRecord other = naming({kAlice});
  other.revoke("alice", kAlice, kNow);
  own.merge(other.revocations().all());
  other.allow("alice", kAlice, kNow);
  own.merge(other.revocations().all());
  EXPECT_EQ(own.admitted(), ClientKeys());
}

TEST(ClientRecord, AnAllowLiftsOnlyARevocationThatCameBeforeIt) {
  using enum ClientRecord::Source;
  for (const auto& [source, later_by, lifted] :
       {std::tuple(kAnyHost, -14s, true), std::tuple(kAnyHost, -2s, false),
        std::tuple(kFirstLook, 0s, true), std::tuple(kFirstLook, 2s, false),
        std::tuple(kEarlierRun, 60s, true)}) {
    ClientRecord other = naming({kAlice});
    other.revoke("alice", kAlice, kNow + later_by);
    ClientRecord own = naming({kAlice});
    own.allow("alice", kAlice, kNow);
    own.merge(other.revocations().all(), source);
    EXPECT_EQ(own.admitted() == ClientKeys{kAlice}, lifted) << later_by.count();
  }
}

TEST(ClientRecord, AHostThatHasJustStartedRevokesLaterThanAnotherAllowed) {
  for (const auto error : {0s, -3600s, 3600s}) {
    ClientRecord started = naming({kAlice});
    started.revoke("alice", kAlice, time_of_word(kNow - 10s, kNow + error));
    ClientRecord other = naming({kAlice});
    other.allow("alice", kAlice, time_of_word(kNow, kNow + error));
    other.merge(started.revocations().all());
    EXPECT_EQ(other.admitted(), ClientKeys()) << error.count();
  }
  EXPECT_EQ(time_of_word(kNow - 9s, kNow), kNow);
}

TEST(ClientRecord, ARevocationFromASlowClockOutranksAnEarlierAllowOnceTheTimeIsKnown) {
  ClientRecord other = naming({kAlice});
  other.allow("alice", kAlice, kNow - 30s);
  ClientRecord slow = naming({kAlice});
  slow.follow({}, {}, kNow - 3min);
  other.merge(slow.revocations().all());
  slow.merge(other.revocations().all());
  ASSERT_EQ(other.admitted(), ClientKeys{kAlice});
  slow.correct_start(kNow);
  other.merge(slow.revocations().all());
  EXPECT_EQ(other.admitted(), ClientKeys());
}

// A known issue: the promise is expected to fail.
TEST(ClientRecord, AKeyThatIsNewInTheSettingAtAStartCanStayRevoked) {
  ClientRecord record = naming({});
  record.follow({kAlice}, {}, kNow);
  record.doubt_new_grants();
  record.merge({Revocations().next_word(kAlice, true, 1000)});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(record.admitted(), ClientKeys{kAlice}), "admitted");
}

TEST(ClientRecord, TheSettingThatRelease040StoredStillCounts) {
  ClientRecord record = restarted(wire::encode(ClientKeys{kAlice, kBob}));
  record.follow({kAlice}, {}, kNow);
  EXPECT_TRUE(record.revocations().has(kBob));
  EXPECT_EQ(record.admitted(), ClientKeys{kAlice});

  record = restarted(wire::encode(*any_key()));
  record.follow({}, {}, kNow);
  EXPECT_TRUE(record.revocations().all().empty());
}

// A known issue: the promise is expected to fail.
TEST(ClientRecord, ABackupWithAnUnappliedDeletionCanUndoALaterAllow) {
  ClientRecord first = naming({kAlice, kBob});
  const StoredHosts backup{.named = first.decisions().named};
  first.follow({}, {kAlice}, kNow);
  first.allow("bob", kBob, kNow + 1h);
  first.settle_grants();

  ClientRecord restored;
  restored.restore(backup);
  restored.follow({}, {kAlice}, kNow + 2h);
  first.merge(restored.revocations().all());
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(first.revocations().has(kBob)), "kBob");
}

TEST(ClientRecord, AnyDamageToItsFileIsNoticed) {
  const Bytes whole = stored_form(naming({kAlice}).decisions());
  for (std::size_t at = 0; at < whole.size(); ++at) {
    Bytes damaged = whole;
    damaged[at] ^= 1;
    EXPECT_FALSE(parse_decisions(damaged)) << at;
    EXPECT_FALSE(parse_decisions(ByteSpan(whole).first(at))) << at;
  }
}

}  // namespace
}  // namespace lh
