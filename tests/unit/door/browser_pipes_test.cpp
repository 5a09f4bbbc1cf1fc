#include "door/browser_pipes.h"

#include <gmock/gmock.h>

#include "support/manual_scheduler.h"

namespace lh {
namespace {

using testing::EndsWith;
using testing::HasSubstr;
using testing::StartsWith;

constexpr std::string_view kGet = "GET http://a.lantern/ HTTP/1.1\r\n\r\n";
constexpr std::string_view kPost =
    "POST http://a.lantern/ HTTP/1.1\r\nContent-Length: 3\r\n\r\npay";
constexpr std::string_view kConnect = "CONNECT a.lantern:443 HTTP/1.1\r\n\r\n";
constexpr std::string_view kEstablished = "HTTP/1.1 200 Connection established\r\n\r\n";
constexpr std::string_view kOk = "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok";

// What a browser sees of its connection.
struct Browser {
  std::string unread;
  std::string received;
  std::size_t room = SIZE_MAX;
  bool has_closed = false;
  bool has_end = false;
  bool is_reset = false;
  bool is_open = true;
  Task on_readable;
};

class BrowserEnd final : public Pipe {
 public:
  explicit BrowserEnd(Browser& browser) : browser_(browser) {}
  ~BrowserEnd() override {
    browser_.is_open = false;
    browser_.is_reset = !is_finished_ || !browser_.unread.empty();
    browser_.on_readable = nullptr;
  }
  Transfer read(MutableBytes into) override {
    const std::size_t size = std::min(into.size(), browser_.unread.size());
    if (size == 0) return {browser_.has_closed ? Transfer::kEnded : Transfer::kWouldBlock};
    std::copy_n(browser_.unread.begin(), size, into.begin());
    browser_.unread.erase(0, size);
    return {Transfer::kDone, size};
  }
  Transfer write(ByteSpan bytes) override {
    if (browser_.has_end) return {Transfer::kFailed};
    const std::size_t size = std::min(bytes.size(), browser_.room);
    browser_.room -= size;
    browser_.received += text_of(bytes.first(size));
    return {size == 0 ? Transfer::kWouldBlock : Transfer::kDone, size};
  }
  void when_readable(Task task) override { browser_.on_readable = std::move(task); }
  void when_writable(Task /*task*/) override {}
  void when_reset(Task /*task*/) override {}
  void shut_down_writing() override { browser_.has_end = true; }
  void finish() override { is_finished_ = true; }

 private:
  Browser& browser_;
  bool is_finished_ = false;
};

struct BrowserPipesTest : testing::Test {
  void ask(std::string_view request) {
    browser.unread += request;
    for (ByteArray<7> block{}; pipe->read(block).status == Transfer::kDone;) {
    }
  }
  // Returns what is left.
  std::string_view answer(std::string_view response, std::size_t piece = 5) const {
    for (Transfer put{Transfer::kDone}; !response.empty() && put.status == Transfer::kDone;) {
      put = pipe->write(bytes_of(response.substr(0, piece)));
      response.remove_prefix(put.size);
    }
    return response;
  }
  void send_more() {
    browser.unread += "more";
    std::exchange(browser.on_readable, nullptr)();
  }
  void expect_clean_end() {
    clock.advance(1h);
    EXPECT_TRUE(browser.has_end);
    ASSERT_TRUE(browser.is_open);
    send_more();
    browser.has_closed = true;
    std::exchange(browser.on_readable, nullptr)();
    EXPECT_FALSE(browser.is_open || browser.is_reset);
  }

  ManualScheduler clock;
  Browser browser;
  BrowserPipes pipes{clock};
  std::unique_ptr<Pipe> pipe = pipes.watch(std::make_unique<BrowserEnd>(browser));
};

TEST_F(BrowserPipesTest, ARequestOnAUsedConnectionIsInDoubtWhenTheClientDies) {
  ask(kGet);
  answer(kOk);
  ask("HEAD http://a.lantern/ HTTP/1.1\r\n\r\n");
  answer(kOk.substr(0, kOk.size() - 2));
  browser.received.clear();
  ask(kPost);
  pipe.reset();
  EXPECT_THAT(browser.received, StartsWith("HTTP/1.1 502"));
  EXPECT_THAT(browser.received, HasSubstr("Lanternhouse-Error: in_doubt"));
  expect_clean_end();
}

TEST_F(BrowserPipesTest, ACleanEndWithNoResponseIsAsDoubtful) {
  ask(kPost);
  pipe->shut_down_writing();
  const std::string page = browser.received;
  EXPECT_THAT(page, HasSubstr("in_doubt"));
  pipe.reset();
  EXPECT_EQ(browser.received, page);
  expect_clean_end();
}

TEST_F(BrowserPipesTest, AnUploadThatIsCutIsCalledIncompleteAndNeverReset) {
  ask(kPost.substr(0, kPost.size() - 1));
  answer("HTTP/1.1 100 Continue\r\n\r\n");
  pipe.reset();
  EXPECT_THAT(browser.received, StartsWith("HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 502"));
  EXPECT_THAT(browser.received, HasSubstr("Lanternhouse-Error: incomplete"));
  expect_clean_end();
}

TEST_F(BrowserPipesTest, NoResetOvertakesAnAnswerToAnUpload) {
  ask(kPost.substr(0, kPost.size() - 1));
  answer(kOk);
  pipe.reset();
  EXPECT_EQ(browser.received, kOk);
  expect_clean_end();
}

TEST_F(BrowserPipesTest, APartOfAHeadCountsAsNoResponse) {
  ask(kPost);
  answer(kOk.substr(0, 20));
  pipe.reset();
  EXPECT_THAT(browser.received, StartsWith("HTTP/1.1 502"));
}

TEST_F(BrowserPipesTest, AResponseArrivesWholeThroughAFullSocket) {
  ask(kGet);
  browser.room = 0;
  for (std::string_view rest = kOk; !rest.empty(); rest = answer(rest, 100)) browser.room = 3;
  pipe.reset();
  EXPECT_EQ(browser.received, kOk);
  expect_clean_end();
}

TEST_F(BrowserPipesTest, AResponseThatIsCutIsResetOnceTheBrowserHasStoppedSending) {
  ask(kPost.substr(0, kPost.size() - 1));
  answer(kOk.substr(0, kOk.size() - 1));
  pipe.reset();
  for (int i = 0; i < 10; ++i) {
    clock.advance(kLastBytesPatience / 2);
    ASSERT_TRUE(browser.is_open);
    send_more();
  }
  clock.advance(kLastBytesPatience);
  EXPECT_TRUE(browser.is_reset && !browser.has_end);
  EXPECT_THAT(browser.received, EndsWith("\r\n\r\no"));
}

TEST_F(BrowserPipesTest, ARequestThatNobodyTookIsLeftForTheBrowserToRepeat) {
  ask(kGet);
  answer(kOk);
  browser.unread = kPost;
  pipe.reset();
  EXPECT_EQ(browser.received, kOk);
  expect_clean_end();
}

TEST_F(BrowserPipesTest, ARequestThatFoundNoClientIsToldSo) {
  browser.unread = kPost;
  pipe.reset();
  EXPECT_THAT(browser.received, HasSubstr("Lanternhouse-Error: not_running"));
  expect_clean_end();
}

TEST_F(BrowserPipesTest, ATunnelOfTlsEndsInAFalseRecord) {
  ask(kConnect);
  answer(kEstablished);
  ask("\x16\3\1");
  pipe.reset();
  EXPECT_GT(browser.received.size(), kEstablished.size() + (16 << 10) + 256);
  expect_clean_end();
}

TEST_F(BrowserPipesTest, SoDoesOneWhoseServerEndsWithNoAnswer) {
  ask(kConnect);
  answer(kEstablished);
  ask("\x16\3\1");
  answer(std::string(500, 'a'));
  ask("a form");
  pipe->shut_down_writing();
  EXPECT_GT(browser.received.size(), kEstablished.size() + 500 + (16 << 10) + 256);
}

TEST_F(BrowserPipesTest, AnAnswerUnderTlsMayRunUpToTheEnd) {
  ask(kConnect);
  answer(kEstablished);
  ask("\x16\3\1");
  answer(std::string(500, 'a'));
  pipe->shut_down_writing();
  EXPECT_EQ(browser.received.size(), kEstablished.size() + 500);
}

TEST_F(BrowserPipesTest, AnyOtherTunnelGetsNothingButItsReset) {
  ask(kConnect);
  answer(kEstablished);
  ask("GET /live HTTP/1.1\r\n\r\n");
  pipe.reset();
  EXPECT_EQ(browser.received, kEstablished);
  EXPECT_TRUE(browser.is_reset);
}

}  // namespace
}  // namespace lh
