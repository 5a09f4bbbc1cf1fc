#include "linux/process.h"

#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

namespace lh {
namespace {

TEST(Process, AReusedIdIsNeverSignalled) {
  const Process earlier{.pid = getpid(), .birth = "another boot 1"};
  EXPECT_FALSE(earlier.alive());
  earlier.signal(SIGKILL);
}

TEST(Process, IsDeadBeforeAnyoneCollectsIt) {
  const Process child = Process::spawn_self({"--gtest_list_tests"}, "/dev/null");
  siginfo_t ending{};
  ASSERT_EQ(waitid(P_PID, child.pid, &ending, WEXITED | WNOWAIT), 0);
  EXPECT_FALSE(child.alive());
  EXPECT_EQ(waitpid(child.pid, nullptr, 0), child.pid);
}

}  // namespace
}  // namespace lh
