#pragma once

#include "crypto/hash.h"
#include "http/http_message.h"

namespace lh {

// The browser of `browse` is told to trust a site as it does HTTPS, and still goes by the URL's
// scheme in some things. This changes the headers of one exchange to make up for that.
//
// - Firefox heeds upgrade-insecure-requests, and then fetches nothing from port 80. That directive
//   is removed. It would guard nothing, since this browser can reach only services.
// - Chromium drops a cookie whose name begins with __Secure-, __Host- or __Http-. It is given such
//   a cookie under an alias, which is undone on the way back. That of a __Host- cookie is a secret
//   of its host, so that a subdomain's script cannot set one, and that of an __Http- cookie is
//   seen by no script.
// - Chromium drops a Partitioned cookie. It gets a plain one, which it sends from no other site.
//
// Firefox also saves a download unasked, where the window's end erases it, if it can show that file
// and the response does not call it an attachment. So the response is made to.
class BrowserHeaders {
 public:
  // `secret` is the same for as long as the browser keeps its cookies.
  BrowserHeaders(const Digest& secret, std::string_view host, const HttpMessage& request);

  bool has_aliases() const { return !host_alias_.empty(); }
  void adapt_request(HttpMessage& request) const;
  void adapt_response(HttpMessage& response) const;
  // Chromium takes a 408 for a stale connection, and sends even a form again on each that it has.
  unsigned status_of(const HttpMessage& response) const;

 private:
  // What goes before the name of that NAME=VALUE, if anything.
  std::string_view alias_for(std::string_view cookie) const;

  std::string adapted_cookie(const std::string& cookie) const;

  // Empty for a browser that needs no aliases.
  std::string host_alias_;
  std::string http_alias_;
  bool is_page_in_firefox_ = false;
  bool is_form_in_chromium_ = false;
};

}  // namespace lh
