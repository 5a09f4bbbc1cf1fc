#include "acl/client_record.h"

#include <gtest/gtest.h>

#include "acl/stored_decisions.h"
#include "crypto/client_key_text.h"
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
  record.follow({}, named_by_key(named));
  return record;
}

ClientRecord restarted(ByteSpan stored, const Revocations::List& copied = {}) {
  ClientRecord record;
  record.set_mode(ClientKeys());
  record.restore(parse_decisions(stored).value(), copied);
  return record;
}

// All that a host of 0.4.1 says of a client: odd to revoke it, and even to allow it.
Revocations::List common_word(const DhPublic& key, std::uint32_t stamp) {
  wire::Revocation word{.stamp = stamp};
  std::copy_n(hash("revoked client", {key.bytes}).bytes.begin(), 8, word.client.begin());
  return {word};
}

void tell(ClientRecord& hearer, const ClientRecord& other) {
  hearer.merge(other.revocations().all());
}

class ClientRecordTest : public testing::Test {
 protected:
  void revoke(ClientRecord& record, const DhPublic& key, WallTime now = kNow) {
    record.revoke({"name", key}, now, random_);
  }

 private:
  Random random_{1};
};

TEST_F(ClientRecordTest, AnAllowLiftsTheRevocationsThatItsHostHasSeenWhateverTheClocksSay) {
  for (const auto error : {-1000h, 0h, 1000h}) {
    ClientRecord own = naming({kAlice});
    ClientRecord other = naming({kAlice});
    revoke(other, kAlice, kNow + error);
    tell(own, other);
    own.allow(kAlice);
    tell(other, own);
    tell(own, other);
    EXPECT_EQ(own.admitted(), ClientKeys{kAlice}) << error.count();
    EXPECT_EQ(other.admitted(), ClientKeys()) << error.count();
  }
}

TEST_F(ClientRecordTest, NoClockOrCountLetsAnAllowLiftOneThatItsHostHasNotSeen) {
  for (const auto error : {-1000h, 0h, 1000h}) {
    ClientRecord own = naming({kAlice});
    ClientRecord other = naming({kAlice});
    revoke(other, kAlice, kNow + error);
    for (int round = 0; round < 3; ++round) {
      revoke(own, kAlice);
      own.allow(kAlice);
    }
    ASSERT_EQ(own.admitted(), ClientKeys{kAlice});
    tell(own, other);
    EXPECT_EQ(own.admitted(), ClientKeys()) << error.count();
  }
}

TEST_F(ClientRecordTest, NoOtherHostLetsARevokedClientInAtOneThatWasAway) {
  ClientRecord other = naming({kAlice});
  revoke(other, kAlice);
  other.allow(kAlice);
  Revocations::List forged = other.revocations().all();
  for (wire::Revocation& one : forged) ++one.stamp;
  for (const Revocations::List& heard : {other.revocations().all(), forged}) {
    ClientRecord away = naming({kAlice});
    away.merge(heard);
    EXPECT_EQ(away.admitted(), ClientKeys());
  }
}

TEST_F(ClientRecordTest, AKeyThatLeavesTheListsIsMissingUntilItReturnsOrIsRevoked) {
  ClientRecord own = naming({});
  own.follow({kBob}, {{"alice", kAlice}});
  own.follow({}, {});
  own = restarted(stored_form(own.decisions()));
  EXPECT_EQ(own.admitted(), ClientKeys());
  EXPECT_TRUE(own.revocations().all().empty());
  EXPECT_EQ(own.missing(), (NamedClients{{"alice", kAlice}, {format_client_key(kBob), kBob}}));

  own.follow({kBob}, {});
  EXPECT_EQ(own.admitted(), ClientKeys{kBob});
  EXPECT_EQ(own.missing(), (NamedClients{{"alice", kAlice}}));
  ClientRecord other = naming({});
  revoke(other, kAlice);
  tell(own, other);
  EXPECT_TRUE(own.missing().empty());
}

TEST_F(ClientRecordTest, AMissingKeyWhoseNameIsAnothersGoesByItself) {
  ClientRecord own = naming({});
  own.follow({}, {{"alice", kAlice}});
  own.follow({}, {{"alice", kBob}});
  EXPECT_EQ(own.missing(), named_by_key({kAlice}));
}

TEST_F(ClientRecordTest, NoFileLiftsARevocation) {
  ClientRecord own = naming({});
  revoke(own, kAlice);
  own.follow({kAlice}, named_by_key({kAlice}));
  EXPECT_EQ(own.admitted(), ClientKeys());
}

TEST_F(ClientRecordTest, ABackupWithAnUnappliedDeletionUndoesNoLaterAllow) {
  ClientRecord first = naming({kAlice, kBob});
  ClientRecord restored;
  restored.restore(StoredHosts{.named = first.admitted()});
  restored.follow({}, named_by_key({kAlice}));
  tell(first, restored);
  EXPECT_EQ(first.admitted(), (ClientKeys{kAlice, kBob}));
  EXPECT_EQ(restored.missing(), named_by_key({kBob}));
}

TEST_F(ClientRecordTest, AnAllowLiftsWhatOnlyItsHostsEarlierRunsHavePublished) {
  ClientRecord earlier = naming({});
  for (const DhPublic& key : {kAlice, kBob}) revoke(earlier, key);
  ClientRecord own = naming({kAlice, kBob});
  own.allow(kAlice);
  own.merge_earlier(earlier.revocations().all());
  EXPECT_EQ(own.admitted(), ClientKeys{kAlice});
}

TEST_F(ClientRecordTest, AReplacedProcessAdmitsNobodyWhomItsSuccessorHasRefused) {
  ClientRecord own = naming({kAlice, kBob});
  own.narrow({kBob});
  own.narrow({kAlice, kBob});
  EXPECT_EQ(own.admitted(), ClientKeys{kBob});
}

TEST_F(ClientRecordTest, ItHeedsRelease041AndIsHeededByIt) {
  ClientRecord own = naming({kAlice});
  own.merge(common_word(kAlice, 2'000'000'001));
  own.merge(common_word(kAlice, 2'000'000'002));
  EXPECT_EQ(own.admitted(), ClientKeys());
  own.allow(kAlice);
  EXPECT_EQ(own.admitted(), ClientKeys{kAlice});
  revoke(own, kAlice);
  EXPECT_EQ(own.revocations().all().front(), common_word(kAlice, 2'000'000'003).front());
}

TEST_F(ClientRecordTest, LaterKeysKeepEveryRevocationAndEndAThiefsStamps) {
  ClientRecord own = naming({kAlice, kBob});
  revoke(own, kBob);
  own.merge(common_word(kAlice, UINT32_MAX));
  own = restarted(stored_form(own.decisions()));
  own.set_generation({.number = 1}, kNow);
  EXPECT_TRUE(own.is_revoked(kAlice) && own.is_revoked(kBob));
  own.allow(kAlice);
  EXPECT_EQ(own.admitted(), ClientKeys{kAlice});
  own.merge(common_word(kAlice, 1'800'000'001));
  EXPECT_EQ(own.admitted(), ClientKeys());
}

TEST_F(ClientRecordTest, LaterKeysUndoAThiefsLiftAndNoneOfRelease040) {
  ClientRecord own = restarted(wire::encode(ClientKeys()), common_word(kAlice, 1002));
  own.set_generation({}, kNow);
  own.follow({kAlice, kBob}, {});
  own.merge(common_word(kBob, 1002));
  own.set_generation({.number = 1}, kNow);
  own.merge(common_word(kAlice, 1001));
  own.follow({kAlice, kBob}, {});
  EXPECT_EQ(own.admitted(), ClientKeys{kAlice});
}

TEST_F(ClientRecordTest, LaterKeysUndoNoAllowThatFollowedOneOnAHostOf041) {
  ClientRecord own = naming({kAlice});
  revoke(own, kAlice);
  own.merge(common_word(kAlice, own.revocations().all().front().stamp + 1));
  own.allow(kAlice);
  own.set_generation({.number = 1}, kNow);
  own.follow({}, named_by_key({kAlice}));
  EXPECT_EQ(own.admitted(), ClientKeys{kAlice});
  revoke(own, kAlice);
  EXPECT_EQ(own.admitted(), ClientKeys());
}

TEST_F(ClientRecordTest, LaterKeysKeepASiblingsRevocationUntilAnOlderFileIsRestored) {
  ClientRecord sibling = naming({});
  revoke(sibling, kAlice);
  ClientRecord own = naming({});
  revoke(own, kBob);
  tell(own, sibling);
  own.set_generation({.number = 1}, kNow);
  const Revocations::List all = own.revocations().all();

  for (const bool is_restored : {false, true}) {
    ClientRecord next = restarted(stored_form(own.decisions()));
    next.drop_doubted_except(is_restored ? Revocations::List() : all);
    next.merge_earlier(all);
    EXPECT_NE(next.is_revoked(kAlice), is_restored);
    EXPECT_TRUE(next.is_revoked(kBob));
    tell(next, sibling);
    EXPECT_TRUE(next.is_revoked(kAlice));
  }
}

TEST_F(ClientRecordTest, TheSettingThatRelease040StoredStillCounts) {
  ClientRecord record = restarted(wire::encode(ClientKeys{kAlice, kBob}));
  record.follow({kAlice}, {});
  EXPECT_EQ(record.missing(), named_by_key({kBob}));
  EXPECT_EQ(record.admitted(), ClientKeys{kAlice});

  record = restarted(wire::encode(*any_key()));
  record.follow({}, {});
  EXPECT_TRUE(record.missing().empty());
}

// Written by 0.4.1. Its setting has keys 1 and 2, and its list keys 3 and 4. Another host has
// revoked 1 and allowed it again. This one has revoked 3 and allowed it again, and has then begun
// to revoke 5, as "eve". It has met host 7.
constexpr std::string_view kOfRelease041 =
    "ffffff02010201000000000000000000000000000000000000000000000000000000000000000200000000000000"
    "00000000000000000000000000000000000000000000000001020300000000000000000000000000000000000000"
    "00000000000000000000000004000000000000000000000000000000000000000000000000000000000000000101"
    "00000000000000000000000000000000000000000000000000000000000000010300000000000000000000000000"
    "0000000000000000000000000000000000006b49d20003af4ef3a73ba2871f6b49d2022371768a8023c38c6b49d2"
    "02618b36763bf6dbb16b49d201022371768a8023c38c6b49d202618b36763bf6dbb16b49d2010100000000000000"
    "00000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000"
    "00000001000000070001036576650500000000000000000000000000000000000000000000000000000000000000"
    "961ce5107d44652ebcc0eedb9dc79d2a80f3f1972c93a2238c359b047f806b2e";

TEST_F(ClientRecordTest, WhatRelease041StoredOpensWhole) {
  Bytes stored(kOfRelease041.size() / 2);
  ASSERT_TRUE(from_hex(kOfRelease041, stored));
  ClientRecord record = restarted(stored);
  record.follow({kAlice, kBob}, {{"carol", {{3}}}, {"eve", {{5}}}});
  EXPECT_EQ(record.admitted(), (ClientKeys{kBob, {{3}}}));
  EXPECT_EQ(record.missing(), named_by_key({{{4}}}));
  EXPECT_EQ(record.former_key("eve"), DhPublic{{5}});
  EXPECT_EQ(record.hosts(), Hosts{7});
  record.set_generation({.number = 1}, kNow);
  record.drop_doubted_except({});
  EXPECT_TRUE(record.is_revoked({{5}}));
  EXPECT_FALSE(record.is_revoked({{3}}));
}

// The other host had been upgraded first, and made the revocations.
TEST_F(ClientRecordTest, AnAllowOfRelease041OutlastsItsHostsUpgrade) {
  ClientRecord other = naming({kAlice, kBob});
  revoke(other, kAlice);
  revoke(other, kBob);
  Revocations heard = other.revocations();
  heard.merge(common_word(kAlice, heard.all().front().stamp + 1));

  // The lists, `struck`, the grants, the revocations, and empty fields up to the unfinished.
  const std::optional<ClientKeys> none;
  const ClientKeys empty;
  Bytes body;
  for (const Bytes& field :
       {wire::encode(none), wire::encode(none), wire::encode(empty), wire::encode(empty),
        wire::encode(heard.all()), wire::encode(empty),
        wire::encode(std::optional(KeyGeneration{})), wire::encode(std::uint32_t{0}),
        wire::encode(Digest{}), wire::encode(empty), wire::encode(empty), wire::encode(empty)}) {
    append(body, field);
  }
  Bytes stored{0xff, 0xff, 0xff, 2};
  append(stored, body);
  append(stored, hash("client decisions 2", {body}).bytes);

  ClientRecord record = restarted(stored);
  record.follow({kAlice, kBob}, {});
  EXPECT_EQ(record.admitted(), ClientKeys{kAlice});
  revoke(other, kAlice, kNow - 1h);
  tell(record, other);
  EXPECT_EQ(record.admitted(), ClientKeys());
}

TEST_F(ClientRecordTest, AnyDamageToItsFileIsNoticed) {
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
