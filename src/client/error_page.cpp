#include "client/error_page.h"

#include <fmt/core.h>
#include <http_parser.h>

#include <algorithm>

namespace lh {
namespace {

constexpr std::string_view kStyle =
    ":root{color-scheme:light dark}"
    "body{font:1.1rem/1.5 system-ui,sans-serif;max-width:38rem;margin:12vh auto;padding:0 1.5rem}"
    "h1{font-size:1.6rem;line-height:1.25}code{overflow-wrap:anywhere}"
    "footer{margin-top:2.5rem;font-size:.9rem;opacity:.7}";

std::string escaped(std::string_view text) {
  std::string html;
  for (const char letter : text) {
    const bool special = std::string_view("&<>\"'").find(letter) != std::string_view::npos;
    html += special ? fmt::format("&#{};", int{letter}) : std::string(1, letter);
  }
  return html;
}

std::string page(const FaultInfo& info, const std::string& head, const std::string& paragraphs) {
  return fmt::format(
      "<!doctype html>\n<html lang=\"en\">\n<meta charset=\"utf-8\">\n"
      "<meta name=\"viewport\" content=\"width=device-width\">\n{0}<title>{1}</title>\n"
      "<style>{2}</style>\n<h1>{1}</h1>\n{3}"
      "<footer>This page comes from Lanternhouse on your own computer, not from the site. "
      "Error: <code>{4}</code></footer>\n</html>\n",
      head, escaped(info.title), kStyle, paragraphs, info.name);
}

std::string paragraph(std::string_view text) { return "<p>" + escaped(text) + "</p>\n"; }

std::string response_head(const FaultInfo& info, const std::string& extra, std::size_t size) {
  return fmt::format(
      "HTTP/1.1 {} {}\r\nContent-Type: text/html; charset=utf-8\r\nContent-Length: {}\r\n"
      "Content-Security-Policy: default-src 'none'; style-src 'unsafe-inline'\r\n"
      "Cache-Control: no-store\r\nLanternhouse-Error: {}\r\n{}Connection: close\r\n\r\n",
      info.http_status, http_status_str(static_cast<http_status>(info.http_status)), size,
      info.name, extra);
}

}  // namespace

std::string error_response(const Failure& failure, std::string_view method, std::string_view host) {
  const FaultInfo& info = describe(failure.fault);
  std::string extra;
  std::string refresh;
  std::string advice(info.advice);
  if (info.http_status == HTTP_STATUS_SERVICE_UNAVAILABLE) {
    const auto seconds = std::max(failure.retry_after, 1s).count();
    extra = fmt::format("Retry-After: {}\r\n", seconds);
    // A refresh would turn a POST into a GET, and look as if the form had been sent.
    if (method == "GET") {
      refresh = fmt::format("<meta http-equiv=\"refresh\" content=\"{}\">\n", seconds);
      advice = "Leave this page open: it will try again by itself.";
    }
  }
  const std::string body = page(info, refresh,
                                "<p><code>" + escaped(host) + "</code></p>\n" +
                                    paragraph(failure.public_message()) + paragraph(advice));
  return response_head(info, extra, body.size()) + (method == "HEAD" ? "" : body);
}

std::string bad_request_response() {
  constexpr FaultInfo kInfo{
      .name = "bad_request", .http_status = 400, .title = "This is not a site's address"};
  const std::string body =
      page(kInfo, "",
           paragraph("Only .lantern addresses can be opened here, and there is no search.") +
               paragraph("If you opened the proxy's own address, set it as your browser's HTTP "
                         "proxy instead. A malformed or very long request also gets this page."));
  return response_head(kInfo, "", body.size()) + body;
}

}  // namespace lh
