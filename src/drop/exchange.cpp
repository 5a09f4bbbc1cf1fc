#include "drop/exchange.h"

#include <fmt/core.h>
#include <poll.h>
#include <sys/socket.h>
#include <unistd.h>

#include <cctype>

#include "crypto/text.h"
#include "http/html.h"

namespace lh::drop {
namespace {

using Stage = HttpMessage::Stage;

constexpr std::size_t kBlock = std::size_t{256} << 10;
constexpr unsigned kFirstRefusal = 400;

}  // namespace

Exchange::Exchange(int socket, Ending& ending, const std::atomic<bool>& full)
    : socket_(socket), ending_(ending), full_(full), buffer_(kBlock) {}

bool Exchange::read_head() {
  while (request_.stage() == Stage::kHead) {
    const ByteSpan bytes = receive();
    rest_ = bytes.subspan(request_.take(bytes));
  }
  only_asks_ = only_asks(request_);
  if (request_.stage() != Stage::kMalformed) return true;
  send_page(400, "Bad request", "");
  return false;
}

// On a socket with a time limit, a wait ends with EINTR whenever the process is paused.
std::size_t Exchange::await_bytes() {
  for (;;) {
    const ssize_t size = TEMP_FAILURE_RETRY(recv(socket_, buffer_.data(), buffer_.size(), 0));
    if (size > 0) return static_cast<std::size_t>(size);
    if (size == 0 || errno != EAGAIN || full_) throw Cut();
  }
}

ByteSpan Exchange::receive() {
  ending_.accepted = received_;
  const std::size_t size = await_bytes();
  received_ += size;
  return ByteSpan(buffer_).first(size);
}

std::string Exchange::path() const {
  constexpr std::string_view kScheme = "http://";
  const std::string target = request_.text().substr(0, request_.text().find('?'));
  if (!lower_case(target).starts_with(kScheme)) return percent_decoded(target);
  const std::size_t slash = target.find('/', kScheme.size());
  return slash == std::string::npos ? "/" : percent_decoded(target.substr(slash));
}

void Exchange::read_body(const HttpMessage::BodySink& sink) {
  if (lower_case(request_.header("expect").value_or("")) == "100-continue") {
    send(bytes_of("HTTP/1.1 100 Continue\r\n\r\n"));
  }
  const auto take = [&](ByteSpan bytes) { rest_ = bytes.subspan(request_.take(bytes, sink)); };
  take(rest_);
  while (request_.stage() == Stage::kBody) take(receive());
  if (request_.stage() != Stage::kComplete) throw Cut();
}

void Exchange::send_head(unsigned status, std::optional<std::uint64_t> length,
                         std::string_view headers, std::string_view allowed) {
  // A second request is never read.
  const std::size_t dropped = trimmed(text_of(rest_)).empty() ? 0 : rest_.size();
  if (status < kFirstRefusal || only_asks_) {
    ending_.accepted = received_ - dropped;
    ending_.accepted_request = true;
  }
  const std::string framing = length ? fmt::format("Content-Length: {}\r\n", *length) : "";
  send(bytes_of(fmt::format(
      "HTTP/1.1 {} {}\r\n{}{}"
      "Content-Security-Policy: default-src 'none'; style-src 'unsafe-inline'; form-action 'self'; "
      "frame-ancestors 'none'{}\r\nX-Content-Type-Options: nosniff\r\nReferrer-Policy: "
      "no-referrer\r\n"
      "Cache-Control: no-store\r\nConnection: close\r\n\r\n",
      status, reason_phrase(status), framing, headers, allowed)));
}

void Exchange::send(ByteSpan bytes) const {
  while (!bytes.empty()) {
    const ssize_t size =
        TEMP_FAILURE_RETRY(::send(socket_, bytes.data(), bytes.size(), MSG_NOSIGNAL));
    if (size < 0 && errno != EAGAIN) throw Cut();
    bytes = bytes.subspan(std::max<ssize_t>(size, 0));
  }
}

void Exchange::require_visitor() const {
  pollfd state{socket_, 0, 0};
  if (poll(&state, 1, 0) == 1) throw Cut();
}

void Exchange::pause(std::chrono::milliseconds span) const {
  pollfd state{socket_, POLLRDHUP, 0};
  if (poll(&state, 1, static_cast<int>(span.count())) == 1) throw Cut();
}

void Exchange::send_page(unsigned status, std::string_view title, std::string_view html,
                         std::string_view allowed) {
  const std::string page = html_page(title, html);
  send_head(status, page.size(), "Content-Type: text/html; charset=utf-8\r\n", allowed);
  if (request_.method() != "HEAD") send(bytes_of(page));
}

}  // namespace lh::drop
