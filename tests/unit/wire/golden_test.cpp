// golden.txt pins the bytes of every kind of every message. Within a release, write it again with
//   LH_WRITE_GOLDEN=1 build/tests/wire_test
// A line that a release has shipped must stay, or that release can no longer be talked to.
#include "support/every_message.h"
// It must come first.
#include <fmt/core.h>
#include <gtest/gtest.h>

#include "base/files.h"

namespace lh::wire {
namespace {

TEST(Golden, EveryMessageHasItsPinnedBytes) {
  std::string lines;
  for (const auto& [name, type] : every_message()) {
    for (const auto& [bytes, field_names] : type.samples())
      lines += fmt::format("{}{} {}\n", name, field_names, to_hex(bytes));
  }
  if (secure_getenv("LH_WRITE_GOLDEN") != nullptr) replace_file(LH_GOLDEN, bytes_of(lines));
  EXPECT_EQ(text_of(read_file(LH_GOLDEN).value()), lines)
      << "If the change is meant, run this with LH_WRITE_GOLDEN=1, and read the file's diff.";
}

TEST(Golden, EveryMessageKeepsWhatALaterReleaseAdded) {
  for (const auto& [name, type] : every_message()) {
    for (const auto& sample : type.samples())
      EXPECT_EQ(type.recode(sample.bytes), sample.bytes) << name << sample.field_names;
  }
}

TEST(Golden, NoMessageHasASecondEncodingOrDecodesWhenCutShort) {
  for (const auto& [name, type] : every_message()) {
    for (const auto& sample : type.samples()) {
      for (std::size_t at = 0; at < sample.bytes.size(); ++at) {
        ASSERT_FALSE(type.recode(ByteSpan(sample.bytes).first(at))) << name << at;
        for (const std::uint8_t flipped : {0x01, 0x80}) {
          Bytes changed = sample.bytes;
          changed[at] ^= flipped;
          ASSERT_EQ(type.recode(changed).value_or(changed), changed) << name << at;
        }
      }
    }
  }
}

}  // namespace
}  // namespace lh::wire
