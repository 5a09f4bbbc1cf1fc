#include "wire/stored.h"

#include <gmock/gmock.h>

#include "support/temp_folder.h"

namespace lh::wire {
namespace {

struct Notes {
  static constexpr std::string_view kFormat = "notes 1";
  std::vector<std::string> lines;
  LH_FIELDS(lines)
};

class StoredTest : public testing::Test {
 protected:
  void expect_refused(ByteSpan content, const std::string& cause) {
    replace_file(path_, content);
    EXPECT_THAT([&] { restore<Notes>(path_); },
                testing::ThrowsMessage<Error>(testing::HasSubstr(cause)));
  }

  TempFolder folder_;
  Path path_ = folder_ / "notes";
  Notes notes_{{"one", "two"}};
};

TEST_F(StoredTest, RestoresWhatWasSaved) {
  EXPECT_FALSE(restore<Notes>(path_));
  save(path_, notes_);
  EXPECT_EQ(restore<Notes>(path_).value().lines, notes_.lines);
}

TEST_F(StoredTest, NoticesEveryChangedByteAndEveryCut) {
  const Bytes good = frame_stored(Notes::kFormat, encode(notes_));
  for (std::size_t at = 0; at < good.size(); ++at) {
    Bytes changed = good;
    changed[at] ^= 1;
    expect_refused(changed, "damaged");
    expect_refused(ByteSpan(good).first(at), "damaged");
  }
}

TEST_F(StoredTest, RefusesAnotherVersionAndAWellFramedWrongValue) {
  expect_refused(frame_stored("notes 10", encode(notes_)), "newer release");
  expect_refused(frame_stored(Notes::kFormat, Bytes{5}), "damaged");
}

}  // namespace
}  // namespace lh::wire
