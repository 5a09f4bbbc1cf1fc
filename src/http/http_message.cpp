// The one file that includes Boost.Beast, which is slow to compile.
#include "http/http_message.h"

// One of its assertions is wrong for a last chunk that comes in pieces, which a peer can arrange.
#define BOOST_DISABLE_ASSERTS

#include <fmt/core.h>

#include <algorithm>
#include <boost/beast/http/basic_parser.hpp>
#include <boost/beast/http/status.hpp>
#include <charconv>
#include <map>
#include <sstream>
#include <utility>
#include <variant>

#include "crypto/text.h"

namespace lh {
namespace {

namespace http = boost::beast::http;
using boost::beast::error_code;
using Text = boost::beast::string_view;

constexpr int kHttp11 = 11;

// Programs take this as the client's own word.
constexpr std::string_view kErrorField = "lanternhouse-error";

bool stays_here(const std::string& name) {
  constexpr std::array<std::string_view, 6> kNames{"connection", "host",    "keep-alive",
                                                   "te",         "upgrade", kErrorField};
  return name.starts_with("proxy-") || std::ranges::count(kNames, name) > 0;
}

// In the last line. A proxy must mend that in a response, and refuse it in a request.
void close_gap_before_colon(Bytes& lines) {
  const std::string_view text = text_of(lines);
  const std::size_t line = text.rfind('\n', text.size() - 2) + 1;
  const std::size_t gap = text.find_first_of(" \t:\n", line);
  const std::size_t colon = text.find_first_not_of(" \t", gap);
  if (gap > line && text[colon] == ':') lines.erase(lines.begin() + gap, lines.begin() + colon);
}

struct Header {
  std::string name;
  std::string value;
};

struct Head {
  std::string method;
  std::string text;
  unsigned status = 0;
  int version = 0;
  std::vector<Header> headers;
};

template <bool IsRequest>
class Parser final : public http::basic_parser<IsRequest> {
 public:
  explicit Parser(Head& head) : head_(head) {
    this->header_limit(HttpMessage::kLongestHead);
    this->body_limit(UINT64_MAX);
  }

  const HttpMessage::BodySink* body = nullptr;

 private:
  void on_request_impl(http::verb /*verb*/, Text method, Text target, int version,
                       error_code& /*error*/) override {
    head_ = {.method = std::string(method), .text = std::string(target), .version = version};
  }
  void on_response_impl(int status, Text reason, int version, error_code& /*error*/) override {
    head_ = {
        .text = std::string(reason), .status = static_cast<unsigned>(status), .version = version};
  }
  void on_field_impl(http::field /*field*/, Text name, Text value, error_code& error) override {
    if (!in_body_) return head_.headers.push_back({std::string(name), std::string(value)});
    // Trailers pass with the body, so one that must not pass fails the message. A value may hold a
    // folded line, which some programs take for a field.
    if (lower_case(std::string(name)) == kErrorField ||
        lower_case(std::string(value)).find(kErrorField) != std::string::npos) {
      error = http::error::bad_field;
    }
  }
  void on_header_impl(error_code& error) override {
    in_body_ = true;
    // Such a message has no length on which programs agree.
    const auto disputed = [&](const Header& it) {
      return lower_case(it.name) == "transfer-encoding" &&
             (IsRequest || this->content_length() ||
              lower_case(it.value).find("chunked") != std::string::npos);
    };
    if (!this->chunked() && std::ranges::any_of(head_.headers, disputed)) {
      error = http::error::bad_transfer_encoding;
    }
  }
  std::size_t on_body_impl(Text content, error_code& /*error*/) override {
    if (*body) (*body)(bytes_of({content.data(), content.size()}));
    return content.size();
  }
  std::size_t on_chunk_body_impl(std::uint64_t /*left*/, Text content, error_code& error) override {
    return on_body_impl(content, error);
  }
  void on_body_init_impl(const boost::optional<std::uint64_t>& /*size*/,
                         error_code& /*error*/) override {}
  // Beast allows a line break between quotes, where other programs end the line.
  void on_chunk_header_impl(std::uint64_t /*size*/, Text extensions, error_code& error) override {
    if (extensions.find_first_of("\r\n") != Text::npos) error = http::error::bad_chunk_extension;
  }
  void on_finish_impl(error_code& /*error*/) override {}

  Head& head_;
  bool in_body_ = false;
};

}  // namespace

struct HttpMessage::State {
  explicit State(Kind kind) {
    if (kind != Kind::kRequest)
      parser.emplace<Parser<false>>(head).skip(kind == Kind::kResponseToHead);
  }

  // Returns how much the parser used. It leaves a line until it has the whole of it.
  std::size_t parse(ByteSpan bytes, const BodySink& body) {
    const auto run = [&](auto& held) {
      held.body = &body;
      std::size_t used = 0;
      error_code error;
      const Stage before = stage;
      while (used < bytes.size() && stage == before && !error) {
        used += held.put(boost::asio::const_buffer(&bytes[used], bytes.size() - used), error);
        if (held.is_header_done()) stage = held.is_done() ? Stage::kComplete : Stage::kBody;
      }
      if (error && error != http::error::need_more) stage = Stage::kMalformed;
      return used;
    };
    return std::visit(run, parser);
  }

  // Some servers end their lines with a line feed alone.
  std::size_t take_head_line(ByteSpan bytes) {
    const std::size_t size = std::min(text_of(bytes).find('\n'), bytes.size() - 1) + 1;
    append(pending, bytes.first(size));
    head_size += size;
    if (head_size > kLongestHead) stage = Stage::kMalformed;
    if (stage != Stage::kHead || pending.back() != '\n') return size;
    if (!text_of(pending).ends_with("\r\n")) pending.insert(pending.end() - 1, '\r');
    const bool is_request = parser.index() == 0;
    // Some programs send a line break after a body.
    if (is_request && head.method.empty() && pending.size() == 2) pending.clear();
    if (!is_request && head.version != 0) close_gap_before_colon(pending);
    // Some servers leave out the space before an empty reason.
    const bool bare =
        pending.size() == sizeof "HTTP/1.1 200\r\n" - 1 && text_of(pending).starts_with("HTTP/");
    if (bare) pending.insert(pending.end() - 2, ' ');
    pending = copy_of(ByteSpan(pending).subspan(parse(pending, {})));
    return size;
  }

  std::size_t take_body(ByteSpan bytes, const BodySink& body) {
    const std::size_t held = pending.size();
    if (held > 0) append(pending, bytes);
    const ByteSpan all = held > 0 ? ByteSpan(pending) : bytes;
    const std::size_t used = parse(all, body);
    if (stage != Stage::kBody) return used - std::min(used, held);
    pending = copy_of(all.subspan(used));
    if (pending.size() > kLongestHead) stage = Stage::kMalformed;
    return bytes.size();
  }

  Head head;
  std::variant<Parser<true>, Parser<false>> parser{std::in_place_index<0>, head};
  Stage stage = Stage::kHead;
  std::size_t head_size = 0;
  Bytes pending;
};

HttpMessage::HttpMessage(Kind kind) : state_(std::make_unique<State>(kind)) {}
HttpMessage::HttpMessage(HttpMessage&& other) noexcept = default;
HttpMessage& HttpMessage::operator=(HttpMessage&& other) noexcept = default;
HttpMessage::~HttpMessage() = default;

std::size_t HttpMessage::take(ByteSpan bytes, const BodySink& body) {
  if (stage() == Stage::kBody) return state_->take_body(bytes, body);
  std::size_t used = 0;
  while (used < bytes.size() && stage() == Stage::kHead) {
    used += state_->take_head_line(bytes.subspan(used));
  }
  return used;
}

// The line break after a chunk may pass: programs wait for it before they use the chunk.
std::size_t HttpMessage::unjudged() const {
  const std::size_t size = stage() == Stage::kBody ? state_->pending.size() : 0;
  return size - std::min<std::size_t>(size, 2);
}

void HttpMessage::take_end() {
  const auto ends_so = [](const auto& parser) { return parser.need_eof(); };
  const bool whole = stage() == Stage::kComplete ||
                     (stage() == Stage::kBody && std::visit(ends_so, state_->parser));
  state_->stage = whole ? Stage::kComplete : Stage::kMalformed;
}

HttpMessage::Stage HttpMessage::stage() const { return state_->stage; }
std::string_view HttpMessage::method() const { return state_->head.method; }
unsigned HttpMessage::status() const { return state_->head.status; }
const std::string& HttpMessage::text() const { return state_->head.text; }

std::string HttpMessage::version() const {
  return fmt::format("HTTP/{}.{}", state_->head.version / 10, state_->head.version % 10);
}

std::optional<std::uint64_t> HttpMessage::content_length() const {
  const auto length =
      std::visit([](const auto& it) { return it.content_length(); }, state_->parser);
  return length ? std::optional(*length) : std::nullopt;
}

std::optional<std::string> HttpMessage::header(std::string_view name) const {
  for (const Header& header : state_->head.headers) {
    if (lower_case(header.name) == name) return header.value;
  }
  return std::nullopt;
}

void HttpMessage::change_header(std::string_view name,
                                const std::function<std::string(const std::string&)>& change) {
  for (Header& header : state_->head.headers) {
    if (lower_case(header.name) == name) header.value = change(header.value);
  }
}

void HttpMessage::add_header(std::string name, std::string value) {
  state_->head.headers.push_back({std::move(name), std::move(value)});
}

std::set<std::string> HttpMessage::named_in_connection() const {
  std::set<std::string> names;
  for (const Header& header : state_->head.headers) {
    if (lower_case(header.name) != "connection") continue;
    std::istringstream list(lower_case(header.value));
    for (std::string name; std::getline(list, name, ',');) names.emplace(trimmed(name));
  }
  // The body passes as it is, and without these it could be read as another message.
  names.erase("content-length");
  names.erase("transfer-encoding");
  return names;
}

bool HttpMessage::is_websocket() const {
  return lower_case(header("upgrade").value_or("")) == "websocket" &&
         named_in_connection().contains("upgrade");
}

bool HttpMessage::asks_to_keep_alive() const {
  const std::set<std::string> named = named_in_connection();
  const bool asks = named.contains("keep-alive") ||
                    lower_case(header("proxy-connection").value_or("")) == "keep-alive";
  return asks && state_->head.version == kHttp11 && !named.contains("close");
}

bool HttpMessage::has_undisputed_end() const {
  const auto frames = [](const Header& it) {
    const std::string name = lower_case(it.name);
    return name == "content-length" || name == "transfer-encoding";
  };
  const auto framings = std::ranges::count_if(state_->head.headers, frames);
  const http::status code = http::int_to_status(status());
  if (code == http::status::no_content || code == http::status::not_modified) return framings == 0;
  // Browsers take a 205 to have no body, whatever it says.
  if (framings != 1 || status() < 200 || code == http::status::reset_content) return false;
  if (const auto length = content_length())
    return header("content-length") == std::to_string(*length);
  return state_->head.version == kHttp11 && header("transfer-encoding") == "chunked";
}

std::optional<std::uint64_t> HttpMessage::forwards_left() const {
  if (method() != "TRACE" && method() != "OPTIONS") return std::nullopt;
  const std::string text = header("max-forwards").value_or("");
  std::uint64_t left = 0;
  const auto [stop, error] = std::from_chars(text.data(), std::to_address(text.end()), left);
  return error == std::errc() && stop == std::to_address(text.end()) ? std::optional(left)
                                                                     : std::nullopt;
}

std::string HttpMessage::forwarded_headers(Next next) const {
  std::set<std::string> dropped = named_in_connection();
  // Each of these goes on once, as one number, however it was repeated or listed.
  std::map<std::string, std::uint64_t> numbers;
  if (const auto length = content_length()) numbers["content-length"] = *length;
  if (const auto left = forwards_left(); left > 0U) numbers["max-forwards"] = *left - 1;
  std::string lines;
  for (const Header& header : state_->head.headers) {
    const std::string name = lower_case(header.name);
    if (stays_here(name) || dropped.contains(name)) continue;
    const bool is_number = numbers.contains(name);
    lines +=
        header.name + ": " + (is_number ? std::to_string(numbers[name]) : header.value) + "\r\n";
    if (is_number) dropped.insert(name);
  }
  if (next == Next::kClose) lines += "Connection: close\r\n";
  if (next == Next::kKeepAlive) lines += "Connection: keep-alive\r\n";
  if (next == Next::kWebSocket) lines += "Connection: Upgrade\r\nUpgrade: websocket\r\n";
  return lines + "\r\n";
}

std::string_view reason_phrase(unsigned status) {
  const Text phrase = http::obsolete_reason(http::int_to_status(status));
  return {phrase.data(), phrase.size()};
}

}  // namespace lh
