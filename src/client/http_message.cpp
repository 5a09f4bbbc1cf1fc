#include "client/http_message.h"

#include <fmt/core.h>

#include <algorithm>
#include <sstream>
#include <utility>

#include "crypto/text.h"

namespace lh {
namespace {

// Programs take this as the client's own word.
constexpr std::string_view kErrorField = "lanternhouse-error";

bool stays_here(const std::string& name) {
  constexpr std::array<std::string_view, 6> kNames{"connection", "host",    "keep-alive",
                                                   "te",         "upgrade", kErrorField};
  return name.starts_with("proxy-") || std::ranges::count(kNames, name) > 0;
}

}  // namespace

struct HttpMessage::Events {
  static HttpMessage& of(http_parser* parser) { return *static_cast<HttpMessage*>(parser->data); }

  static int text(http_parser* parser, const char* at, std::size_t size) {
    of(parser).text_.append(at, size);
    return 0;
  }
  static int name(http_parser* parser, const char* at, std::size_t size) {
    if (of(parser).stage_ != Stage::kHead) {
      std::string& trailer = of(parser).trailer_;
      trailer.append(at, std::min(size, kErrorField.size() + 1 - trailer.size()));
      return 0;
    }
    auto& headers = of(parser).headers_;
    if (headers.empty() || headers.back().has_value) headers.emplace_back();
    headers.back().name.append(at, size);
    // Programs disagree on what "Content-Length :" means.
    return std::string_view(at, size).find(' ') == std::string_view::npos ? 0 : 1;
  }
  static int value(http_parser* parser, const char* at, std::size_t size) {
    auto& headers = of(parser).headers_;
    // Trailers pass with the body, so one that must not pass fails the message.
    if (of(parser).stage_ != Stage::kHead) {
      return trimmed(lower_case(std::exchange(of(parser).trailer_, {}))) == kErrorField ? 1 : 0;
    }
    if (headers.empty()) return 0;
    headers.back().value.append(at, size);
    headers.back().has_value = true;
    return 0;
  }
  static int head_done(http_parser* parser) {
    HttpMessage& message = of(parser);
    message.stage_ = Stage::kBody;
    http_parser_pause(parser, 1);
    const unsigned status = parser->status_code;
    const bool bodiless = message.kind_ == Kind::kResponseToHead || status == 204 || status == 304;
    return bodiless ? 1 : 0;
  }
  static int all_done(http_parser* parser) {
    of(parser).stage_ = Stage::kComplete;
    http_parser_pause(parser, 1);
    return 0;
  }

  static constexpr http_parser_settings kSettings{.on_url = text,
                                                  .on_status = text,
                                                  .on_header_field = name,
                                                  .on_header_value = value,
                                                  .on_headers_complete = head_done,
                                                  .on_message_complete = all_done};
};

HttpMessage::HttpMessage(Kind kind) : kind_(kind) {
  http_parser_init(&parser_, kind == Kind::kRequest ? HTTP_REQUEST : HTTP_RESPONSE);
}

std::size_t HttpMessage::execute(ByteSpan bytes) {
  parser_.data = this;
  const std::size_t used =
      http_parser_execute(&parser_, &Events::kSettings, text_of(bytes).data(), bytes.size());
  if (parser_.http_errno == HPE_PAUSED) http_parser_pause(&parser_, 0);
  if (parser_.http_errno != HPE_OK) stage_ = Stage::kMalformed;
  return used;
}

std::size_t HttpMessage::take(ByteSpan bytes) {
  if (bytes.empty() || stage_ > Stage::kBody) return 0;
  if (stage_ == Stage::kBody) return execute(bytes);
  std::size_t used = execute(bytes);
  // The parser pauses just before the head's last line feed.
  if (stage_ == Stage::kBody && used < bytes.size()) used += execute(bytes.subspan(used, 1));
  head_size_ += used;
  if (head_size_ > kLongestHead) stage_ = Stage::kMalformed;
  return used;
}

void HttpMessage::take_end() {
  if (stage_ == Stage::kBody) execute({});
  if (stage_ != Stage::kComplete) stage_ = Stage::kMalformed;
}

std::string_view HttpMessage::method() const {
  return http_method_str(static_cast<http_method>(parser_.method));
}

std::string HttpMessage::version() const {
  return fmt::format("HTTP/{}.{}", parser_.http_major, parser_.http_minor);
}

std::optional<std::string> HttpMessage::header(std::string_view name) const {
  for (const Header& header : headers_) {
    if (lower_case(header.name) == name) return header.value;
  }
  return std::nullopt;
}

std::set<std::string> HttpMessage::named_in_connection() const {
  std::set<std::string> names;
  for (const Header& header : headers_) {
    if (lower_case(header.name) != "connection") continue;
    std::istringstream list(lower_case(header.value));
    for (std::string name; std::getline(list, name, ',');) names.emplace(trimmed(name));
  }
  // The body passes as it is, and without these it could be read as another message.
  names.erase("content-length");
  names.erase("transfer-encoding");
  return names;
}

std::string HttpMessage::forwarded_headers(bool last) const {
  const std::set<std::string> named = named_in_connection();
  std::string lines;
  for (const Header& header : headers_) {
    const std::string name = lower_case(header.name);
    if (!stays_here(name) && !named.contains(name))
      lines += header.name + ": " + header.value + "\r\n";
  }
  return lines + (last ? "Connection: close\r\n\r\n" : "\r\n");
}

}  // namespace lh
