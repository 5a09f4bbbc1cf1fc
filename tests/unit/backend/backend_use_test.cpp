#include "backend/backend_use.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "support/manual_scheduler.h"

namespace lh {
namespace {

constexpr std::string_view kGet = "GET / HTTP/1.1\r\n\r\n";
constexpr std::string_view kHalfAnUpload = "PUT / HTTP/1.1\r\nContent-Length: 9\r\n\r\n1";
constexpr std::string_view kUpgrade = "HTTP/1.1 101 Switching Protocols\r\n\r\n";
constexpr std::string_view kPing = "\x89\x80mask";

// One visitor's connection, just after a probe was answered. The test is the splice and the kernel.
struct BackendUseTest : testing::Test {
  struct FarEnd final : Pipe {
    explicit FarEnd(BackendUseTest& owner) : test(owner) {}
    ~FarEnd() override { test.is_open = false; }
    Transfer read(MutableBytes into) override {
      std::ranges::copy(test.to_read, into.begin());
      return {Transfer::kDone, test.to_read.size()};
    }
    Transfer write(ByteSpan bytes) override { return {Transfer::kDone, bytes.size()}; }
    Unread left_unread() override { return test.behind; }
    void when_reset(Task /*task*/) override {}
    void when_writable(Task /*task*/) override {}
    void when_readable(Task /*task*/) override {}
    void finish() override {}
    void shut_down_writing() override {}
    BackendUseTest& test;
  };

  BackendUseTest() { use->note_answer(scheduler.now()); }
  void send(std::string_view text) const { pipe->write(bytes_of(text)); }
  Transfer::Status receive(std::string_view text) {
    to_read = text;
    ByteArray<256> block{};
    return pipe->read(block).status;
  }
  void await_backend() const {
    pipe->when_readable([] {});
  }
  void answer_a_probe() {
    scheduler.advance(1s);
    use->note_answer(scheduler.now());
  }
  // As a probe does that is overdue.
  bool explains_silence(Duration after = 3s, bool could_yield = true) {
    scheduler.advance(after);
    use->free_workers(could_yield);
    use->survey();
    return use->record().occupied.load() == scheduler.now();
  }

  ManualScheduler scheduler;
  std::string_view to_read;
  Unread behind;
  bool is_open = true;
  std::shared_ptr<BackendUse> use =
      std::make_shared<BackendUse>(scheduler, std::make_shared<BackendRecord>());
  std::unique_ptr<Pipe> pipe = BackendUse::follow(use, std::make_unique<FarEnd>(*this), 0);
};

struct WaitingRequest : BackendUseTest, testing::WithParamInterface<std::string> {};

TEST_P(WaitingRequest, IsNeverCutAndExplainsNothingWhileItIsUnread) {
  await_backend();
  send(GetParam());
  behind = {.bytes = GetParam().size(), .seen = true};
  EXPECT_FALSE(explains_silence());
  EXPECT_FALSE(explains_silence(1h));
  EXPECT_TRUE(is_open);
}

INSTANTIATE_TEST_SUITE_P(
    BackendUse, WaitingRequest,
    testing::Values("PUT / HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 9\r\n\r\n",
                    "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n",
                    "GET / HTTP/1.1\r\nA: " + std::string(17000, 'a') + "\r\n\r\n"));

TEST_F(BackendUseTest, APausedUploadExplainsSilenceUntilAProbeIsAnsweredBesideIt) {
  await_backend();
  send(kHalfAnUpload);
  EXPECT_TRUE(explains_silence());
  answer_a_probe();
  EXPECT_FALSE(explains_silence());
  EXPECT_TRUE(is_open);
}

TEST_F(BackendUseTest, SoDoesADownloadThatItsVisitorHasNoRoomFor) {
  send(kGet);
  receive("HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\n1");
  EXPECT_TRUE(explains_silence());
  answer_a_probe();
  EXPECT_FALSE(explains_silence());
  EXPECT_TRUE(is_open);
}

TEST_F(BackendUseTest, AnUploadThatCameAfterAStuckRequestExplainsNothing) {
  const auto second = BackendUse::follow(use, std::make_unique<FarEnd>(*this), 0);
  behind.seen = true;
  await_backend();
  second->when_readable([] {});
  answer_a_probe();
  EXPECT_FALSE(explains_silence(1s));
  second->write(bytes_of(kHalfAnUpload));
  EXPECT_TRUE(explains_silence(250ms));
  second->write(bytes_of("23456789"));
  explains_silence(250ms);
  send(kHalfAnUpload);
  EXPECT_FALSE(explains_silence(250ms));
}

// `use` is of another port of the probed backend's service.
struct Neighbour : BackendUseTest {
  bool explains_probe_of(Time probed) {
    scheduler.advance(3s);
    checked.survey_neighbour(*use, probed);
    return checked.record().occupied.load() == scheduler.now();
  }
  BackendUse checked{scheduler, std::make_shared<BackendRecord>()};
};

TEST_F(Neighbour, ExplainsSilenceOnlyWhileItsAnswerWaitsForItsVisitor) {
  checked.note_answer(scheduler.now());
  const Time probed = scheduler.now() + 1s;
  send(kGet);
  EXPECT_FALSE(explains_probe_of(probed));
  receive("HTTP/1.0 200 OK\r\n\r\n");
  EXPECT_TRUE(explains_probe_of(probed));
  await_backend();
  EXPECT_FALSE(explains_probe_of(probed));
}

TEST_F(Neighbour, ExplainsNothingOnceAProbeWasAnsweredBesideIt) {
  checked.note_answer(scheduler.now() + 1s);
  scheduler.advance(2s);
  receive("hello");
  EXPECT_FALSE(explains_probe_of(scheduler.now()));
}

TEST_F(Neighbour, ExplainsNothingOnceItsBackendHasServedALaterCaller) {
  const Time probed = scheduler.now() + 1s;
  receive("hello");
  EXPECT_TRUE(explains_probe_of(probed));
  const auto first =
      std::exchange(pipe, BackendUse::follow(use, std::make_unique<FarEnd>(*this), std::nullopt));
  receive("hello");
  EXPECT_FALSE(explains_probe_of(probed));
}

// A known issue: the promise is expected to fail. A request that a frozen server has looks the
// same.
TEST_F(Neighbour, APausedUploadThereCanFailACheck) {
  await_backend();
  send(kHalfAnUpload);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(explains_probe_of(scheduler.now())), "explains_probe_of");
}

// A known issue: the promise is expected to fail. A backend with one worker looks just the same.
TEST_F(BackendUseTest, ATransferThatStandsStillCanHideAHang) {
  await_backend();
  send(kHalfAnUpload);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(explains_silence(1h)), "explains_silence");
}

TEST_F(BackendUseTest, AConnectionBetweenRequestsEndsCleanlyAndFailsALateRequest) {
  send(kGet);
  receive("HTTP/1.1 204 No Content\r\n\r\n");
  EXPECT_FALSE(explains_silence());
  EXPECT_FALSE(is_open);
  EXPECT_EQ(receive(""), Transfer::kEnded);
  EXPECT_EQ(pipe->write(bytes_of(kGet)).status, Transfer::kFailed);
  EXPECT_EQ(pipe->reading(), ReadState::kLost);
}

TEST_F(BackendUseTest, AnUploadThatIsAnsweredBeforeItIsReadIsNotBetweenRequests) {
  send("PUT / HTTP/1.1\r\nContent-Length: 1\r\n\r\n1");
  receive("HTTP/1.1 202 Accepted\r\nContent-Length: 0\r\n\r\n");
  behind = {.bytes = 1, .seen = true};
  scheduler.advance(3s);
  use->close_idle();
  EXPECT_TRUE(is_open);
  behind.bytes = 0;
  use->close_idle();
  EXPECT_FALSE(is_open);
}

// The probe is late, and the backend's program reads whatever it is sent.
struct LateProbe : BackendUseTest {
  bool next_survey_explains() {
    scheduler.advance(250ms);
    use->survey();
    return use->record().occupied.load() == scheduler.now();
  }
  void begin() {
    behind.seen = true;
    EXPECT_FALSE(next_survey_explains());
  }
  bool a_request_explains_silence() {
    await_backend();
    send(kGet);
    return next_survey_explains();
  }
};

TEST_F(LateProbe, ReadingANewVisitorsRequestExplainsNothing) {
  begin();
  pipe = BackendUse::follow(use, std::make_unique<FarEnd>(*this), 0);
  EXPECT_FALSE(next_survey_explains());
  EXPECT_FALSE(a_request_explains_silence());
}

TEST_F(LateProbe, NorDoesReadingOneOnAConnectionThatLeftAWorkerFree) {
  answer_a_probe();
  begin();
  EXPECT_FALSE(a_request_explains_silence());
}

TEST_F(LateProbe, OneThatTheLastWorkerMayHaveWaitedForDoesOnce) {
  begin();
  EXPECT_TRUE(a_request_explains_silence());
  EXPECT_FALSE(a_request_explains_silence());
}

TEST_F(LateProbe, OneThatCameBehindAnEarlierProbeMayHoldTheLastWorker) {
  const Time sent = scheduler.now();
  begin();
  pipe = BackendUse::follow(use, std::make_unique<FarEnd>(*this), 0);
  use->note_answer(sent);
  begin();
  EXPECT_TRUE(a_request_explains_silence());
}

TEST_F(LateProbe, SoDoesEachStepThroughARequestThatWasWaiting) {
  answer_a_probe();
  begin();
  behind.bytes = kGet.size();
  EXPECT_FALSE(a_request_explains_silence());
  for (const std::size_t left : {5, 0}) {
    behind.bytes = left;
    EXPECT_TRUE(next_survey_explains());
  }
}

TEST_F(BackendUseTest, AWebSocketIsCutOnlyIfItCarriesNothingAndAnotherHostIsWell) {
  await_backend();
  send(kGet);
  receive(kUpgrade);
  for (int count = 0; count < 5; ++count) {
    send("\x81\x81mask!");
    EXPECT_TRUE(explains_silence(BackendUse::kQuietUpgrade / 2));
  }
  explains_silence(1h, false);
  EXPECT_TRUE(is_open);
  EXPECT_EQ(use->record().kept_quiet.load(), scheduler.now());
  send(kPing);
  EXPECT_FALSE(explains_silence());
  EXPECT_EQ(receive(""), Transfer::kFailed);
}

}  // namespace
}  // namespace lh
