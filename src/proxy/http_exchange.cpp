#include "proxy/http_exchange.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "base/backoff.h"
#include "base/polling.h"
#include "proxy/error_page.h"
#include "session/watchdog.h"

namespace lh {
namespace {

using Next = HttpMessage::Next;
using Stage = HttpMessage::Stage;

constexpr std::size_t kMostAtOnce = std::size_t{64} << 10;
constexpr long kMostUnreadBodies = 4096;
constexpr unsigned kSwitchingProtocols = 101;
constexpr unsigned kFirstNonSuccess = 300;
constexpr unsigned kFirstError = 400;

// Such as "100 Continue": the real response is still to come.
bool interim(const HttpMessage& response) {
  return response.status() / 100 == 1 && response.status() != kSwitchingProtocols;
}

void drop_front(Bytes& bytes, std::size_t count) {
  bytes.erase(bytes.begin(), bytes.begin() + count);
}

}  // namespace

HttpExchange::HttpExchange(std::unique_ptr<Pipe> application, HttpMessage request,
                           std::string_view head, ByteSpan rest, Dialect::Reuse reuse,
                           Bytes if_unanswered)
    : application_(std::move(application)),
      reuse_(std::move(reuse)),
      if_unanswered_(std::move(if_unanswered)),
      request_(std::move(request)),
      has_body_(request_.stage() != Stage::kComplete),
      response_kind_(request_.method() == "HEAD" ? HttpMessage::Kind::kResponseToHead
                                                 : HttpMessage::Kind::kResponse),
      response_(response_kind_),
      to_service_(copy_of(bytes_of(head))) {
  if (!request_.asks_to_keep_alive()) reuse_.keep = nullptr;
  take_request(rest);
}

HttpExchange::~HttpExchange() {
  if (application_) leave_application();
}

// A browser that is reset while it is still sending never reads its answer, and starts again. But
// after a success, only a reset can say that the rest of the request was lost.
void HttpExchange::leave_application() {
  if (request_is_cut_ || request_.stage() == Stage::kMalformed) return;
  if (output_ == Output::kKept) return release(reuse_.keep);
  const bool is_refused = is_answered_with(kFirstNonSuccess);
  const bool has_left = request_.stage() == Stage::kComplete && to_service_.empty();
  if (has_body_ && !has_left && !if_unanswered_.empty() && response_.stage() != Stage::kMalformed)
    if_unanswered_ = copy_of(bytes_of(incomplete_response(request_.method())));
  const bool is_told =
      !if_unanswered_.empty() && application_->write(if_unanswered_).size == if_unanswered_.size();
  if (!is_told && !(is_refused && request_.stage() == Stage::kBody)) return;
  application_->finish();
  if (reuse_.dismiss) release(reuse_.dismiss);
}

bool HttpExchange::is_answered_with(unsigned least_status) const {
  return output_ != Output::kOpen && response_.stage() == Stage::kComplete &&
         response_.status() >= least_status;
}

// An application that has sent its next request too soon sends it again when it sees the close.
void HttpExchange::take_request(ByteSpan bytes) {
  const std::size_t used = request_.take(bytes);
  append(to_service_, bytes.first(used));
  if (used == bytes.size()) return;
  reuse_.keep = nullptr;
  has_dropped_ = true;
}

Transfer HttpExchange::read(MutableBytes into) {
  if (request_.stage() == Stage::kMalformed || response_.stage() == Stage::kMalformed) {
    return {Transfer::kFailed};
  }
  // RFC 9112, 9.5. A browser shows the error only once it has sent all, so the rest is dropped
  // here.
  if (request_.stage() == Stage::kBody && is_answered_with(kFirstError)) return {Transfer::kFailed};
  if (to_service_.size() > request_.unjudged()) return pass_on(into);
  if (output_ == Output::kKept) return {Transfer::kEnded};
  const Transfer got = application_->read(into);
  if (websocket_) return got;
  request_is_cut_ = got.status == Transfer::kEnded && request_.stage() != Stage::kComplete;
  if (request_is_cut_) return {Transfer::kFailed};
  if (got.status == Transfer::kEnded && !std::exchange(has_hung_up_, true)) dismiss_if_over();
  if (got.status != Transfer::kDone) return got;
  take_request(into.first(got.size));
  if (request_.stage() == Stage::kMalformed) return {Transfer::kFailed};
  return pass_on(into);
}

Transfer HttpExchange::pass_on(MutableBytes into) {
  const std::size_t size = std::min(into.size(), to_service_.size() - request_.unjudged());
  std::copy_n(to_service_.begin(), size, into.begin());
  drop_front(to_service_, size);
  return {size == 0 ? Transfer::kWouldBlock : Transfer::kDone, size};
}

Transfer HttpExchange::write(ByteSpan bytes) {
  if (taken_ == 0) {
    taken_ = std::min(bytes.size(), kMostAtOnce);
    translate(bytes.first(taken_));
  }
  // Frames that came before the service had agreed would be missing.
  const bool has_gap = websocket_ && has_dropped_;
  if (response_.stage() == Stage::kMalformed && !has_answered_) {
    if_unanswered_ = copy_of(bytes_of(bad_gateway_response(request_.method())));
  }
  if (response_.stage() == Stage::kMalformed || has_gap) return {Transfer::kFailed};
  while (const std::size_t judged = to_application_.size() - response_.unjudged()) {
    const Transfer put = application_->write(ByteSpan(to_application_).first(judged));
    if (put.status != Transfer::kDone) return put;
    drop_front(to_application_, put.size);
    has_answered_ = response_.stage() != Stage::kHead;
    if (has_answered_) if_unanswered_.clear();
  }
  if (response_.stage() == Stage::kComplete && !websocket_ && output_ == Output::kOpen)
    end_response();
  const std::size_t size = std::min(taken_, bytes.size());
  taken_ -= size;
  return {Transfer::kDone, size};
}

void HttpExchange::translate(ByteSpan rest) {
  while (!rest.empty() && response_.stage() <= Stage::kBody) {
    const bool in_head = response_.stage() == Stage::kHead;
    const std::size_t used = response_.take(rest);
    if (!in_head) {
      append(to_application_, rest.first(used));
    } else if (response_.stage() != Stage::kHead) {
      if (browser) browser->adapt_response(response_);
      const unsigned status = browser ? browser->status_of(response_) : response_.status();
      const Next next = after_response();
      websocket_ = next == Next::kWebSocket;
      if (next != Next::kKeepAlive) reuse_.keep = nullptr;
      append(to_application_, bytes_of(fmt::format("HTTP/1.1 {} {}\r\n{}", status, response_.text(),
                                                   response_.forwarded_headers(next))));
    }
    rest = rest.subspan(used);
    if (response_.stage() == Stage::kComplete && interim(response_)) {
      response_ = HttpMessage(response_kind_);
    }
  }
  if (websocket_) append(to_application_, rest);
}

Next HttpExchange::after_response() const {
  if (response_.status() == kSwitchingProtocols && response_.is_websocket() &&
      request_.is_websocket())
    return Next::kWebSocket;
  if (interim(response_)) return Next::kResponse;
  const bool keeps =
      reuse_.keep && request_.stage() == Stage::kComplete && response_.has_undisputed_end();
  return keeps ? Next::kKeepAlive : Next::kClose;
}

void HttpExchange::end_response() {
  if (!reuse_.keep) return shut_down_writing();
  output_ = Output::kKept;
  timer_.emplace(*reuse_.scheduler);
  // Its next request, or its close, brings the acknowledgement that its kernel has put off.
  application_->when_readable([this] { await_delivery(); });
  application_->when_reset([this] { await_delivery(); });
  if (on_readable_) on_readable_();
  await_delivery();
}

// Its file must not wait for a service that never closes.
void HttpExchange::dismiss_if_over() {
  if (!has_hung_up_ || output_ == Output::kOpen || response_.stage() != Stage::kComplete ||
      !reuse_.dismiss)
    return;
  output_ = Output::kKept;
  reuse_.keep = reuse_.dismiss;
  timer_.emplace(*reuse_.scheduler).start(0s, [this] { await_delivery(); });
}

void HttpExchange::await_delivery() {
  switch (application_->delivery()) {
    case Delivery::kPending:
      return timer_->start(doubled(kFirstPoll, polls_++, kSlowestPoll),
                           [this] { await_delivery(); });
    case Delivery::kDone:
      return give_back();
    case Delivery::kLost:
      return on_reset_();
  }
}

// Something must bound the streams that a service leaves open. It may read a body for any time
// after its answer, so such streams are bounded by number. Any other has nothing left to do.
void HttpExchange::give_back() {
  if (has_body_ && reuse_.unread_body.use_count() < kMostUnreadBodies) {
    timer_->stop();
    hold(reuse_.unread_body.lock());
  } else {
    // The service's end can wait behind its other streams, or for a new path.
    timer_->start(session::kPastResuming, [this] { on_reset_(); });
  }
  release(reuse_.keep);
  on_news();
}

void HttpExchange::release(const std::function<void(std::unique_ptr<Pipe>)>& owner) {
  application_->when_readable([] {});
  application_->when_writable([] {});
  application_->when_reset([] {});
  owner(std::exchange(application_, nullptr));
}

void HttpExchange::when_readable(Task task) {
  on_readable_ = task;
  application_->when_readable(std::move(task));
}

Delivery HttpExchange::delivery() const {
  return application_ ? application_->delivery() : Delivery::kDone;
}

void HttpExchange::shut_down_writing() {
  if (output_ != Output::kOpen) return;
  output_ = Output::kShut;
  response_.take_end();
  if (response_.stage() == Stage::kComplete) {
    application_->shut_down_writing();
    return dismiss_if_over();
  }
  if (on_reset_) on_reset_();
}

void HttpExchange::when_reset(Task task) {
  on_reset_ = task;
  application_->when_reset(std::move(task));
}

void HttpExchange::finish() {
  if (output_ != Output::kKept && response_.stage() == Stage::kComplete) application_->finish();
}

}  // namespace lh
