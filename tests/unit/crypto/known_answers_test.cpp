#include <gtest/gtest.h>

#include "crypto/address.h"
#include "crypto/blinding.h"
#include "crypto/key_file.h"
#include "crypto/puzzle.h"
#include "support/temp_folder.h"

// The examples in docs/protocol/crypto.md. A change here moves every service, or strands its key.
namespace lh {
namespace {

Secret example_seed() {
  Secret seed;
  seed.bytes.fill(1);
  return seed;
}

TEST(KnownAnswers, AddressAndColour) {
  const ServiceKey key = IdentityKey(example_seed()).public_key();
  EXPECT_EQ(format_address(key),
            "rkeohxlubhyzl7ks3mwtzos5olfgocn7dwkbeg7toseadnapn5oox6yb.lantern");
  EXPECT_EQ(name_of(colour_of(key)), "amber");
}

TEST(KnownAnswers, Certificate) {
  const Certificate certificate =
      delegate(IdentityKey(example_seed()), Period{125'000}, std::chrono::hours(4)).certificate;
  EXPECT_EQ(to_text(certificate.blinded),
            "b5f1bf9a1753c0a2a864b7b2bd4ba9fc1ddba810f600a8955fa0b4996a867291");
  EXPECT_EQ(to_text(certificate.signer),
            "03ff360ae4e087f2b28ef3cbf4367e998c6dfba961908b666c78faa458728220");
  EXPECT_EQ(to_hex(certificate.signature.bytes),
            "d980c170c55d8d8c47024eb77fc3afc947446aab0047338491ddb226c1b9e449"
            "efd69aef4a9eb04ddef4a7517df024f922bc20e9a7e8abf3d69b5f8d7fc5fd03");
}

TEST(KnownAnswers, KeyFile) {
  const TempFolder folder;
  ASSERT_TRUE(create_key(folder / "key", "service", example_seed()));
  EXPECT_EQ(text_of(read_file(folder / "key").value()),
            "lanternhouse-secret-key 1 service " + to_hex(example_seed().bytes) + " 8d6322bb\n");
}

TEST(KnownAnswers, Puzzle) {
  puzzle::Solution solution{8};
  ASSERT_TRUE(from_hex("0000000000002e7800000000000001aa", solution.nonce));
  EXPECT_TRUE(puzzle::verify({}, solution));
}

}  // namespace
}  // namespace lh
