#include "client/client_key.h"

#include <gtest/gtest.h>

#include "base/log.h"
#include "crypto/address.h"
#include "crypto/key_file.h"
#include "support/temp_folder.h"

namespace lh {
namespace {

struct StoredClientKeys : testing::Test {
  StoredClientKeys() {
    log::divert([this](std::string_view line) { logged += line; });
  }
  ~StoredClientKeys() override { log::divert(nullptr); }

  Secret found() const { return load_client_key(state.path(), service).key.value().secret(); }

  TempFolder state;
  ServiceKey service = IdentityKey(Secret::generate()).public_key();
  Path of_release_3 = state / "keys" / (format_address(service) + ".key");
  std::string logged;
};

TEST_F(StoredClientKeys, AFileThatNamesItsAddressServesAndIsRenamed) {
  const Secret secret = load_or_create_key(of_release_3, kClientKeyKind);
  EXPECT_EQ(store_client_key(state.path(), service).secret(), secret);
  hide_key_addresses(state.path());
  EXPECT_FALSE(exists(of_release_3));
  EXPECT_EQ(found(), secret);
  EXPECT_EQ(RememberedKeys(state.path()).find(service).value().secret(), secret);

  // As from a backup.
  ASSERT_TRUE(create_key(of_release_3, kClientKeyKind, secret));
  hide_key_addresses(state.path());
  EXPECT_FALSE(exists(of_release_3));
  EXPECT_EQ(logged, "");
}

TEST_F(StoredClientKeys, RenamingDestroysNoSecondKey) {
  const Secret newer = store_client_key(state.path(), service).secret();
  const Secret older = load_or_create_key(of_release_3, kClientKeyKind);
  hide_key_addresses(state.path());
  EXPECT_NE(logged.find("still name their addresses"), std::string::npos);
  EXPECT_EQ(found(), older);
  remove_file(of_release_3);
  EXPECT_EQ(found(), newer);
}

TEST_F(StoredClientKeys, ForgettingLeavesNeitherName) {
  store_client_key(state.path(), service);
  load_or_create_key(of_release_3, kClientKeyKind);
  EXPECT_TRUE(forget_client_key(state.path(), service));
  EXPECT_FALSE(load_client_key(state.path(), service).key);
}

TEST_F(StoredClientKeys, ALostSaltIsReportedEvenOnceThereIsANewOne) {
  for (int count = 0; count < 3; ++count) {
    remove_file(state / "keys/salt");
    store_client_key(state.path(), service);
  }
  std::ignore = RememberedKeys(state.path());
  EXPECT_NE(logged.find("keys/salt"), std::string::npos);
}

}  // namespace
}  // namespace lh
