#pragma once

#include "base/callback.h"
#include "http/http_message.h"

namespace lh::drop {

// Splits a multipart/form-data body (RFC 7578) as it arrives. It holds one part's head at most.
class Multipart {
 public:
  explicit Multipart(std::string_view boundary);

  // False once the body is malformed.
  [[nodiscard]] bool take(ByteSpan bytes);
  // No more will come. False unless the body ended with the closing boundary.
  [[nodiscard]] bool take_end();

  // With the part's head.
  Callback<const HttpMessage&> on_begin;
  Callback<ByteSpan> on_content;
  // Only when a boundary has shown that the part is whole.
  Callback<> on_end;

 private:
  enum class Place : std::uint8_t {
    kBeforeAll,
    kAfterBoundary,
    kHead,
    kAfterHead,
    kContent,
    kAfterAll,
    kMalformed
  };

  // Returns how much it used, which is 0 if it needs more.
  std::size_t step(ByteSpan bytes);
  std::size_t take_head_line(HttpMessage& head, ByteSpan bytes);

  const std::string delimiter_;
  Place place_ = Place::kBeforeAll;
  std::optional<HttpMessage> head_;
  Bytes pending_;
};

}  // namespace lh::drop
