#include <fcntl.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <algorithm>

#include "crypto/secret.h"

namespace lh {
namespace {

#ifndef LH_SANITIZED
TEST(WipedHeap, ABufferThatGrowsLeavesNoCopyOfASecret) {
  const Secret secret = Secret::generate();
  // The allocator writes over the start of a free block.
  Bytes message(64);
  append(message, secret.bytes);
  const auto first_place = reinterpret_cast<off_t>(message.data());
  const int memory = open("/proc/self/mem", O_RDONLY | O_CLOEXEC);
  const auto holds_secret = [&] {
    ByteArray<96> seen{};
    EXPECT_EQ(pread(memory, seen.data(), seen.size(), first_place), std::ssize(seen));
    return !std::ranges::search(seen, secret.bytes).empty();
  };
  EXPECT_TRUE(holds_secret());
  message.resize(4096);
  EXPECT_FALSE(holds_secret());
  close(memory);
}
#endif

}  // namespace
}  // namespace lh
