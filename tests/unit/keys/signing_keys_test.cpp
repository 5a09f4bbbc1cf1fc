#include "keys/signing_keys.h"

#include <gmock/gmock.h>

#include "base/error.h"
#include "keys/identity.h"
#include "keys/key_ledger.h"
#include "support/temp_folder.h"
#include "wire/stored.h"

namespace lh {
namespace {

using testing::HasSubstr;
using testing::Optional;

struct Unproven {
  Secret seed;
  Certificate certificate;
  LH_FIELDS(seed, certificate)
};

struct Signing : testing::Test {
  static constexpr auto kDay = 24h;
  const IdentityKey identity{Secret::generate()};
  // In period 125,000.
  const WallTime now{1'800'000'000s + 1h};
  const SigningKeys keys = SigningKeys::make(identity, 4h, now, 90 * kDay);
};

TEST_F(Signing, CoverTheirPeriodsAndNoOthers) {
  for (const Period period : {Period{124'999}, Period{125'000}, Period{125'540}}) {
    EXPECT_EQ(keys.find(period).value().certificate, delegate(identity, period, 4h).certificate);
  }
  EXPECT_FALSE(keys.find(Period{124'998}));
  EXPECT_FALSE(keys.find(Period{125'541}));
  EXPECT_THROW(SigningKeys::make(identity, 1min, now, 90 * kDay), UsageError);
  EXPECT_THROW(SigningKeys::make(identity, 4h, now, 6min), UsageError);
}

TEST_F(Signing, WarnAMonthAhead) {
  EXPECT_EQ(keys.warning(now + 59 * kDay), std::nullopt);
  EXPECT_THAT(keys.warning(now + 61 * kDay),
              Optional(HasSubstr("run out at 2027-04-15 12:00 UTC")));
  EXPECT_THAT(keys.warning(now + 91 * kDay), Optional(HasSubstr("ran out")));
  EXPECT_THAT(keys.warning(now - kDay), Optional(HasSubstr("clock")));
  const auto brief = SigningKeys::make(identity, 4h, now, 8 * kDay);
  EXPECT_FALSE(brief.warning(now + 3 * kDay));
  EXPECT_TRUE(brief.warning(now + 5 * kDay));
}

TEST_F(Signing, TheFileLacksTheIdentityAndIsNeverOverwritten) {
  const TempFolder folder;
  const Path file = folder.path() / "a.signing";
  keys.save(file);
  EXPECT_THROW(keys.save(file), UsageError);
  EXPECT_EQ(SigningKeys::load(file).value().end(), keys.end());
  Bytes bytes = read_file(file).value();
  EXPECT_EQ(text_of(bytes).find(text_of(identity.seed().bytes)), std::string_view::npos);
  bytes.pop_back();
  replace_file(file, bytes);
  EXPECT_THROW(SigningKeys::load(file), UsageError);
}

TEST_F(Signing, EarlierFormatsOpen) {
  const TempFolder folder;
  Bytes body = wire::encode(keys.service);
  append(body, wire::encode(keys.period_length));
  std::vector<Unproven> delegations;
  delegations.reserve(keys.delegations.size());
  for (const Delegation& it : keys.delegations)
    delegations.push_back({it.signing_seed, it.certificate});
  append(body, wire::encode(delegations));
  replace_file(folder / "a.signing", wire::frame_stored("signing keys 1", body));
  EXPECT_EQ(wire::encode(SigningKeys::load(folder / "a.signing").value()), wire::encode(keys));

  SigningKeys later = keys;
  later.terms = {{3, {7}}, wire::Retirement()};
  append(body, wire::encode(later.terms));
  replace_file(folder / "a.signing", wire::frame_stored("signing keys 2", body));
  EXPECT_EQ(wire::encode(SigningKeys::load(folder / "a.signing").value()), wire::encode(later));
}

TEST_F(Signing, ALedgerIsForOneKey) {
  const TempFolder folder;
  Random random(1);
  KeyLedger ledger = KeyLedger::load(folder / "a.ledger", identity);
  ledger.supersede(sign_retirement(identity, std::nullopt), now, random);
  ledger.save(folder / "a.ledger");
  EXPECT_EQ(KeyLedger::load(folder / "a.ledger", identity).terms, ledger.terms);
  EXPECT_EQ(KeyLedger::load(folder / "a.ledger", IdentityKey(Secret())).terms, KeyTerms());
}

TEST_F(Signing, AGenerationThatTheLastReleaseBeganHasNoProofsAndKeepsItsFormats) {
  const TempFolder folder;
  const Path file = folder / "a.ledger";
  Random random(1);
  KeyLedger ledger = KeyLedger::load(file, identity);
  const auto proves = [&](const std::string& ledger_format, const std::string& keys_format) {
    ledger.save(file);
    const Path out = folder / "a.signing";
    remove_file(out);
    SigningKeys::make(identity, 4h, now, kDay, KeyLedger::load(file, identity).terms).save(out);
    EXPECT_TRUE(wire::stored_in_format(file, "key ledger " + ledger_format));
    EXPECT_TRUE(wire::stored_in_format(out, "signing keys " + keys_format));
    return SigningKeys::load(out).value().delegations.front().proof.has_value();
  };
  EXPECT_FALSE(proves("1", "2"));
  ledger.supersede({}, now, random);
  replace_file(file, wire::frame_stored("key ledger 1", wire::encode(ledger)));
  ledger = KeyLedger::load(file, identity);
  EXPECT_FALSE(proves("1", "2"));
  ledger.supersede({}, now, random);
  EXPECT_TRUE(proves("2", "3"));
}

TEST_F(Signing, NoGenerationBeginsThatLiveKeysWouldOutrank) {
  const TempFolder folder;
  Random random(1);
  KeyLedger ledger = KeyLedger::load(folder / "a.ledger", identity);
  ledger.note(now + 90 * kDay);
  for (unsigned i = 1; i < BlindedGeneration::kMostApart; ++i) ledger.supersede({}, now, random);
  EXPECT_EQ(ledger.last_end(), now + 90 * kDay);
  EXPECT_THROW(ledger.supersede({}, now + 90 * kDay, random), UsageError);
  ledger.supersede(wire::Retirement(), now, random);
  EXPECT_THROW(ledger.supersede(wire::Retirement(), now, random), UsageError);
  ledger.supersede(wire::Retirement(), now + 92 * kDay, random);
  EXPECT_EQ(ledger.terms.generation.number, 32U);
}

TEST_F(Signing, ARetirementFromAnOldLedgerOutranksKeysThatWereSignedSince) {
  const TempFolder folder;
  Random random(1);
  KeyLedger ledger = KeyLedger::load(folder / "a.ledger", identity);
  ledger.note(now + 90 * kDay);
  KeyLedger backup = ledger;
  const auto shown = [&](const KeyLedger& which) {
    return generation_of(
        delegate(identity, Period{7}, kDay, which.terms.generation).certificate.signer);
  };
  backup.supersede(wire::Retirement(), now, random);
  for (int i = 0; i <= 15; ++i) {
    EXPECT_TRUE(shown(backup) > shown(ledger)) << i;
    ledger.supersede({}, now, random);
  }
}

TEST_F(Signing, AHostIsSupersededByLaterKeysAndByOthersOfItsOwnGeneration) {
  const TempFolder folder;
  make_private_folder(folder / "keys");
  SigningKeys::make(identity, 4h, now, kDay, {{2, {7}}}).save(folder / "keys/a.signing");
  const Identity host = Identity::find(folder.path(), {.name = "a"}, 4h).value();
  const auto yields_to = [&](const KeyGeneration& other) {
    const Period period{125'000};
    return host.is_superseded_by(delegate(identity, period, 4h, other).certificate.signer, period,
                                 4h);
  };
  EXPECT_FALSE(yields_to({}));
  EXPECT_FALSE(yields_to({1}));
  EXPECT_FALSE(yields_to({2, {7}}));
  EXPECT_TRUE(yields_to({2, {8}}));
  EXPECT_TRUE(yields_to({3}));
}

}  // namespace
}  // namespace lh
