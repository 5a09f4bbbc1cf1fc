#pragma once

#include "http/http_message.h"
#include "runtime/loop.h"

namespace lh {

struct UpstreamProxy {
  // SOCKS4 is for transports alone, and has no password.
  enum class Kind : std::uint8_t { kSocks5, kHttp, kSocks4 };
  // For each of the user and the password, as SOCKS5 has it.
  static constexpr std::size_t kLongestCredential = 255;

  Kind kind = Kind::kSocks5;
  Endpoint address;
  // Empty for none.
  std::string user;
  std::string password;
};

// Asks a proxy for a connection. It has no time limit of its own.
class ProxyDial {
 public:
  // The connection, or null and what the proxy did, such as "refused the password".
  using Done = std::function<void(std::unique_ptr<Socket>, const std::string& failure)>;

  ProxyDial(Loop& loop, UpstreamProxy proxy, const Endpoint& target,
            const std::optional<Endpoint>& source, Done done);
  ProxyDial(const ProxyDial&) = delete;
  ProxyDial& operator=(const ProxyDial&) = delete;

 private:
  void greet_socks();
  void log_in();
  void ask_socks();
  void read_socks_reply();
  void ask_socks4();
  void ask_http();
  void read_http_reply();
  // Sends `request`, and runs `then` with exactly `size` new bytes in `reply_`.
  void exchange(ByteSpan request, std::size_t size, const Task& then);
  void receive(std::size_t size, const Task& then);
  void succeed();
  void fail(const std::string& why);

  const UpstreamProxy proxy_;
  const Endpoint target_;
  Done done_;
  std::unique_ptr<Socket> socket_;
  Bytes reply_;
  std::optional<HttpMessage> http_reply_;
};

}  // namespace lh
