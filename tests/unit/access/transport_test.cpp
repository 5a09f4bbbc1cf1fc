#include "access/transport.h"

#include <gtest/gtest.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>
#include <thread>

#include "support/manual_scheduler.h"

namespace lh {
namespace {

// It notes its process id, and hangs at its second start.
constexpr std::string_view kProgram = R"sh(
  echo $$ >> "$0"
  [ "$(wc -l < "$0")" = 2 ] || printf 'CMETHOD m socks5 127.0.0.1:1\nCMETHODS DONE\n'
  exec cat > /dev/null
)sh";

class TransportTest : public testing::Test {
 protected:
  ~TransportTest() override { remove_file(starts_); }

  std::vector<int> starts() const {
    std::ifstream file(starts_);
    return {std::istream_iterator<int>(file), {}};
  }
  void kill_program() const {
    siginfo_t info{};
    const int pid = starts().back();
    kill(pid, SIGKILL);
    waitid(P_PID, static_cast<id_t>(pid), &info, WEXITED | WNOWAIT);
  }

  Path starts_ = Path(testing::TempDir()) / ("transport-starts-" + std::to_string(getpid()));
  ManualScheduler scheduler_;
  Transport transport_{scheduler_, {{"sh", "-c", std::string(kProgram), starts_}, {}, {"m"}}};
};

TEST_F(TransportTest, OffersNoPortOnceItsProgramHasEnded) {
  ASSERT_NE(transport_.method("m"), nullptr);
  kill_program();
  EXPECT_EQ(transport_.method("m"), nullptr);
}

TEST_F(TransportTest, ALaterStartThatHangsIsGivenUp) {
  kill_program();
  scheduler_.advance(2s);
  while (starts().size() < 2) std::this_thread::sleep_for(10ms);
  ASSERT_TRUE(transport_.trouble());
  for (int second = 0; second < 600 && transport_.trouble(); ++second) {
    scheduler_.advance(1s);
    std::this_thread::sleep_for(20ms);
  }
  EXPECT_EQ(transport_.trouble(), std::nullopt);
}

}  // namespace
}  // namespace lh
