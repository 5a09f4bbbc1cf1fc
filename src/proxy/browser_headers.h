#pragma once

#include "crypto/hash.h"
#include "http/http_message.h"

namespace lh {

// The browser of `browse` is told to trust a site as it does HTTPS, and still goes by the URL's
// scheme in two things. This changes the headers of one exchange to make up for that.
//
// - Firefox heeds upgrade-insecure-requests, and then fetches nothing from port 80. That directive
//   is removed. It would guard nothing, since this browser can reach only services.
// - Chromium drops a cookie whose name begins with __Secure- or __Host-. It is given such a cookie
//   under an alias, which is undone on the way back. That of a __Host- cookie is a secret of its
//   host, so that a subdomain's script cannot set one.
class BrowserHeaders {
 public:
  // `secret` is the same for as long as the browser keeps its cookies.
  BrowserHeaders(const Digest& secret, std::string_view host, const HttpMessage& request);

  bool has_aliases() const { return !host_alias_.empty(); }
  void adapt_request(HttpMessage& request) const;
  void adapt_response(HttpMessage& response) const;

 private:
  // What goes before the name of that NAME=VALUE, if anything.
  std::string_view alias_for(std::string_view cookie) const;

  // Empty for a browser that needs no aliases.
  std::string host_alias_;
};

}  // namespace lh
