#include <gtest/gtest.h>
#include <sys/resource.h>

#include "crypto/cipher.h"
#include "system/system_loop.h"

namespace lh {
namespace {

[[noreturn]] void seal_in_bulk_with_no_file_left() {
  const SystemLoop loop;
  const rlimit none{};
  setrlimit(RLIMIT_NOFILE, &none);
  Cipher cipher(Secret::generate());
  const Bytes plain(Cipher::kBulkAfter);
  Bytes sealed(plain.size() + kTagSize);
  for (int count = 0; count < 2; ++count) cipher.seal(plain, sealed);
  _exit(0);
}

TEST(NoFilesDeathTest, AStreamPassesItsFirstMebibyte) {
#ifdef LH_SANITIZED
  GTEST_SKIP() << "UBSan needs a pipe to check a virtual call";
#endif
  // A new process, in which no other test has started a library.
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(seal_in_bulk_with_no_file_left(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace lh
