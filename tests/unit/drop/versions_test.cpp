#include "drop/versions.h"

#include <fcntl.h>
#include <gtest/gtest.h>

#include <future>

#include "base/file_descriptor.h"
#include "support/temp_folder.h"

namespace lh::drop {
namespace {

TEST(Versions, TheCheckBeforeALastBlockHoldsUpNoOtherDownloadAndCanBeEnded) {
  const TempFolder folder;
  replace_file(folder / "file", Bytes(2 * Version::kBlock));
  const FileDescriptor file(open((folder / "file").c_str(), O_RDONLY | O_CLOEXEC));
  struct stat facts {};
  ASSERT_EQ(fstat(file.get(), &facts), 0);
  Version version(facts, "0", nullptr);
  const auto read = [&](std::uint64_t at, const Version::Pace& pace) {
    Bytes buffer;
    return version.read(file.get(), at, buffer, pace).has_value();
  };
  ASSERT_TRUE(read(0, [] {}));

  std::future<bool> other;
  int steps = 0;
  const auto hang_up = [&] {
    if (++steps < 2) return;
    other = std::async(std::launch::async, [&] { return read(0, [] {}); });
    EXPECT_EQ(other.wait_for(std::chrono::minutes(1)), std::future_status::ready);
    throw std::runtime_error("gone");
  };
  EXPECT_THROW(read(Version::kBlock, hang_up), std::runtime_error);
  EXPECT_TRUE(other.get());
  EXPECT_TRUE(read(Version::kBlock, [] {}));
}

TEST(Versions, ADownloadThatGivesUpDuringTheCheckGetsFurtherEachTime) {
  constexpr int kBlocks = 6;
  const TempFolder folder;
  replace_file(folder / "file", Bytes(kBlocks * Version::kBlock));
  const FileDescriptor file(open((folder / "file").c_str(), O_RDONLY | O_CLOEXEC));
  struct stat facts {};
  ASSERT_EQ(fstat(file.get(), &facts), 0);
  Version version(facts, "0", nullptr);
  const auto gets = [&](int block) {
    Bytes buffer;
    int steps = 0;
    const auto give_up = [&] {
      if (++steps > 2) throw std::runtime_error("gone");
    };
    try {
      return version.read(file.get(), block * Version::kBlock, buffer, give_up).has_value();
    } catch (const std::runtime_error&) {
      return false;
    }
  };
  for (int block = 0; block < kBlocks - 1; ++block) ASSERT_TRUE(gets(block));
  EXPECT_FALSE(gets(kBlocks - 1));
  EXPECT_FALSE(gets(kBlocks - 1));
  EXPECT_TRUE(gets(kBlocks - 1));
}

}  // namespace
}  // namespace lh::drop
