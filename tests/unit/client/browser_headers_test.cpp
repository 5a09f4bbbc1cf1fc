#include "proxy/browser_headers.h"

#include <gtest/gtest.h>

#include "crypto/address.h"
#include "proxy/http_proxy.h"

namespace lh {
namespace {

HttpMessage message(HttpMessage::Kind kind, const std::string& head) {
  HttpMessage parsed(kind);
  parsed.take(bytes_of(head + "\r\n\r\n"));
  return parsed;
}

HttpMessage request(const std::string& header) {
  return message(HttpMessage::Kind::kRequest, "GET / HTTP/1.1\r\n" + header);
}

BrowserHeaders chromium_at(std::string_view host) {
  return {Digest{}, host, request("User-Agent: Mozilla/5.0 Chrome/156.0")};
}

std::string received(const BrowserHeaders& browser, const std::string& name,
                     const std::string& value) {
  HttpMessage response =
      message(HttpMessage::Kind::kResponse, "HTTP/1.1 200 OK\r\n" + name + ": " + value);
  browser.adapt_response(response);
  return response.header(name).value();
}

std::string sent(const BrowserHeaders& browser, const std::string& cookies) {
  HttpMessage asked = request("Cookie: " + cookies);
  browser.adapt_request(asked);
  return asked.header("cookie").value();
}

TEST(BrowserHeaders, ChromiumGetsNoAnswerToAFormThatItWouldRepeatItFor) {
  const HttpMessage form =
      message(HttpMessage::Kind::kRequest, "POST / HTTP/1.1\r\nUser-Agent: Chrome/156.0");
  const auto response = [](const std::string& status) {
    return message(HttpMessage::Kind::kResponse, "HTTP/1.1 " + status);
  };
  EXPECT_EQ(BrowserHeaders(Digest{}, "site", form).status_of(response("408 Late")), 504U);
  EXPECT_EQ(BrowserHeaders(Digest{}, "site", form).status_of(response("409 No")), 409U);
  EXPECT_EQ(chromium_at("site").status_of(response("408 Late")), 408U);
}

TEST(BrowserHeaders, RemovesOnlyTheUpgradeFromAPolicy) {
  EXPECT_EQ(received(chromium_at("a"), "content-security-policy",
                     "img-src 'self'; Upgrade-Insecure-Requests , upgrade-insecure-requests;"
                     "report-uri /upgrade-insecure-requests"),
            "img-src 'self'; , ;report-uri /upgrade-insecure-requests");
}

TEST(BrowserHeaders, AHostsCookieComesBackOnlyToThatHost) {
  const BrowserHeaders site = chromium_at("site");
  const std::string own = received(site, "set-cookie", "__Host-a=1.5");
  const std::string wide = received(site, "set-cookie", "__Secure-b=2");
  EXPECT_FALSE(own.starts_with("__") || wide.starts_with("__"));
  EXPECT_EQ(sent(site, "c.d=e.f; " + own + "; " + wide), "c.d=e.f; __Host-a=1.5; __Secure-b=2");
  EXPECT_EQ(sent(chromium_at("sub.site"), own + "; " + wide), own + "; __Secure-b=2");
  EXPECT_EQ(sent(site, "lantern.__Host-a=1"), "lantern.__Host-a=1");
  EXPECT_EQ(received(site, "set-cookie", "__Host-a=1; Domain=site"), "__Host-a=1; Domain=site");
}

TEST(BrowserHeaders, ChromiumKeepsPartitionedCookiesAndThoseThatNoScriptMaySet) {
  const BrowserHeaders site = chromium_at("site");
  EXPECT_EQ(received(site, "set-cookie", "partitioned=1; Partitioned ; Secure"),
            "partitioned=1; ; Secure");
  const std::string kept = received(site, "set-cookie", "__Http-c=1; HttpOnly; Domain=site");
  EXPECT_FALSE(kept.starts_with("__"));
  EXPECT_EQ(sent(chromium_at("sub.site"), kept.substr(0, kept.find(';'))), "__Http-c=1");
  EXPECT_EQ(received(site, "set-cookie", "__Http-c=1; Secure"), "__Http-c=1; Secure");
  EXPECT_EQ(sent(site, "lantern.__Http-c=1"), "lantern.__Http-c=1");
}

TEST(BrowserHeaders, FirefoxIsToldThatADownloadIsAnAttachment) {
  const auto disposition = [](const std::string& accept, const std::string& headers) {
    HttpMessage response = message(HttpMessage::Kind::kResponse, "HTTP/1.1 200 OK\r\n" + headers);
    BrowserHeaders(Digest{}, "site", request("Accept: " + accept)).adapt_response(response);
    return response.header("content-disposition").value_or("none");
  };
  const std::string download = "Content-Type: application/force-download";
  EXPECT_EQ(disposition("text/html,*/*", download), "attachment");
  for (const char* given : {"inline; filename=a.pdf", "filename=a.pdf"}) {
    EXPECT_EQ(disposition("text/html", download + "\r\nContent-Disposition: " + given),
              "attachment; filename=a.pdf");
  }
  EXPECT_EQ(disposition("*/*", download), "none");
  for (const std::string shown : {"Text/HTML; charset=utf-8", "application/pdf", "image/webp",
                                  "application/xhtml+xml", "application/json", ""}) {
    EXPECT_EQ(disposition("text/html", "Content-Type: " + shown), "none") << shown;
  }
}

TEST(BrowserHeaders, FirefoxGetsCookiesAsTheyAre) {
  const BrowserHeaders firefox(Digest{}, "site", request("User-Agent: Mozilla/5.0 Firefox/140.0"));
  EXPECT_EQ(received(firefox, "set-cookie", "__Host-a=1"), "__Host-a=1");
  EXPECT_EQ(sent(firefox, "lantern.__Secure-b=2"), "lantern.__Secure-b=2");
}

TEST(BrowserHeaders, ATunnelThatMayHoldAWebSocketStillCarriesTls) {
  const std::string host = format_address(IdentityKey(Secret::generate()).public_key());
  HttpProxy proxy(std::nullopt, Digest{});
  Bytes input =
      copy_of(bytes_of("CONNECT " + host + ":8443 HTTP/1.1\r\nUser-Agent: Chrome/156.0\r\n\r\n"));
  const Dialect::Step accepted = proxy.read(input);
  EXPECT_TRUE(text_of(accepted.reply).starts_with("HTTP/1.1 200 "));
  EXPECT_FALSE(accepted.destination || proxy.read(input).destination);

  const Bytes hello{0x16, 3, 1};
  input = hello;
  EXPECT_EQ(proxy.read(input).destination.value().port, 8443);
  EXPECT_EQ(proxy.early_bytes(input), hello);
  EXPECT_TRUE(proxy.acceptance().empty() && proxy.refusal({.fault = Fault::kRefused}).empty());
  EXPECT_EQ(proxy.common_prefix(), 0U);
}

}  // namespace
}  // namespace lh
