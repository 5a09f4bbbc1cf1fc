#pragma once

#include "http/http_message.h"
#include "proxy/browser_headers.h"
#include "proxy/dialect.h"

namespace lh {

// The server's side of an HTTP proxy: CONNECT, and plain requests for an http:// or ws:// URL. It
// adds no header but Host and "Connection: close". Any Proxy-Authorization is accepted: it only
// says which visits to keep apart, and is never passed on.
class HttpProxy : public Dialect {
 public:
  // A browser keeps cookies and scripts under a name, whatever that leads to. So with `site`, a
  // request by a name that leads anywhere else is not passed on, but redirected to the address.
  // `browser_secret` is for the proxy of `browse`: see BrowserHeaders.
  explicit HttpProxy(const std::optional<ServiceKey>& site = std::nullopt,
                     const std::optional<Digest>& browser_secret = std::nullopt)
      : site_(site), browser_secret_(browser_secret) {}

  Step read(Bytes& input) override;
  Bytes acceptance() const override;
  Bytes refusal(const Failure& failure) const override;
  std::size_t common_prefix() const override;
  Bytes early_bytes(const Bytes& input) const override;
  std::unique_ptr<Pipe> filter(std::unique_ptr<Pipe> application, Bytes& input,
                               std::size_t sent) override;

 private:
  bool tunnelling() const { return request_.method() == "CONNECT"; }
  bool awaits_acceptance() const { return tunnelling() && accepted_tunnel_.empty(); }
  bool is_safe() const { return request_.method() == "GET" || request_.method() == "HEAD"; }
  Digest identity() const;
  std::string head() const;
  // Fills in what follows, and returns the port. Nothing if the target is not one for a proxy.
  std::optional<std::uint16_t> read_target();

  const std::optional<ServiceKey> site_;
  const std::optional<Digest> browser_secret_;
  std::optional<BrowserHeaders> browser_;
  HttpMessage request_{HttpMessage::Kind::kRequest};
  // The target of a CONNECT that was accepted at once, since it may hold a WebSocket's request.
  std::string accepted_tunnel_;
  std::string host_;
  // What follows the host in the URL.
  std::string port_and_path_;
  // For a plain request: its first line and Host header, as the service is to get them.
  std::string opening_;
};

}  // namespace lh
