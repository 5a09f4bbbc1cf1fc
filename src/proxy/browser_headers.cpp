#include "proxy/browser_headers.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>

#include "crypto/text.h"

namespace lh {
namespace {

// The same everywhere, since a script can see it.
constexpr std::string_view kSecureAlias = "lantern.";
constexpr unsigned kOk = 200;
constexpr unsigned kRequestTimeout = 408;
constexpr unsigned kGatewayTimeout = 504;

// Keeps the separators, and the space around each item.
std::string with_items_changed(std::string_view list, std::string_view separators,
                               const std::function<std::string_view(std::string_view)>& change) {
  std::string changed;
  while (!list.empty()) {
    const std::size_t gap =
        std::min(list.find_first_not_of(std::string(separators) + " \t"), list.size());
    const std::size_t end = std::min(list.find_first_of(separators, gap), list.size());
    changed.append(list.substr(0, gap)).append(change(list.substr(gap, end - gap)));
    list.remove_prefix(end);
  }
  return changed;
}

std::string secret_alias(const Digest& tag) {
  return fmt::format("{:02x}.", fmt::join(ByteSpan(tag.bytes).first(12), ""));
}

// Whether no browser shows a page of that type, whatever it then makes of the file's name.
bool is_download(std::string_view content_type) {
  const std::string type = lower_case(trimmed(content_type.substr(0, content_type.find(';'))));
  constexpr std::array kShown{"text/", "image/", "audio/", "video/", "multipart/"};
  constexpr std::array kShownEndings{"/pdf", "json", "xml", "script", "/ogg"};
  return type.find('/') != std::string::npos &&
         std::ranges::none_of(kShown, [&](const char* it) { return type.starts_with(it); }) &&
         std::ranges::none_of(kShownEndings, [&](const char* it) { return type.ends_with(it); });
}

void call_attachment(HttpMessage& response) {
  if (!response.header("content-disposition")) response.add_header("Content-Disposition", "");
  response.change_header("content-disposition", [](const std::string& value) {
    // Some sites give only a file's name.
    const std::size_t end = std::min(value.find_first_of(";="), value.size());
    return end < value.size() && value[end] == '=' ? "attachment; " + value
                                                   : "attachment" + value.substr(end);
  });
}

}  // namespace

BrowserHeaders::BrowserHeaders(const Digest& secret, std::string_view host,
                               const HttpMessage& request) {
  if (request.header("user-agent").value_or("").find("Chrome/") == std::string::npos) {
    is_page_in_firefox_ = request.header("accept").value_or("").starts_with("text/html");
    return;
  }
  is_form_in_chromium_ = request.method() != "GET" && request.method() != "HEAD";
  host_alias_ = secret_alias(hash("cookie alias", {secret.bytes, bytes_of(lower_case(host))}));
  http_alias_ = secret_alias(hash("http cookie alias", {secret.bytes}));
}

std::string_view BrowserHeaders::alias_for(std::string_view cookie) const {
  const std::string lower = lower_case(cookie);
  if (host_alias_.empty()) return {};
  if (lower.starts_with("__secure-")) return kSecureAlias;
  if (lower.starts_with("__http-")) return http_alias_;
  return lower.starts_with("__host-") ? host_alias_ : std::string_view();
}

void BrowserHeaders::adapt_request(HttpMessage& request) const {
  request.change_header("cookie", [this](const std::string& cookies) {
    return with_items_changed(cookies, ";", [this](std::string_view cookie) {
      const std::string_view plain = cookie.substr(cookie.find('.') + 1);
      return cookie.substr(0, cookie.size() - plain.size()) == alias_for(plain) ? plain : cookie;
    });
  });
}

void BrowserHeaders::adapt_response(HttpMessage& response) const {
  response.change_header("content-security-policy", [](const std::string& policies) {
    return with_items_changed(policies, ";,", [](std::string_view directive) {
      return lower_case(trimmed(directive)) == "upgrade-insecure-requests" ? "" : directive;
    });
  });
  if (has_aliases())
    response.change_header("set-cookie", [this](const auto& it) { return adapted_cookie(it); });
  if (is_page_in_firefox_ && response.status() == kOk &&
      is_download(response.header("content-type").value_or("")))
    call_attachment(response);
}

unsigned BrowserHeaders::status_of(const HttpMessage& response) const {
  return is_form_in_chromium_ && response.status() == kRequestTimeout ? kGatewayTimeout
                                                                      : response.status();
}

std::string BrowserHeaders::adapted_cookie(const std::string& cookie) const {
  const std::size_t pair = std::min(cookie.find(';'), cookie.size());
  bool has_domain = false;
  bool is_http_only = false;
  const std::string attributes =
      with_items_changed(std::string_view(cookie).substr(pair), ";", [&](std::string_view it) {
        const std::string name = lower_case(trimmed(it.substr(0, it.find('='))));
        has_domain |= name == "domain";
        is_http_only |= name == "httponly";
        return name == "partitioned" ? "" : it;
      });
  // No browser takes these, and their aliases would be seen by a subdomain or a script.
  const std::string_view alias = alias_for(cookie);
  if ((alias == host_alias_ && has_domain) || (alias == http_alias_ && !is_http_only))
    return cookie;
  return std::string(alias) + cookie.substr(0, pair) + attributes;
}

}  // namespace lh
