#include "door/browser_pipes.h"

#include <utility>

#include "http/http_message.h"
#include "proxy/error_page.h"

namespace lh {
namespace {

using Kind = HttpMessage::Kind;
using Stage = HttpMessage::Stage;

constexpr std::size_t kBlock = std::size_t{64} << 10;
constexpr unsigned kSwitchingProtocols = 101;
constexpr std::uint8_t kTlsHandshake = 22;
// Enough to fill any record that was cut, which then fails its check. It begins no valid one.
constexpr std::size_t kFalseRecord = (std::size_t{18} << 10) + 5;
// What an alert, or HTTP/2's acknowledgements, come to. A response is longer.
constexpr std::size_t kLongestAside = 100;

// Each `take` stops at the end of a stage.
void follow(HttpMessage& message, ByteSpan bytes) {
  while (!bytes.empty() && message.stage() <= Stage::kBody)
    bytes = bytes.subspan(message.take(bytes));
}

}  // namespace

class BrowserPipes::Watched final : public Pipe {
 public:
  Watched(BrowserPipes& owner, std::unique_ptr<Pipe> browser)
      : owner_(owner), browser_(std::move(browser)) {}
  ~Watched() override {
    if (std::holds_alternative<Finished>(state_)) return;
    if (const auto* tunnel = std::get_if<Tunnel>(&state_)) {
      if (spoil(*tunnel)) owner_.close(std::move(browser_), true);
      return;
    }
    const bool is_clean = conclude();
    owner_.close(std::move(browser_), is_clean);
  }

  Transfer read(MutableBytes into) override {
    if (std::holds_alternative<Unjoined>(state_)) state_.emplace<Idle>();
    const Transfer got = browser_->read(into);
    if (got.status != Transfer::kDone) return got;
    if (const auto* last = std::get_if<Exchange>(&state_); last && last->is_over())
      state_.emplace<Idle>();
    if (std::holds_alternative<Idle>(state_)) state_.emplace<Exchange>();
    if (auto* exchange = std::get_if<Exchange>(&state_))
      follow(exchange->request, into.first(got.size));
    if (auto* tunnel = std::get_if<Tunnel>(&state_))
      *tunnel = {tunnel->first_byte.value_or(into[0])};
    return got;
  }

  Transfer write(ByteSpan bytes) override {
    auto* exchange = std::get_if<Exchange>(&state_);
    if (exchange != nullptr && !exchange->is_answered) return write_head(*exchange, bytes);
    const Transfer put = browser_->write(bytes);
    if (exchange != nullptr) follow(*exchange->response, bytes.first(put.size));
    if (auto* tunnel = std::get_if<Tunnel>(&state_)) tunnel->answered += put.size;
    return put;
  }

  void shut_down_writing() override {
    if (auto* exchange = std::get_if<Exchange>(&state_); exchange && exchange->is_answered)
      exchange->response->take_end();
    // A server's worker that dies ends cleanly too. But a response may run up to the end.
    const auto* tunnel = std::get_if<Tunnel>(&state_);
    if (tunnel != nullptr ? tunnel->answered <= kLongestAside && spoil(*tunnel) : conclude())
      state_.emplace<Concluded>();
    browser_->shut_down_writing();
  }
  void finish() override {
    state_.emplace<Finished>();
    browser_->finish();
  }

  void when_readable(Task task) override { browser_->when_readable(std::move(task)); }
  void when_writable(Task task) override { browser_->when_writable(std::move(task)); }
  void when_reset(Task task) override { browser_->when_reset(std::move(task)); }
  Delivery delivery() const override { return browser_->delivery(); }
  bool is_sending() const override { return browser_->is_sending(); }

 private:
  // It has never led to a client.
  struct Unjoined {};
  struct Idle {};
  struct Exchange {
    bool is_over() const {
      return request.stage() == Stage::kComplete && is_answered &&
             response->stage() == Stage::kComplete;
    }

    HttpMessage request{Kind::kRequest};
    std::optional<HttpMessage> response;
    // The browser gets a head only whole, since it counts a part of one as no response.
    Bytes head;
    // The size of its last piece, which counts as written only once all of `head` is.
    std::size_t last_piece = 0;
    // The browser has the head of the final response.
    bool is_answered = false;
  };
  struct Tunnel {
    std::optional<std::uint8_t> first_byte;
    // Since the browser last sent anything.
    std::size_t answered = 0;
  };
  // The browser has all that it will get.
  struct Concluded {};
  struct Finished {};

  Transfer write_head(Exchange& exchange, ByteSpan bytes) {
    const std::string_view method = exchange.request.method();
    if (!exchange.response)
      exchange.response.emplace(method == "HEAD" ? Kind::kResponseToHead : Kind::kResponse);
    if (exchange.last_piece == 0) {
      const std::size_t used = exchange.response->take(bytes);
      append(exchange.head, bytes.first(used));
      if (exchange.response->stage() == Stage::kHead) return {Transfer::kDone, used};
      exchange.last_piece = used;
    }
    while (!exchange.head.empty()) {
      const Transfer put = browser_->write(exchange.head);
      if (put.status != Transfer::kDone) return put;
      exchange.head.erase(exchange.head.begin(), exchange.head.begin() + put.size);
    }
    const Transfer done{Transfer::kDone, std::exchange(exchange.last_piece, 0)};
    const unsigned status = exchange.response->status();
    if (status == kSwitchingProtocols) {
      state_ = Tunnel{0};
    } else if (method == "CONNECT" && status / 100 == 2) {
      state_ = Tunnel{};
    } else if (status / 100 == 1) {
      exchange.response.reset();
    } else {
      exchange.is_answered = true;
    }
    return done;
  }

  // Answers a request that has no response. False if the browser is left with a part of one.
  bool conclude() {
    if (std::holds_alternative<Unjoined>(state_)) {
      ByteArray<4> start{};
      const Transfer got = browser_->read(start);
      return got.status != Transfer::kDone ||
             say(not_running_response(text_of(ByteSpan(start).first(got.size))));
    }
    const auto* exchange = std::get_if<Exchange>(&state_);
    if (exchange == nullptr) return true;
    if (exchange->is_answered) return exchange->response->stage() == Stage::kComplete;
    const HttpMessage& request = exchange->request;
    const bool may_be_whole = request.stage() >= Stage::kComplete;
    return exchange->last_piece == 0 &&
           say((may_be_whole ? in_doubt_response : incomplete_response)(request.method()));
  }

  // A browser repeats no request after an error of TLS.
  bool spoil(const Tunnel& tunnel) {
    return tunnel.first_byte == kTlsHandshake && say(std::string(kFalseRecord, '\xff'));
  }

  bool say(std::string_view text) { return browser_->write(bytes_of(text)).size == text.size(); }

  BrowserPipes& owner_;
  std::unique_ptr<Pipe> browser_;
  std::variant<Unjoined, Idle, Exchange, Tunnel, Concluded, Finished> state_;
};

std::unique_ptr<Pipe> BrowserPipes::watch(std::unique_ptr<Pipe> browser) {
  return std::make_unique<Watched>(*this, std::move(browser));
}

// Closing a socket with bytes unread resets it. So a clean end lasts until the browser closes.
void BrowserPipes::close(std::unique_ptr<Pipe> browser, bool is_clean) {
  browser->when_writable([] {});
  browser->when_reset([] {});
  const auto closing = closing_.emplace(closing_.end());
  if (is_clean) {
    browser->finish();
    browser->shut_down_writing();
  } else {
    closing->reset.emplace(scheduler_);
  }
  closing->browser = std::move(browser);
  discard(closing);
}

void BrowserPipes::discard(Place closing) {
  const Task forget = [this, closing] { closing_.erase(closing); };
  ByteArray<kBlock> block{};
  const Transfer got = closing->browser->read(block);
  if (got.status == Transfer::kEnded || got.status == Transfer::kFailed) return forget();
  if (closing->reset) closing->reset->start(kLastBytesPatience, forget);
  closing->browser->when_readable([this, closing] { discard(closing); });
}

}  // namespace lh
