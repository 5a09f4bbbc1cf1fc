#pragma once

#include <functional>
#include <memory>
#include <set>
#include <string>

#include "base/bytes.h"

namespace lh {

// Finds the head and the end of one HTTP/1 message. It holds the head, and none of the body.
class HttpMessage {
 public:
  static constexpr std::size_t kLongestHead = std::size_t{64} << 10;

  enum class Kind : std::uint8_t { kRequest, kResponse, kResponseToHead };
  enum class Stage : std::uint8_t { kHead, kBody, kComplete, kMalformed };

  using BodySink = std::function<void(ByteSpan)>;

  explicit HttpMessage(Kind kind);
  HttpMessage(HttpMessage&& other) noexcept;
  HttpMessage& operator=(HttpMessage&& other) noexcept;
  ~HttpMessage();

  // Returns how many bytes belong to the present stage: all head or all body, with the body's
  // chunk framing left in. A body with no stated length never completes. `body` is given its
  // content, without that framing.
  std::size_t take(ByteSpan bytes, const BodySink& body = {});
  // How many of the last bytes taken are a line that has yet to be judged, such as a trailer.
  std::size_t unjudged() const;
  // No more will come. That completes a body with no stated length, and cuts anything else.
  void take_end();
  Stage stage() const;

  // The rest are for after the head.
  std::string_view method() const;
  unsigned status() const;
  std::string version() const;
  // A request's target, or a response's reason phrase.
  const std::string& text() const;
  std::optional<std::uint64_t> content_length() const;
  // `name` is in lower case.
  std::optional<std::string> header(std::string_view name) const;
  // Gives each header of that name a new value. It must not be one that frames the message.
  void change_header(std::string_view name,
                     const std::function<std::string(const std::string&)>& change);
  // The same holds for this.
  void add_header(std::string name, std::string value);
  // Whether it asks for a WebSocket, or agrees to one.
  bool is_websocket() const;
  // Of a request: whether its sender has said that it would use the connection again.
  bool asks_to_keep_alive() const;
  // Of a TRACE or OPTIONS: its Max-Forwards. At 0 it must not be passed on.
  std::optional<std::uint64_t> forwards_left() const;
  // Of a response: whether every program finds its end where this does, with no close to show it.
  bool has_undisputed_end() const;
  // What a message that is passed on says of its connection.
  enum class Next : std::uint8_t { kResponse, kClose, kKeepAlive, kWebSocket };
  // The headers to pass on, and the blank line. Those that concern one connection or the proxy are
  // left out, and so are Host and Lanternhouse-Error.
  std::string forwarded_headers(Next next) const;

 private:
  struct State;
  std::set<std::string> named_in_connection() const;

  std::unique_ptr<State> state_;
};

// Such as "Not Found".
std::string_view reason_phrase(unsigned status);

}  // namespace lh
