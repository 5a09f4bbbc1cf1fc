#include "base/files.h"

#include <gmock/gmock.h>
#include <sys/resource.h>

#include <csignal>

#include "support/temp_folder.h"

namespace lh {
namespace {

using std::filesystem::perms;

class FilesTest : public testing::Test {
 protected:
  auto file_count() const {
    return std::distance(std::filesystem::directory_iterator(folder_.path()), {});
  }

  TempFolder folder_;
  Path path_ = folder_ / "file";
};

TEST_F(FilesTest, TellsAMissingFileFromAnEmptyOne) {
  EXPECT_FALSE(read_file(path_));
  replace_file(path_, {});
  EXPECT_EQ(read_file(path_), Bytes());
}

TEST_F(FilesTest, ReplacesWholeAndCreatesOnlyOnce) {
  const Bytes large(100'000, 7);
  EXPECT_TRUE(create_file(path_, large));
  EXPECT_FALSE(create_file(path_, Bytes{1}));
  EXPECT_EQ(read_file(path_), large);
  replace_file(path_, Bytes{2});
  EXPECT_EQ(read_file(path_), Bytes{2});
  EXPECT_EQ(status(path_).permissions(), perms::owner_read | perms::owner_write);
  EXPECT_EQ(file_count(), 1);
}

TEST_F(FilesTest, AWriteThatRunsOutOfRoomKeepsTheOldContent) {
  replace_file(path_, Bytes{1});
  rlimit before{};
  getrlimit(RLIMIT_FSIZE, &before);
  const rlimit tight{1000, before.rlim_max};
  const auto handler = std::signal(SIGXFSZ, SIG_IGN);
  setrlimit(RLIMIT_FSIZE, &tight);
  EXPECT_THROW(replace_file(path_, Bytes(2000)), Error);
  setrlimit(RLIMIT_FSIZE, &before);
  EXPECT_NE(std::signal(SIGXFSZ, handler), SIG_ERR);
  EXPECT_EQ(read_file(path_), Bytes{1});
  EXPECT_EQ(file_count(), 1);
}

// A draft may hold a key that is later erased.
TEST_F(FilesTest, TheDraftOfAKilledWriterDoesNotOutliveTheNextWrite) {
  const auto die_while_writing = [&] {
    const rlimit tight{1000, 1000};
    setrlimit(RLIMIT_FSIZE, &tight);
    static_cast<void>(std::signal(SIGXFSZ, _exit));
    replace_file(path_, Bytes(2000));
  };
  EXPECT_EXIT(die_while_writing(), testing::ExitedWithCode(SIGXFSZ), "");
  EXPECT_EQ(file_count(), 1);
  replace_file(path_, Bytes{1});
  EXPECT_EQ(file_count(), 1);
}

TEST_F(FilesTest, ErrorsNameThePath) {
  const auto names_path = testing::ThrowsMessage<Error>(testing::HasSubstr(folder_.path()));
  EXPECT_THAT([&] { read_file(folder_.path()); }, names_path);
  EXPECT_THAT([&] { replace_file(folder_ / "absent/file", {}); }, names_path);
  replace_file(path_, {});
  EXPECT_THAT([&] { make_private_folder(path_); }, names_path);
}

TEST_F(FilesTest, OnlyANewFolderIsMadePrivate) {
  const Path inner = folder_ / "a/b";
  make_private_folder(inner);
  EXPECT_EQ(status(inner).permissions(), perms::owner_all);
  make_private_folder(folder_ / "c/d/");
  EXPECT_EQ(status(folder_ / "c/d").permissions(), perms::owner_all);
  permissions(inner, perms::all);
  make_private_folder(inner);
  EXPECT_EQ(status(inner).permissions(), perms::all);
}

}  // namespace
}  // namespace lh
