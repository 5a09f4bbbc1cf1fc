#include "drop/download.h"

#include <fmt/chrono.h>
#include <fmt/core.h>

#include "base/error.h"
#include "base/log.h"
#include "base/random.h"
#include "crypto/base64.h"
#include "drop/downloaders.h"
#include "drop/incoming_file.h"
#include "drop/ranges.h"
#include "drop/tagged_name.h"
#include "http/html.h"
#include "http/percent.h"

namespace lh::drop {
namespace {

constexpr std::string_view kBytesType = "Content-Type: application/octet-stream\r\n";

struct Body {
  std::uint64_t file_bytes() const {
    std::uint64_t sum = 0;
    for (const auto& [before, range] : parts) sum += range.end - range.begin;
    return sum;
  }
  std::uint64_t length() const {
    std::uint64_t sum = file_bytes();
    for (const auto& [before, range] : parts) sum += before.size();
    return sum;
  }

  // Those that describe it.
  std::string headers;
  // Each is some text, and then a range of the file.
  std::vector<std::pair<std::string, Range>> parts;
};

std::string describe(const Range& range, std::uint64_t size) {
  return fmt::format("{}Content-Range: bytes {}-{}/{}\r\n", kBytesType, range.begin, range.end - 1,
                     size);
}

Body body_of(const std::optional<Ranges>& asked, std::uint64_t size) {
  if (!asked) return {std::string(kBytesType), {{"", {0, size}}}};
  if (asked->parts.size() == 1) return {describe(asked->parts[0], size), {{"", asked->parts[0]}}};
  const std::string boundary = to_hex(Random().draw<Digest>().bytes);
  Body body{fmt::format("Content-Type: multipart/byteranges; boundary={}\r\n", boundary), {}};
  for (const Range& range : asked->parts) {
    body.parts.emplace_back(fmt::format("\r\n--{}\r\n{}\r\n", boundary, describe(range, size)),
                            range);
  }
  body.parts.emplace_back(fmt::format("\r\n--{}--\r\n", boundary), Range{});
  return body;
}

// For ranges that name no version. The rest of the visitor's copy may be an old file on its disk,
// or a part that it got here before the file changed.
bool might_be_mixed(const Ranges& asked, const Downloader& downloader, const Version& version) {
  using Resumes = Downloader::Resumes;
  if (asked.parts == std::vector{Range{0, version.size()}}) return false;
  return !version.is_first() || downloader.resumes == Resumes::kWithAnyRange ||
         (downloader.resumes == Resumes::kWithLastPart && asked.may_resume) ||
         (downloader.resumes == Resumes::kWithOpenRange && asked.resumes);
}

// Only for those that need one. wget fetches a file again if it has none, but not for any date.
std::string date_header(const Downloader& downloader, const Version& version) {
  if (!downloader.needs_date) return "";
  return fmt::format("Last-Modified: {:%a, %d %b %Y %T} GMT\r\n", fmt::gmtime(version.date()));
}

// RFC 3230.
std::string checksum_header(const Exchange& exchange, const Download& download) {
  const auto sum = download.version.checksum(download.file, [&] { exchange.require_visitor(); });
  if (!sum)
    throw Error(safe_name(download.name) + " changed or could not be read before it was sent");
  return fmt::format("Digest: SHA-256={}\r\n", base64(*sum));
}

void send_body(Exchange& exchange, Progress& progress, const Download& download, const Body& body) {
  const std::string name = safe_name(download.name);
  const std::uint64_t bytes = body.file_bytes();
  const bool whole = body.parts.size() == 1 && bytes == download.version.size();
  const auto transfer = std::make_shared<Progress::Transfer>(progress, bytes);
  exchange.when_over([transfer, name, whole, sent = format_size(bytes)](bool arrived) {
    if (arrived && whole) return log::info("sent {} ({})", name, sent);
    if (arrived) return log::info("a visitor took a part of {} ({})", name, sent);
    log::warning("a download of {} was cut before the visitor was known to have it all", name);
  });
  const Version::Pace pace = [&exchange] { exchange.require_visitor(); };
  Bytes buffer;
  for (const auto& [before, range] : body.parts) {
    exchange.send(bytes_of(before));
    for (std::uint64_t at = range.begin; at < range.end;) {
      const auto block = download.version.read(download.file, at, buffer, pace);
      if (!block) throw Error(name + " changed while it was being sent");
      if (block->empty()) throw Error("cannot read " + name);
      const ByteSpan wanted = block->first(std::min<std::uint64_t>(block->size(), range.end - at));
      exchange.send(wanted);
      transfer->advance(wanted.size());
      at += wanted.size();
    }
  }
}

}  // namespace

void Download::answer(Exchange& exchange, Progress& progress) const {
  const HttpMessage& request = exchange.request();
  const std::string etag = '"' + version.tag() + '"';
  const auto held = request.header("if-range");
  const auto asked = request.method() != "GET" || (held && held != etag)
                         ? std::nullopt
                         : Ranges::parse(request.header("range").value_or(""), version.size());
  // Firefox names its version in If-Match.
  const std::string wanted = request.header("if-match").value_or("*");
  const bool matches = wanted.find(etag) != std::string::npos;
  const Downloader downloader = Downloader::of(request);
  const bool named = tagged || held || matches;
  const bool is_other = !matches && wanted != "*";
  // Not for a tag: only reading the file shows a change that has left no stamp.
  if (!is_other && request.header("if-none-match") == "*")
    return exchange.send_head(304, version.size(), fmt::format("ETag: {}\r\n", etag));
  // Not the whole file instead: wget would join that to its part.
  if (is_other || (!named && asked && might_be_mixed(*asked, downloader, version))) {
    return exchange.send_page(
        412, "This download cannot be resumed",
        fmt::format("<p>Your part may be of another version. Start again from <a href=\"{}\">this "
                    "link</a>, which can be resumed.</p>\n",
                    percent_encoded(TaggedName{name, version.tag()}.text())));
  }
  if (asked && asked->parts.empty()) {
    return exchange.send_head(416, 0, fmt::format("Content-Range: bytes */{}\r\n", version.size()));
  }
  Body body = body_of(asked, version.size());
  if (downloader.needs_checksum && !named) body.headers += checksum_header(exchange, *this);
  const bool hides_size = downloader.trusts_head_size && !named && request.method() == "HEAD";
  // Always as a download, so that no shared page runs under this address. It gives no name, which
  // aria2 would take in place of the tagged one.
  exchange.send_head(
      asked ? 206 : 200, hides_size ? std::nullopt : std::optional(body.length()),
      fmt::format("{}Accept-Ranges: bytes\r\nETag: {}\r\n{}Content-Disposition: attachment\r\n",
                  body.headers, etag, date_header(downloader, version)));
  if (request.method() != "HEAD") send_body(exchange, progress, *this, body);
}

}  // namespace lh::drop
