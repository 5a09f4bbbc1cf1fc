// What a host says and leaves behind when its disk does not take a revocation.
#include "acl/acl_store.h"

#include <gtest/gtest.h>

#include "crypto/client_key_text.h"
#include "support/manual_scheduler.h"
#include "support/temp_folder.h"

namespace lh {
namespace {

class HangingDisk : public ManualScheduler {
 public:
  void on_disk_thread(const Task& work, Task done) override {
    waiting_.emplace_back(work, std::move(done));
    if (!hangs) answer();
  }
  void answer() {
    hangs = false;
    for (auto& [work, done] : std::exchange(waiting_, {})) {
      work();
      defer(std::move(done));
    }
  }

  bool hangs = false;

 private:
  std::vector<std::pair<Task, Task>> waiting_;
};

class StoredRevocation : public testing::Test {
 protected:
  StoredRevocation() { start(); }

  void start() {
    store.emplace(scheduler, random, state, "ssh");
    StoredServices found{
        {.config = {.name = "ssh", .clients = ClientKeys{alice}}, .configured = true}};
    read_keys_and_clients(state, 4h, found);
    store_keys(state, found);
    store->configure(found.front(), false);
    scheduler.advance(5s);
  }
  void revoke() {
    store->revoke(format_client_key(alice), [](const auto& /*failure*/) {});
  }

  const TempFolder folder;
  const Path state = folder / "state";
  const DhPublic alice = DhKey::generate().public_key();
  HangingDisk scheduler;
  Random random{1};
  std::optional<AclStore> store;
};

TEST_F(StoredRevocation, ThatHangsIsATroubleWithinHalfAMinute) {
  scheduler.advance(1h);
  scheduler.hangs = true;
  revoke();
  scheduler.advance(1s);
  EXPECT_FALSE(store->disk_trouble());
  scheduler.advance(kDiskHungAfter);
  EXPECT_TRUE(store->disk_trouble());
  scheduler.answer();
  scheduler.advance(0s);
  EXPECT_FALSE(store->disk_trouble());
}

TEST_F(StoredRevocation, LeavesARefusalFileOnlyUntilTheRecordIsStored) {
  const Path record = decisions_file(state, "ssh");
  const Path refusal = refusal_file(state, "ssh", alice);
  // No file can take a folder's place.
  std::filesystem::remove(record);
  std::filesystem::create_directory(record);
  revoke();
  scheduler.advance(1min);
  EXPECT_TRUE(std::filesystem::exists(refusal));
  std::filesystem::remove(record);
  scheduler.advance(5s);
  EXPECT_FALSE(std::filesystem::exists(refusal));
  start();
  EXPECT_EQ(store->record()->admitted(), ClientKeys());
}

TEST_F(StoredRevocation, TakesThePlaceOfTheRefusalFileThatAKilledRunLeft) {
  const Path refusal = refusal_file(state, "ssh", alice);
  ASSERT_TRUE(create_file(refusal, {}));
  start();
  EXPECT_FALSE(std::filesystem::exists(refusal));
  start();
  EXPECT_EQ(store->record()->admitted(), ClientKeys());
}

}  // namespace
}  // namespace lh
