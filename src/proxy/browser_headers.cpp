#include "proxy/browser_headers.h"

#include <fmt/format.h>

#include <functional>

#include "crypto/text.h"

namespace lh {
namespace {

// The same everywhere, since a script can see it.
constexpr std::string_view kSecureAlias = "lantern.";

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

}  // namespace

BrowserHeaders::BrowserHeaders(const Digest& secret, std::string_view host,
                               const HttpMessage& request) {
  if (request.header("user-agent").value_or("").find("Chrome/") == std::string::npos) return;
  const Digest tag = hash("cookie alias", {secret.bytes, bytes_of(lower_case(host))});
  host_alias_ = fmt::format("{:02x}.", fmt::join(ByteSpan(tag.bytes).first(12), ""));
}

std::string_view BrowserHeaders::alias_for(std::string_view cookie) const {
  const std::string lower = lower_case(cookie);
  if (host_alias_.empty()) return {};
  if (lower.starts_with("__secure-")) return kSecureAlias;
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
  response.change_header("set-cookie", [this](const std::string& cookie) {
    const std::string_view alias = alias_for(cookie);
    // No browser takes a __Host- cookie for a whole domain, and its alias would be seen there.
    bool has_domain = false;
    with_items_changed(cookie, ";", [&](std::string_view attribute) {
      has_domain |= lower_case(attribute).starts_with("domain");
      return attribute;
    });
    return has_domain && alias == host_alias_ ? cookie : std::string(alias) + cookie;
  });
}

}  // namespace lh
