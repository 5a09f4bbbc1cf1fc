#pragma once

#include <http_parser.h>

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

  explicit HttpMessage(Kind kind);

  // Returns how many bytes belong to the present stage: all head or all body, with the body's
  // chunk framing left in. A body with no stated length never completes.
  std::size_t take(ByteSpan bytes);
  // No more will come. That completes a body with no stated length, and cuts anything else.
  void take_end();
  Stage stage() const { return stage_; }

  // The rest are for after the head.
  std::string_view method() const;
  unsigned status() const { return parser_.status_code; }
  std::string version() const;
  // A request's target, or a response's reason phrase.
  const std::string& text() const { return text_; }
  // `name` is in lower case.
  std::optional<std::string> header(std::string_view name) const;
  // The headers to pass on, with "Connection: close" if `last`, and the blank line. Those that
  // concern one connection or the proxy are left out, and so are Host and Lanternhouse-Error.
  std::string forwarded_headers(bool last) const;

 private:
  struct Header {
    std::string name;
    std::string value;
    bool has_value = false;
  };
  struct Events;

  std::size_t execute(ByteSpan bytes);
  std::set<std::string> named_in_connection() const;

  Kind kind_;
  Stage stage_ = Stage::kHead;
  http_parser parser_{};
  std::size_t head_size_ = 0;
  std::string text_;
  std::vector<Header> headers_;
  // The start of the name of the trailer that is being read.
  std::string trailer_;
};

}  // namespace lh
