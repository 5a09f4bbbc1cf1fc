#include "access/proxy_dial.h"

#include <fmt/core.h>

#include "crypto/base64.h"
#include "proxy/socks5.h"

namespace lh {
namespace {

// Tinyproxy gives the first for a wrong password.
constexpr unsigned kUnauthorised = 401;
constexpr unsigned kProxyLoginRequired = 407;

constexpr const char* kLoginRefused = "wants another user name or password";

}  // namespace

ProxyDial::ProxyDial(Loop& loop, UpstreamProxy proxy, const Endpoint& target,
                     const std::optional<Endpoint>& source, Done done)
    : proxy_(std::move(proxy)), target_(target), done_(std::move(done)) {
  const auto connected = [this](std::error_code error) {
    if (error) return fail("cannot be reached: " + error.message());
    if (proxy_.kind == UpstreamProxy::Kind::kSocks4) return ask_socks4();
    proxy_.kind == UpstreamProxy::Kind::kHttp ? ask_http() : greet_socks();
  };
  socket_ = Socket::connect(loop, proxy_.address, connected, source);
}

void ProxyDial::greet_socks() {
  Bytes greeting{socks5::kVersion, 1, socks5::kNoLogin};
  if (!proxy_.user.empty()) greeting = {socks5::kVersion, 2, socks5::kNoLogin, socks5::kPassword};
  exchange(greeting, 2, [this] {
    if (reply_[0] != socks5::kVersion) return fail("does not speak SOCKS5");
    if (reply_[1] == socks5::kNoLogin) return ask_socks();
    reply_[1] == socks5::kPassword && !proxy_.user.empty() ? log_in() : fail(kLoginRefused);
  });
}

void ProxyDial::log_in() {
  Bytes login{socks5::kLoginVersion};
  for (const std::string& field : {proxy_.user, proxy_.password}) {
    login.push_back(static_cast<std::uint8_t>(field.size()));
    append(login, bytes_of(field));
  }
  exchange(login, 2, [this] { reply_[1] == 0 ? ask_socks() : fail(kLoginRefused); });
}

void ProxyDial::ask_socks() {
  Bytes request{socks5::kVersion, socks5::kConnect, 0,
                target_.is_v4() ? socks5::kIpv4 : socks5::kIpv6};
  append(request, ByteSpan(target_.ip).last(target_.is_v4() ? 4 : 16));
  ByteArray<2> port{};
  store(port, target_.port);
  append(request, port);
  // As far as the first byte of the bound address, which for a name is its length.
  exchange(request, 5, [this] { read_socks_reply(); });
}

void ProxyDial::read_socks_reply() {
  const std::uint8_t type = reply_[3];
  if (reply_[1] != 0) return fail(fmt::format("refused a connection, with code {}", reply_[1]));
  if (type != socks5::kIpv4 && type != socks5::kIpv6 && type != socks5::kName)
    return fail("does not speak SOCKS5");
  const std::size_t rest = type == socks5::kName ? reply_[4] : (type == socks5::kIpv4 ? 3 : 15);
  receive(reply_.size() + rest + 2, [this] { succeed(); });
}

// An IPv6 address goes as a name, by SOCKS4a.
void ProxyDial::ask_socks4() {
  constexpr std::uint8_t kGranted = 90;
  constexpr ByteArray<4> kNameFollows{0, 0, 0, 1};
  Bytes request{4, socks5::kConnect, 0, 0};
  store(MutableBytes(request).last(2), target_.port);
  append(request, target_.is_v4() ? ByteSpan(target_.ip).last(4) : ByteSpan(kNameFollows));
  std::string texts = proxy_.user + '\0';
  if (const std::string text = target_.to_string(); !target_.is_v4()) {
    texts += text.substr(1, text.find(']') - 1) + '\0';
  }
  append(request, bytes_of(texts));
  exchange(request, 8, [this] {
    if (reply_[0] != 0) return fail("does not speak SOCKS4");
    if (reply_[1] == kGranted) return succeed();
    fail(fmt::format("refused a connection, with code {}", reply_[1]));
  });
}

void ProxyDial::ask_http() {
  std::string request = fmt::format("CONNECT {0} HTTP/1.1\r\nHost: {0}\r\n", target_.to_string());
  if (!proxy_.user.empty()) {
    request += "Proxy-Authorization: Basic " +
               base64(bytes_of(proxy_.user + ":" + proxy_.password)) + "\r\n";
  }
  http_reply_.emplace(HttpMessage::Kind::kResponseToHead);
  exchange(bytes_of(request + "\r\n"), 1, [this] { read_http_reply(); });
}

// Whoever dials speaks first on a link, so nothing follows the head of a success.
void ProxyDial::read_http_reply() {
  HttpMessage& reply = http_reply_.value();
  reply.take(reply_);
  ByteArray<1024> more{};
  while (reply.stage() == HttpMessage::Stage::kHead) {
    const Transfer got = socket_->read(more);
    if (got.status != Transfer::kDone) {
      reply_.clear();
      return receive(1, [this] { read_http_reply(); });
    }
    reply.take(ByteSpan(more).first(got.size));
  }
  if (reply.stage() == HttpMessage::Stage::kMalformed) return fail("does not speak HTTP");
  if (reply.status() == kUnauthorised || reply.status() == kProxyLoginRequired)
    return fail(kLoginRefused);
  if (reply.status() / 100 == 2) return succeed();
  fail(fmt::format("refused a connection, with status {}", reply.status()));
}

// A new connection always has room for one small message.
void ProxyDial::exchange(ByteSpan request, std::size_t size, const Task& then) {
  if (socket_->write(request).size != request.size()) return fail("hung up");
  reply_.clear();
  receive(size, then);
}

void ProxyDial::receive(std::size_t size, const Task& then) {
  socket_->when_readable([this, size, then] {
    const std::size_t had = reply_.size();
    reply_.resize(size);
    const Transfer got = socket_->read(MutableBytes(reply_).subspan(had));
    reply_.resize(had + got.size);
    if (got.status == Transfer::kEnded || got.status == Transfer::kFailed) return fail("hung up");
    reply_.size() == size ? then() : receive(size, then);
  });
}

void ProxyDial::succeed() { std::exchange(done_, nullptr)(std::move(socket_), ""); }

void ProxyDial::fail(const std::string& why) {
  socket_.reset();
  std::exchange(done_, nullptr)(nullptr, why);
}

}  // namespace lh
