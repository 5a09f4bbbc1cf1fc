#include "proxy/http_exchange.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

namespace lh {
namespace {

using Next = HttpMessage::Next;
using Stage = HttpMessage::Stage;

constexpr std::size_t kMostAtOnce = std::size_t{64} << 10;
constexpr unsigned kSwitchingProtocols = 101;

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
      response_kind_(request_.method() == "HEAD" ? HttpMessage::Kind::kResponseToHead
                                                 : HttpMessage::Kind::kResponse),
      response_(response_kind_),
      to_service_(copy_of(bytes_of(head))) {
  if (!request_.asks_to_keep_alive()) reuse_.keep = nullptr;
  take_request(rest);
}

HttpExchange::~HttpExchange() {
  if (if_unanswered_.empty()) return;
  if (application_->write(if_unanswered_).size == if_unanswered_.size()) application_->finish();
}

// An application that has sent its next request too soon sends it again when it sees the close.
void HttpExchange::take_request(ByteSpan bytes) {
  const std::size_t used = request_.take(bytes);
  append(to_service_, bytes.first(used));
  if (used < bytes.size()) reuse_.keep = nullptr;
}

Transfer HttpExchange::read(MutableBytes into) {
  if (request_.stage() == Stage::kMalformed || response_.stage() == Stage::kMalformed) {
    return {Transfer::kFailed};
  }
  if (to_service_.size() > request_.unjudged()) return pass_on(into);
  if (!application_) return {Transfer::kEnded};
  const Transfer got = application_->read(into);
  if (websocket_) return got;
  if (got.status == Transfer::kEnded && request_.stage() != Stage::kComplete) {
    return {Transfer::kFailed};
  }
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
  if (response_.stage() == Stage::kMalformed) return {Transfer::kFailed};
  while (const std::size_t judged = to_application_.size() - response_.unjudged()) {
    const Transfer put = application_->write(ByteSpan(to_application_).first(judged));
    if (put.status != Transfer::kDone) return put;
    drop_front(to_application_, put.size);
    if (response_.stage() != Stage::kHead) if_unanswered_.clear();
  }
  if (response_.stage() == Stage::kComplete && !websocket_)
    reuse_.keep ? give_back() : shut_down_writing();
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
      const Next next = after_response();
      websocket_ = next == Next::kWebSocket;
      if (next != Next::kKeepAlive) reuse_.keep = nullptr;
      append(to_application_,
             bytes_of(fmt::format("{} {} {}\r\n{}", response_.version(), response_.status(),
                                  response_.text(), response_.forwarded_headers(next))));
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

// To the stream, the application has now closed cleanly.
void HttpExchange::give_back() {
  shut_ = true;
  application_->when_readable([] {});
  application_->when_reset([] {});
  std::exchange(reuse_.keep, nullptr)(std::move(application_));
  if (on_readable_) on_readable_();
  // The stream no longer holds a file, so nothing else would bound those that a service leaves
  // open.
  end_limit_.emplace(*reuse_.scheduler).start(kLastBytesPatience, [this] { on_reset_(); });
}

void HttpExchange::when_readable(Task task) {
  on_readable_ = task;
  application_->when_readable(std::move(task));
}

Delivery HttpExchange::delivery() const {
  return application_ ? application_->delivery() : Delivery::kDone;
}

void HttpExchange::shut_down_writing() {
  if (std::exchange(shut_, true)) return;
  response_.take_end();
  if (response_.stage() == Stage::kComplete) return application_->shut_down_writing();
  if (on_reset_) on_reset_();
}

void HttpExchange::when_reset(Task task) {
  on_reset_ = task;
  application_->when_reset(std::move(task));
}

void HttpExchange::finish() {
  if (application_ && response_.stage() == Stage::kComplete) application_->finish();
}

}  // namespace lh
