// The kernel's connections, and how they are dialled.
#include "runtime/system_socket.h"

#include <linux/sockios.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <unistd.h>

#include "base/backoff.h"
#include "runtime/local_readers.h"
#include "runtime/raw_address.h"

// The simulation defines this too, where all its stand-ins for curves and randomness need it. So
// the linker refuses any program that has one of those and a real socket.
extern "C" const char lanternhouse_is_real_or_simulated = 'r';

namespace lh {
namespace {

constexpr int kEthernetMtu = 1500;
// IPv6's least packet of 1,280 bytes, less its header and TCP's.
constexpr int kSafeSegment = 1220;
// The kernel has no event for an acknowledgement, so it is asked, ever more seldom.
constexpr Duration kFirstLook = 1ms;
constexpr Duration kSlowestLook = 250ms;

// Of a Unix socket.
UserId peer_user(int descriptor) {
  ucred peer{};
  socklen_t size = sizeof peer;
  const bool known = getsockopt(descriptor, SOL_SOCKET, SO_PEERCRED, &peer, &size) == 0;
  return known ? peer.uid : kUnknownUser;
}

Transfer outcome(ssize_t size) {
  if (size > 0) return {Transfer::kDone, static_cast<std::size_t>(size)};
  if (size == 0) return {Transfer::kEnded};
  return {errno == EAGAIN ? Transfer::kWouldBlock : Transfer::kFailed};
}

void set_reset_on_close(int descriptor, bool on) {
  set_option(descriptor, SOL_SOCKET, SO_LINGER, linger{.l_onoff = on ? 1 : 0, .l_linger = 0});
}

// The largest packet that this machine would send there. It sends none. Nothing without a route.
std::optional<int> route_mtu(const RawAddress& raw) {
  const int opened = socket(raw.family(), SOCK_DGRAM | SOCK_CLOEXEC, 0);
  const bool v4 = raw.family() == AF_INET;
  int mtu = 0;
  socklen_t size = sizeof mtu;
  const bool routed = raw.apply(::connect, opened);
  if (routed)
    getsockopt(opened, v4 ? IPPROTO_IP : IPPROTO_IPV6, v4 ? IP_MTU : IPV6_MTU, &mtu, &size);
  close(opened);
  return routed ? std::optional(mtu) : std::nullopt;
}

// A tunnel on the way may drop full-sized packets and say nothing, and TCP then hangs for good. So
// packets are kept to the size that every path must carry, in both directions. A route with jumbo
// frames is a network that somebody has set up to carry them.
void keep_packets_small(int opened, const SocketAddress& address, const RawAddress& raw) {
  const Endpoint* endpoint = std::get_if<Endpoint>(&address);
  if (endpoint == nullptr || endpoint->is_loopback() || route_mtu(raw) > kEthernetMtu) return;
  set_option(opened, IPPROTO_TCP, TCP_MAXSEG, kSafeSegment);
}

std::optional<std::error_code> begin(int opened, const SocketAddress& address,
                                     const RawAddress& raw, Dialling::Close close,
                                     const std::optional<Endpoint>& source) {
  if (opened < 0) return last_error();
  if (close == Dialling::Close::kWithReset) set_reset_on_close(opened, true);
  if (raw.family() != AF_UNIX) set_option(opened, IPPROTO_TCP, TCP_NODELAY, 1);
  keep_packets_small(opened, address, raw);
  if (source) {
    // The port is then chosen with the peer in mind, so that one can serve for many peers.
    set_option(opened, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, 1);
    if (!RawAddress(*source).apply(bind, opened)) return last_error();
  }
  if (raw.apply(::connect, opened)) return std::error_code();
  return errno == EINPROGRESS ? std::nullopt : std::optional(last_error());
}

class SystemSocket final : public Socket {
 public:
  SystemSocket(SystemLoop& loop, int descriptor, LocalReaders& readers)
      : watch_(loop, descriptor), next_look_(loop), readers_(readers) {}

  Transfer read(MutableBytes into) override {
    const Transfer got = outcome(recv(descriptor(), into.data(), into.size(), MSG_DONTWAIT));
    return got.status == Transfer::kEnded && (born_reset_ || cut_) ? Transfer{Transfer::kFailed}
                                                                   : got;
  }
  Transfer write(ByteSpan bytes) override {
    const Transfer put =
        outcome(send(descriptor(), bytes.data(), bytes.size(), MSG_DONTWAIT | MSG_NOSIGNAL));
    // After the peer's end the error is EPIPE.
    cut_ |= put.status == Transfer::kFailed && errno != EPIPE;
    return put;
  }
  void when_readable(Task task) override { watch_.when(Watch::kReadable, std::move(task)); }
  void when_writable(Task task) override { watch_.when(Watch::kWritable, std::move(task)); }
  void when_broken(Task task) override { watch_.when(Watch::kBroken, std::move(task)); }
  bool was_reset() const override {
    // Not SO_ERROR, which clears the error, so that the next read would report a clean end.
    pollfd state{descriptor(), 0, 0};
    return born_reset_ || (poll(&state, 1, 0) == 1 && (state.revents & POLLERR) != 0);
  }
  // A peer may accept, send and reset before this is asked. That dial has worked, and since asking
  // clears the error, the reset is remembered here.
  std::error_code take_dial_error() {
    int code = 0;
    socklen_t size = sizeof code;
    if (getsockopt(descriptor(), SOL_SOCKET, SO_ERROR, &code, &size) != 0) code = errno;
    born_reset_ = code == ECONNRESET || code == EPIPE;
    return {born_reset_ ? 0 : code, std::generic_category()};
  }

  Delivery delivery() const override {
    tcp_info info{};
    socklen_t size = sizeof info;
    const bool tcp = getsockopt(descriptor(), IPPROTO_TCP, TCP_INFO, &info, &size) == 0;
    int owed = 0;
    ioctl(descriptor(), SIOCOUTQ, &owed);
    // A write to a Unix socket goes straight into the reader's queue, and is owed until it is read.
    if (!tcp && was_reset()) return Delivery::kLost;
    if (!tcp) return awaits_reading_ && owed > 0 ? Delivery::kPending : Delivery::kDone;
    if (info.tcpi_state != TCP_CLOSE) {
      if (owed > 0 || peer_has_unread()) return Delivery::kPending;
    } else {
      if (awaits_reading_ && (!sent_end_ || (follower_ && was_reset()))) return Delivery::kLost;
      // The end counts as a byte. A peer that closed long ago answers it with a reset.
      if (owed > (sent_end_ ? 1 : 0)) return Delivery::kLost;
    }
    return awaits_reading_ && follower_ ? follower_->delivery() : Delivery::kDone;
  }
  void await_reading(bool on) override { awaits_reading_ = on; }
  void when_settled(Task task) override { look(0, std::move(task)); }

  void shut_down_writing() override {
    if (awaits_reading_ && !sent_end_ && delivery() == Delivery::kPending) {
      const Endpoint here = ask_endpoint(getsockname, descriptor()).value_or(Endpoint{});
      if (const auto there = remote()) {
        follower_ = std::make_unique<LocalReaders::Follower>(readers_, *there, here);
      }
    }
    sent_end_ |= shutdown(descriptor(), SHUT_WR) == 0;
  }
  void reset_on_close(bool on) override { set_reset_on_close(descriptor(), on); }
  void limit_unsent(std::size_t bytes) override {
    set_option(descriptor(), IPPROTO_TCP, TCP_NOTSENT_LOWAT, static_cast<int>(bytes));
  }
  void keep_alive(std::chrono::seconds idle) override {
    set_option(descriptor(), IPPROTO_TCP, TCP_KEEPIDLE, static_cast<int>(idle.count()));
    set_option(descriptor(), IPPROTO_TCP, TCP_KEEPINTVL,
               static_cast<int>(std::min(idle / 8, kLongestProbeGap).count()));
    set_option(descriptor(), SOL_SOCKET, SO_KEEPALIVE, 1);
  }
  Progress progress() const override {
    tcp_info info{};  // If the call fails, zeros say that nothing is owed.
    socklen_t size = sizeof info;
    getsockopt(descriptor(), IPPROTO_TCP, TCP_INFO, &info, &size);
    return {info.tcpi_rtt * 1us, info.tcpi_unacked > 0, info.tcpi_last_ack_recv * 1ms};
  }
  std::optional<Endpoint> remote() const override {
    return ask_endpoint(getpeername, descriptor());
  }
  std::optional<UserId> user() const override {
    const auto here = ask_endpoint(getsockname, descriptor());
    if (!here) return peer_user(descriptor());
    const auto there = remote();
    if (!there) return kGoneUser;
    const bool local = there->is_loopback() || there->ip == here->ip;
    return user_at(*there, *here).value_or(local ? kGoneUser : kUnknownUser);
  }

  const Lifetime& lifetime() const { return watch_.lifetime(); }
  int descriptor() const { return watch_.descriptor(); }

 private:
  bool peer_has_unread() const {
    if (!awaits_reading_ || sent_end_) return false;
    const auto there = remote();
    const auto here = ask_endpoint(getsockname, descriptor());
    // If it has gone, it has just sent a reset.
    return !here || !there || readers_.unread(*there, *here) > 0 || was_reset();
  }
  void look(std::int64_t looks, Task task) {
    next_look_.start(doubled(kFirstLook, looks, kSlowestLook),
                     [this, looks, task = std::move(task)] {
                       delivery() == Delivery::kPending ? look(looks + 1, task) : task();
                     });
  }

  Watch watch_;
  Timer next_look_;
  LocalReaders& readers_;
  bool sent_end_ = false;
  // If that was before the peer had read everything.
  std::unique_ptr<LocalReaders::Follower> follower_;
  bool born_reset_ = false;
  // A write has used up the error, after which the kernel shows a reader a clean end.
  bool cut_ = false;
  bool awaits_reading_ = false;
};

class SystemDialling final : public Dialling {
 public:
  SystemDialling(SystemLoop& loop, int descriptor, const SocketAddress& address, Close close,
                 const std::optional<Endpoint>& source, LocalReaders& readers)
      : loop_(loop),
        descriptor_(descriptor),
        readers_(readers),
        outcome_(begin(descriptor_, address, RawAddress(address), close, source)) {}
  ~SystemDialling() override {
    if (descriptor_ >= 0) close(descriptor_);
  }

  std::unique_ptr<Socket> finish(Socket::Connected done) override {
    const int opened = std::exchange(descriptor_, -1);
    auto made = std::make_unique<SystemSocket>(loop_, opened, readers_);
    if (const auto error = outcome_) {
      loop_.defer(made->lifetime().guard([done = std::move(done), error] { done(*error); }));
      return made;
    }
    made->when_writable(
        [&socket = *made, done = std::move(done)] { done(socket.take_dial_error()); });
    return made;
  }

 private:
  SystemLoop& loop_;
  int descriptor_;
  LocalReaders& readers_;
  // Empty while the kernel is still at it.
  std::optional<std::error_code> outcome_;
};

}  // namespace

std::unique_ptr<Dialling> SystemLoop::dial(const SocketAddress& address, Dialling::Close close,
                                           const std::optional<Endpoint>& source) {
  return std::make_unique<SystemDialling>(*this, open_for(address), address, close, source,
                                          local_readers());
}

std::unique_ptr<Dialling> dial_on(SystemLoop& loop, int descriptor, const Endpoint& address,
                                  const Endpoint& source, LocalReaders& readers) {
  return std::make_unique<SystemDialling>(loop, descriptor, address, Dialling::Close::kWithReset,
                                          source, readers);
}

int descriptor_of(const Socket& socket) {
  return dynamic_cast<const SystemSocket&>(socket).descriptor();
}

Endpoint own_end_of(const Socket& socket) {
  return ask_endpoint(getsockname, descriptor_of(socket)).value_or(Endpoint{});
}

// Not getpeername, which fails after a reset.
Endpoint caller_of(const Socket& socket) {
  const auto ask = [](int descriptor, sockaddr* raw, socklen_t* size) {
    *size = sizeof(sockaddr_in);
    return getsockopt(descriptor, SOL_SOCKET, SO_PEERNAME, raw, size);
  };
  return ask_endpoint(ask, descriptor_of(socket)).value_or(Endpoint{});
}

std::unique_ptr<Socket> SystemLoop::adopt(int descriptor) {
  return std::make_unique<SystemSocket>(*this, descriptor, local_readers());
}

bool SystemLoop::has_route(const Endpoint& to) const {
  return route_mtu(RawAddress(to)).has_value();
}

bool can_dial_from(const Endpoint& source) {
  const RawAddress raw(source);
  const int opened = socket(raw.family(), kSocketType, 0);
  const bool bound = raw.apply(bind, opened);
  close(opened);
  return bound;
}

}  // namespace lh
