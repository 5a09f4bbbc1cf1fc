#include "proxy/error_page.h"

#include <fmt/core.h>

#include <algorithm>

#include "http/html.h"
#include "http/http_message.h"

namespace lh {
namespace {

constexpr int kFound = 302;
constexpr int kConflict = 409;
constexpr int kUnavailable = 503;

std::string page(const FaultInfo& info, const std::string& head, const std::string& paragraphs) {
  const std::string footer = fmt::format(
      "<footer>This page comes from Lanternhouse on your own computer, not from the site. "
      "Error: <code>{}</code></footer>\n",
      info.name);
  return html_page(info.title, paragraphs + footer, head);
}

std::string response_head(const FaultInfo& info, const std::string& extra, std::size_t size) {
  return fmt::format(
      "HTTP/1.1 {} {}\r\nContent-Type: text/html; charset=utf-8\r\nContent-Length: {}\r\n"
      "Content-Security-Policy: default-src 'none'; style-src 'unsafe-inline'\r\n"
      "Cache-Control: no-store\r\nLanternhouse-Error: {}\r\n{}Connection: close\r\n\r\n",
      info.http_status, reason_phrase(info.http_status), size, info.name, extra);
}

std::string plain_response(const FaultInfo& info, const std::string& paragraphs,
                           std::string_view method = "") {
  const std::string body = page(info, "", paragraphs);
  return response_head(info, "", body.size()) + (method == "HEAD" ? "" : body);
}

}  // namespace

std::string error_response(const Failure& failure, std::string_view method, std::string_view host) {
  const FaultInfo& info = describe(failure.fault);
  std::string extra;
  std::string refresh;
  std::string advice(info.advice);
  if (info.http_status == kUnavailable) {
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

std::string redirect_response(std::string_view method, std::string_view url) {
  const bool is_safe = method == "GET" || method == "HEAD";
  const FaultInfo info{.name = "name_elsewhere",
                       .http_status = is_safe ? kFound : kConflict,
                       .title = "This name leads to another site"};
  const std::string body =
      page(info, "",
           paragraph("This name does not lead to the site that this window was opened for, so "
                     "nothing was sent. It leads here:") +
               "<p><code>" + escaped(url) + "</code></p>\n");
  const std::string location = is_safe ? fmt::format("Location: {}\r\n", url) : "";
  return response_head(info, location, body.size()) + (method == "HEAD" ? "" : body);
}

std::string bad_request_response() {
  constexpr FaultInfo kInfo{
      .name = "bad_request", .http_status = 400, .title = "This is not a site's address"};
  return plain_response(
      kInfo, paragraph("Only .lantern addresses can be opened here, and there is no search.") +
                 paragraph("If you opened the proxy's own address, set it as your browser's HTTP "
                           "proxy instead. A malformed or very long request also gets this page."));
}

std::string not_forwarded_response() {
  constexpr FaultInfo kInfo{
      .name = "not_forwarded", .http_status = 501, .title = "This request ends at the proxy"};
  return plain_response(kInfo,
                        paragraph("Its Max-Forwards is 0, and the proxy itself serves nothing."));
}

std::string bad_gateway_response(std::string_view method) {
  constexpr FaultInfo kInfo{
      .name = "bad_response", .http_status = 502, .title = "The site's answer cannot be read"};
  return plain_response(
      kInfo,
      paragraph("The site answered, but not in valid HTTP. This port may be for another "
                "protocol, such as HTTPS.") +
          paragraph("Your request may have taken effect."),
      method);
}

std::string wrong_port_response() {
  constexpr FaultInfo kInfo{
      .name = "bad_request", .http_status = 400, .title = "This port is a SOCKS proxy"};
  return plain_response(
      kInfo,
      paragraph("Your program spoke HTTP to it. Set it as a SOCKS5 proxy, with names resolved "
                "by the proxy (socks5h://), or use the HTTP proxy's port, which is usually "
                "9451. 'lanternhouse status' shows both."));
}

std::string incomplete_response(std::string_view method) {
  constexpr FaultInfo kInfo{
      .name = "incomplete", .http_status = 502, .title = "Your upload did not arrive"};
  return plain_response(
      kInfo,
      paragraph("The connection broke before all of it had been sent, so the site got at most "
                "a part.") +
          paragraph("Send it again."),
      method);
}

std::string not_running_response(std::string_view method) {
  constexpr FaultInfo kInfo{
      .name = "not_running", .http_status = kUnavailable, .title = "Lanternhouse is not running"};
  return plain_response(kInfo,
                        paragraph("This window has lost its client, so nothing was sent.") +
                            paragraph("Try again. If it goes on, close this window and start "
                                      "Lanternhouse again."),
                        method);
}

std::string in_doubt_response(std::string_view method) {
  constexpr FaultInfo kInfo{
      .name = "in_doubt", .http_status = 502, .title = "Your request may have arrived"};
  return plain_response(
      kInfo,
      paragraph("The connection broke after the request was sent, and before any answer.") +
          paragraph("Check on the site whether it took effect before you send it again."),
      method);
}

}  // namespace lh
