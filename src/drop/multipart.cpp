#include "drop/multipart.h"

#include <algorithm>
#include <cstring>

#include "crypto/text.h"

namespace lh::drop {

// The first boundary lacks the line break that belongs to each.
Multipart::Multipart(std::string_view boundary)
    : delimiter_("\r\n--" + std::string(boundary)), pending_{'\r', '\n'} {}

bool Multipart::take(ByteSpan bytes) {
  append(pending_, bytes);
  ByteSpan rest = pending_;
  while (const std::size_t used = step(rest)) rest = rest.subspan(used);
  pending_ = copy_of(rest);
  return place_ != Place::kMalformed;
}

bool Multipart::take_end() {
  if (place_ != Place::kAfterAll) return false;
  if (head_) on_end();
  return true;
}

std::size_t Multipart::step(ByteSpan bytes) {
  // Anything after the closing boundary shows that it was part of a file.
  if (place_ == Place::kAfterAll && !trimmed(text_of(bytes)).empty()) place_ = Place::kMalformed;
  if (bytes.empty() || place_ >= Place::kAfterAll) return bytes.size();
  if (place_ == Place::kAfterBoundary) {
    if (bytes.size() < 2) return 0;
    const std::string_view next = text_of(bytes.first(2));
    if (next != "--" && next != "\r\n") {
      place_ = Place::kMalformed;
      return bytes.size();
    }
    place_ = next == "--" ? Place::kAfterAll : Place::kHead;
    if (place_ == Place::kAfterAll) return 2;
    if (head_) on_end();
    // A part's head is written as a response's is, less the first line.
    head_.emplace(HttpMessage::Kind::kResponseToHead).take(bytes_of("HTTP/1.1 200 OK\r\n"));
    return 2;
  }
  if (place_ == Place::kHead && head_) return take_head_line(*head_, bytes);
  if (place_ == Place::kAfterHead) {
    // An empty part may share its blank line with the boundary that follows.
    const std::string_view boundary = std::string_view(delimiter_).substr(2);
    if (bytes.size() < boundary.size()) return 0;
    const bool empty = text_of(bytes).starts_with(boundary);
    place_ = empty ? Place::kAfterBoundary : Place::kContent;
    if (empty) return boundary.size();
  }
  const auto* const found = static_cast<const std::uint8_t*>(
      memmem(bytes.data(), bytes.size(), delimiter_.data(), delimiter_.size()));
  // The end may be the start of a boundary.
  const std::size_t content = found != nullptr
                                  ? static_cast<std::size_t>(found - bytes.data())
                                  : bytes.size() - std::min(bytes.size(), delimiter_.size() - 1);
  if (place_ == Place::kContent && content > 0) on_content(bytes.first(content));
  if (found == nullptr) return content;
  place_ = Place::kAfterBoundary;
  return content + delimiter_.size();
}

// Browsers leave control characters in a file's name, though HTTP allows none in a head.
std::size_t Multipart::take_head_line(HttpMessage& head, ByteSpan bytes) {
  Bytes line = copy_of(bytes.first(std::min(text_of(bytes).find('\n'), bytes.size() - 1) + 1));
  const auto is_control = [](std::uint8_t it) {
    return it == 0x7f || (it < ' ' && it != '\t' && it != '\r' && it != '\n');
  };
  std::ranges::replace_if(line, is_control, '_');
  const std::size_t used = head.take(line);
  if (head.stage() == HttpMessage::Stage::kMalformed) place_ = Place::kMalformed;
  if (head.stage() != HttpMessage::Stage::kComplete) return used;
  place_ = Place::kAfterHead;
  on_begin(head);
  return used;
}

}  // namespace lh::drop
