#pragma once

#include "client/http_message.h"

namespace lh::drop {

// One request and its response, on a blocking socket that it does not own. Whatever meets a broken
// connection, a malformed request or a long silence throws Cut.
class Exchange {
 public:
  struct Cut : std::exception {};

  // Reads the request's head.
  explicit Exchange(int socket);

  const HttpMessage& request() const { return request_; }
  // The target without its query, with percent signs decoded.
  std::string path() const;
  // Gives all of the request's body to `sink`.
  void read_body(const HttpMessage::BodySink& sink);

  // `headers` are whole lines. No response holds a date, which would show the machine's clock.
  void send_head(unsigned status, std::uint64_t length, std::string_view headers);
  void send(ByteSpan bytes) const;
  void send_page(unsigned status, std::string_view title, std::string_view html);
  // Waits for the visitor to close, since closing first could overtake the response.
  void finish() const;

 private:
  ByteSpan receive();

  int socket_;
  HttpMessage request_{HttpMessage::Kind::kRequest};
  Bytes buffer_;
  // What followed the head.
  ByteSpan rest_;
};

// For one part of a link's path.
std::string percent_encoded(std::string_view text);
std::string percent_decoded(std::string_view text);

}  // namespace lh::drop
