#pragma once

#include "drop/ending.h"
#include "http/http_message.h"
#include "http/percent.h"

namespace lh::drop {

// One request and its response, on a blocking socket that it does not own. Whatever meets a broken
// connection or a malformed body throws Cut. So does the socket's time limit for receiving, while
// the server is `full`.
class Exchange {
 public:
  struct Cut : std::exception {};

  Exchange(int socket, Ending& ending, const std::atomic<bool>& full);

  // False if it was malformed, and has been answered.
  bool read_head();
  const HttpMessage& request() const { return request_; }
  // The target without its query, with percent signs decoded.
  std::string path() const;
  // Gives all of the request's body to `sink`.
  void read_body(const HttpMessage::BodySink& sink);

  // `headers` are whole lines. No response holds a date, which would show the machine's clock.
  // Only an answer to HEAD may leave out the length. `allowed` ends the content policy, which
  // otherwise lets a page run no script and load nothing.
  void send_head(unsigned status, std::optional<std::uint64_t> length, std::string_view headers,
                 std::string_view allowed = {});
  void send(ByteSpan bytes) const;
  void send_page(unsigned status, std::string_view title, std::string_view html,
                 std::string_view allowed = {});
  // Throws Cut if the connection is gone.
  void require_visitor() const;
  // Waits that long, but throws Cut as soon as the visitor has ended its side.
  void pause(std::chrono::milliseconds span) const;
  // Learns whether the whole response reached the visitor.
  void when_over(std::function<void(bool)> task) { ending_.on_over = std::move(task); }

 private:
  ByteSpan receive();
  std::size_t await_bytes();

  int socket_;
  Ending& ending_;
  const std::atomic<bool>& full_;
  HttpMessage request_{HttpMessage::Kind::kRequest};
  Bytes buffer_;
  std::uint64_t received_ = 0;
  // The request brings nothing that a refusal would lose.
  bool only_asks_ = false;
  // What followed the head.
  ByteSpan rest_;
};

}  // namespace lh::drop
