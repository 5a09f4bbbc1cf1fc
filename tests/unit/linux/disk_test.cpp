#include "base/disk.h"

#include <gtest/gtest.h>

#include <future>

#include "support/run_loop.h"
#include "support/temp_folder.h"
#include "system/system_loop.h"

namespace lh {
namespace {

class SavedFileTest : public testing::Test {
 protected:
  // Holds up the disk's thread until `release` is set or destroyed.
  void stall() {
    loop.on_disk_thread([stalled = release.get_future().share()] { stalled.wait(); }, [] {});
  }
  std::string content() const { return std::string(text_of(read_file(path).value_or(Bytes()))); }
  static Bytes bytes(std::string_view text) { return copy_of(bytes_of(text)); }

  const TempFolder folder;
  const Path path = folder / "file";
  SystemLoop loop;
  std::promise<void> release;
};

TEST_F(SavedFileTest, ConfirmsOnlyWhatIsOnTheDiskAndBeforeLaterWork) {
  SavedFile file(loop, path);
  std::vector<std::string> seen;
  stall();
  for (const char* text : {"old", "new"}) {
    file.save(bytes(text),
              [&](const auto& failure) { seen.push_back(failure.value_or(content())); });
  }
  std::string later;
  loop.on_disk_thread([&] { later = content(); }, [&] { seen.push_back(later); });
  run_for(loop, 20ms);
  EXPECT_TRUE(seen.empty());
  release.set_value();
  ASSERT_TRUE(run_until(loop, [&] { return seen.size() == 3; }));
  EXPECT_EQ(seen, std::vector<std::string>(3, "new"));
}

TEST_F(SavedFileTest, WritesWhatIsLeftWhenItIsDestroyed) {
  stall();
  SavedFile(loop, path).save(bytes("last"));
  EXPECT_EQ(content(), "last");
}

TEST_F(SavedFileTest, EverySaveThatAFailedWriteStoodForFails) {
  SavedFile file(loop, folder / "missing" / "file");
  int failures = 0;
  stall();
  for (int i = 0; i < 2; ++i) {
    file.save({}, [&](const auto& failure) { failures += failure ? 1 : 0; });
  }
  release.set_value();
  EXPECT_TRUE(run_until(loop, [&] { return failures == 2; }));
  EXPECT_TRUE(file.failure());
  make_private_folder(folder / "missing");
  EXPECT_TRUE(file.save_now({}));
  EXPECT_FALSE(file.failure());
}

TEST_F(SavedFileTest, AFailedWriteIsRepeatedUntilItWorks) {
  SavedFile file(loop, folder / "missing" / "file");
  file.save(bytes("kept"));
  ASSERT_TRUE(run_until(loop, [&] { return file.failure().has_value(); }));
  EXPECT_FALSE(file.settled());
  make_private_folder(folder / "missing");
  ASSERT_TRUE(run_until(loop, [&] { return file.settled(); }));
  EXPECT_EQ(read_file(file.path()), bytes("kept"));
}

}  // namespace
}  // namespace lh
