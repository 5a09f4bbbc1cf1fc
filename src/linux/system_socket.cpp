// The kernel's connections, and how they are dialled.
#include "linux/system_socket.h"

#include <linux/sockios.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <fstream>

#include "base/random.h"
#include "linux/congestion_control.h"
#include "linux/local_readers.h"
#include "linux/raw_address.h"
#include "linux/tcp_progress.h"

// The simulation defines this too, where all its stand-ins for curves and randomness need it. So
// the linker refuses any program that has one of those and a real socket.
extern "C" const char lanternhouse_is_real_or_simulated = 'r';

namespace lh {
namespace {

constexpr int kEthernetMtu = 1500;
// IPv6's least packet of 1,280 bytes, less its header and TCP's.
constexpr int kSafeSegment = 1220;
// A writer's buffer starts at some tens of segments, which on loopback have 64 kB each. It then
// grows with what the reader lets it have in flight. This segment just fits in 16 KiB with the
// kernel's notes.
constexpr int kLoopbackSegment = 15600;
// It may double, but no more, since the handshake then offers no scaling. That passes about 1 GB/s.
// Being well within the buffer, it does not shrink for a few unread bytes: see `had_sent_all`.
constexpr int kLoopbackWindow = 32 << 10;
// The size at which a reader's buffer starts. Within that round trip it passes 100 MB/s.
constexpr int kSteadyBuffer = 64 << 10;
constexpr Duration kNearby = 600us;
// With kIdleBeforeProbes, an idle peer that has vanished is given up after 85 s.
constexpr int kProbes = 9;
// The same while bytes are owed. TCP_USER_TIMEOUT would also cut a reader that has only paused.
constexpr Duration kLongestSilence = 80s;
constexpr Duration kSilenceCheckGap = 10s;
// TCP_RTO_MAX_MS, since Linux 6.15. Before that, probes of a full window get two minutes apart.
constexpr int kLongestRetryOption = 44;
constexpr int kLongestRetryMilliseconds = 30'000;
// TCP_RTO_MIN_US, of the same release.
constexpr int kShortestRetryOption = 45;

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

// The kernel chooses no port that is in TIME-WAIT with that peer, but accepts one that is asked
// for, since TCP's timestamps keep the two connections apart. It may then choose that port for no
// other peer either, so only the last quarter of its range is used.
bool bind_to_any_used_port(int opened, const Endpoint& peer) {
  std::uint16_t first = 0;
  std::uint16_t last = 0;
  std::ifstream("/proc/sys/net/ipv4/ip_local_port_range") >> first >> last;
  if (first == 0 || last < first) return false;
  Endpoint source = Endpoint::parse(peer.is_v4() ? "0.0.0.0:1" : "[::]:1").value();
  source.port = static_cast<std::uint16_t>(last - Random().below(((last - first) / 4) + 1));
  return RawAddress(source).apply(bind, opened);
}

std::optional<std::error_code> begin(int opened, const SocketAddress& address,
                                     const RawAddress& raw, Dialling::Close close,
                                     const std::optional<Endpoint>& source) {
  if (opened < 0) return last_error();
  if (close == Dialling::Close::kWithReset) {
    set_reset_on_close(opened, true);
    limit_unread_on_loopback(opened, address);
  }
  if (raw.family() != AF_UNIX) set_stream_options(opened);
  keep_packets_small(opened, address, raw);
  if (source) {
    // The port is then chosen with the peer in mind, so that one can serve for many peers.
    set_option(opened, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, 1);
    if (!RawAddress(*source).apply(bind, opened)) return last_error();
  }
  const Endpoint* peer = std::get_if<Endpoint>(&address);
  const bool reuses_ports = close == Dialling::Close::kWithReset && peer != nullptr && !source;
  if (reuses_ports) set_option(opened, SOL_SOCKET, SO_REUSEADDR, 1);
  if (raw.apply(::connect, opened)) return std::error_code();
  if (errno == EADDRNOTAVAIL && reuses_ports) {
    if (!bind_to_any_used_port(opened, *peer))
      return std::make_error_code(std::errc::address_not_available);
    if (raw.apply(::connect, opened)) return std::error_code();
  }
  return errno == EINPROGRESS ? std::nullopt : std::optional(last_error());
}

class SystemSocket final : public Socket {
 public:
  SystemSocket(SystemLoop& loop, int descriptor, LocalReaders& readers, const Endpoint& caller = {})
      : loop_(loop), watch_(loop, descriptor), readers_(readers), caller_(caller) {}

  Transfer read(MutableBytes into) override {
    const Transfer got = outcome(recv(descriptor(), into.data(), into.size(), MSG_DONTWAIT));
    if (got.status == Transfer::kFailed) note_error(errno);
    return got.status == Transfer::kEnded && is_cut(error_) ? Transfer{Transfer::kFailed} : got;
  }
  Transfer write(ByteSpan bytes) override {
    const Transfer put =
        outcome(send(descriptor(), bytes.data(), bytes.size(), MSG_DONTWAIT | MSG_NOSIGNAL));
    if (put.status == Transfer::kFailed) note_error(errno);
    if (put.status == Transfer::kDone) {
      all_read_ = false;
      progress_.note_write();
      check_silence_later();
    }
    return put;
  }
  void when_readable(Task task) override { watch_.when(Watch::kReadable, std::move(task)); }
  void when_writable(Task task) override { watch_.when(Watch::kWritable, std::move(task)); }
  void when_broken(Task task) override { watch_.when(Watch::kBroken, std::move(task)); }
  bool was_reset() const override {
    // A peer that ended, closed and has been forgotten answers a probe so. That loses nothing.
    if (error() == EPIPE && silence_check_ && owed() == 0) return info().tcpi_probes == 0;
    return error_ != 0;
  }
  bool was_cut() const { return is_cut(error()); }
  // A peer may accept, send and reset before this is asked. That dial has worked.
  std::error_code dial_error() {
    if (error() == EPIPE) error_ = ECONNRESET;
    return {error_ == ECONNRESET ? 0 : error_, std::generic_category()};
  }

  Delivery delivery() const override {
    const std::uint8_t state = info().tcpi_state;
    // A write to a Unix socket goes straight into the reader's queue.
    if (state == kNotTcp) return was_cut() ? Delivery::kLost : Delivery::kDone;
    if (state != TCP_CLOSE) return owed() > 0 ? Delivery::kPending : Delivery::kDone;
    // The end counts as a byte. A peer that closed long ago answers it with a reset.
    return owed() > (sent_end_ ? 1 : 0) ? Delivery::kLost : Delivery::kDone;
  }
  ReadState reading() override {
    if (!all_read_) {
      const ReadState reading = info().tcpi_state == kNotTcp ? unix_reading() : tcp_reading();
      all_read_ = reading == ReadState::kRead;
      return reading;
    }
    return delivery() == Delivery::kPending ? ReadState::kPending : ReadState::kRead;
  }
  void follow_reader() override {
    if (follower_) return;
    if (const auto there = remote()) {
      follower_ = std::make_unique<LocalReaders::Follower>(readers_, *there, own_end_of(*this));
    }
  }
  Unread left_unread() override {
    // In this order, so that bytes on their way may count twice, and never not at all.
    const auto here = static_cast<std::size_t>(owed());
    if (info().tcpi_state == kNotTcp) return {here, true};
    follow_reader();
    using Sight = LocalReaders::Follower::Sight;
    const Sight sight = follower_ ? follower_->look() : Sight();
    return {here + sight.unread, sight.state == Sight::kListed};
  }

  void shut_down_writing() override {
    sent_end_ |= shutdown(descriptor(), SHUT_WR) == 0;
    progress_.note_write();
    check_silence_later();
  }
  void reset_on_close(bool on) override { set_reset_on_close(descriptor(), on); }
  void limit_unsent(std::size_t bytes) override {
    set_option(descriptor(), IPPROTO_TCP, TCP_NOTSENT_LOWAT, static_cast<int>(bytes));
  }
  void limit_unread() override {
    const auto there = remote();
    if (there && !there->is_loopback() && progress().round_trip < kNearby)
      set_option(descriptor(), SOL_SOCKET, SO_RCVBUF, kSteadyBuffer);
  }
  void tolerate_loss() override {
    const auto there = remote();
    crosses_network_ = there && !there->is_loopback();
    if (crosses_network_) loop_.note_congestion_control(prefer_bbr(descriptor()));
  }
  void delay_acknowledgements() override {
    if (crosses_network_) set_option(descriptor(), IPPROTO_TCP, TCP_QUICKACK, 0);
  }
  void repeat_after(Duration slack) override {
    if (!crosses_network_) return;
    set_option(descriptor(), IPPROTO_TCP, kShortestRetryOption, static_cast<int>(slack / 1us));
  }
  void keep_alive(std::chrono::seconds idle) override {
    set_option(descriptor(), IPPROTO_TCP, TCP_KEEPIDLE, static_cast<int>(idle.count()));
    set_option(descriptor(), IPPROTO_TCP, TCP_KEEPINTVL,
               static_cast<int>(std::min(idle / 8, kLongestProbeGap).count()));
    set_option(descriptor(), SOL_SOCKET, SO_KEEPALIVE, 1);
  }
  void reset_if_peer_vanishes() override {
    const auto here = ask_endpoint(getsockname, descriptor());
    if (!here || here->is_loopback()) return;
    keep_alive(kIdleBeforeProbes);
    set_option(descriptor(), IPPROTO_TCP, TCP_KEEPCNT, kProbes);
    set_option(descriptor(), IPPROTO_TCP, kLongestRetryOption, kLongestRetryMilliseconds);
    silence_check_ = std::make_unique<Timer>(loop_);
  }
  Progress progress() const override { return progress_.of(descriptor()); }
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

  const Endpoint& caller() const { return caller_; }

 private:
  static constexpr std::uint8_t kNotTcp = 0;

  // After the peer's end the error is EPIPE.
  static bool is_cut(int error) { return error != 0 && error != EPIPE; }
  void note_error(int code) const {
    if (code != 0 && !is_cut(error_)) error_ = code;
  }
  int error() const {
    int code = 0;
    socklen_t size = sizeof code;
    note_error(getsockopt(descriptor(), SOL_SOCKET, SO_ERROR, &code, &size) == 0 ? code : errno);
    return error_;
  }
  // All zeros for any other socket.
  tcp_info info() const {
    tcp_info info{};
    socklen_t size = sizeof info;
    getsockopt(descriptor(), IPPROTO_TCP, TCP_INFO, &info, &size);
    return info;
  }
  // What TCP has not had acknowledged, or the peer of a Unix socket has not read.
  int owed() const {
    int size = 0;
    ioctl(descriptor(), SIOCOUTQ, &size);
    return size;
  }

  ReadState unix_reading() {
    // In this order, since a close sets the error before it empties the queue.
    const bool empty = owed() == 0;
    if (was_cut()) return ReadState::kLost;
    if (empty) return ReadState::kRead;
    pollfd both_ended{descriptor(), 0, 0};
    return poll(&both_ended, 1, 0) == 1 ? after_waiting(ReadState::kUnseen) : ReadState::kPending;
  }

  ReadState tcp_reading() {
    using Sight = LocalReaders::Follower::Sight;
    // In this order, since an empty queue says nothing of bytes that have yet to reach it.
    const Delivery arrival = delivery();
    if (arrival == Delivery::kPending) return ReadState::kPending;
    const bool has_end = sent_end_ && owed() == 0;
    const Sight sight = follower_ ? follower_->look() : Sight();
    const bool empty = arrival == Delivery::kDone && sight.unread <= (has_end ? 1 : 0);
    // A reset that only answers our end says nothing of the bytes before it.
    const auto unseen = [&] {
      const bool reset = was_reset() && (has_end || !sent_end_);
      return reset ? ReadState::kLost : unseen_reading(arrival);
    };
    switch (sight.state) {
      case Sight::kUnknown:
        return unseen();
      case Sight::kListed:
        return empty ? ReadState::kRead : ReadState::kPending;
      case Sight::kOutOfSight:
        return after_waiting(unseen());
      case Sight::kClosed:
        return empty ? ReadState::kRead : ReadState::kLost;
      case Sight::kWiped:
        return ReadState::kUnseen;
      case Sight::kNeverAccepted:
        break;
    }
    return ReadState::kLost;
  }

  ReadState after_waiting(ReadState reading) {
    if (!out_of_sight_since_) out_of_sight_since_ = loop_.now();
    return loop_.now() - *out_of_sight_since_ < kLongestOutOfSight ? ReadState::kPending : reading;
  }

  void check_silence_later() {
    if (!silence_check_ || silence_check_->running()) return;
    silence_check_->start(kSilenceCheckGap, [this] {
      const tcp_info now = info();
      if (now.tcpi_state == TCP_CLOSE || owed() == 0) return;
      const Duration silence = now.tcpi_last_ack_recv * 1ms;
      const Duration since_sent = now.tcpi_last_data_sent * 1ms;
      const bool unanswered = now.tcpi_probes > 1 || (since_sent > 2s && since_sent < silence);
      unanswered&& silence >= kLongestSilence ? abort_unseen(*this) : check_silence_later();
    });
  }

  SystemLoop& loop_;
  Watch watch_;
  mutable TcpProgress progress_;
  LocalReaders& readers_;
  const Endpoint caller_;
  std::unique_ptr<LocalReaders::Follower> follower_;
  std::optional<Time> out_of_sight_since_;
  // Only if its peer can vanish.
  std::unique_ptr<Timer> silence_check_;
  // The kernel reports an error once, and then shows a reader a clean end.
  mutable int error_ = 0;
  bool crosses_network_ = false;
  bool sent_end_ = false;
  bool all_read_ = true;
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
    made->when_writable([&socket = *made, done = std::move(done)] { done(socket.dial_error()); });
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

void set_stream_options(int descriptor) {
  set_option(descriptor, IPPROTO_TCP, TCP_NODELAY, 1);
  // Or a read would pass over a byte that was sent as urgent, and leave a silent gap.
  set_option(descriptor, SOL_SOCKET, SO_OOBINLINE, 1);
}

void limit_unread_on_loopback(int descriptor, const SocketAddress& address) {
  const Endpoint* endpoint = std::get_if<Endpoint>(&address);
  if (endpoint == nullptr || !endpoint->is_loopback()) return;
  set_option(descriptor, IPPROTO_TCP, TCP_MAXSEG, kLoopbackSegment);
  set_option(descriptor, SOL_SOCKET, SO_RCVBUF, kSteadyBuffer);
  set_option(descriptor, IPPROTO_TCP, TCP_WINDOW_CLAMP, kLoopbackWindow);
}

int descriptor_of(const Socket& socket) {
  return dynamic_cast<const SystemSocket&>(socket).descriptor();
}

Endpoint own_end_of(const Socket& socket) {
  return ask_endpoint(getsockname, descriptor_of(socket)).value_or(Endpoint{});
}

Endpoint caller_of(const Socket& socket) {
  return dynamic_cast<const SystemSocket&>(socket).caller();
}

bool was_cut(const Socket& socket) { return dynamic_cast<const SystemSocket&>(socket).was_cut(); }

void abort_unseen(const Socket& socket) {
  const sockaddr nowhere{.sa_family = AF_UNSPEC};
  std::ignore = ::connect(descriptor_of(socket), &nowhere, sizeof nowhere);
}

std::unique_ptr<Socket> adopt_accepted(SystemLoop& loop, int descriptor, const Endpoint& caller) {
  return std::make_unique<SystemSocket>(loop, descriptor, loop.local_readers(), caller);
}

std::unique_ptr<Socket> SystemLoop::adopt(int descriptor) {
  return std::make_unique<SystemSocket>(*this, descriptor, local_readers());
}

bool SystemLoop::has_route(const Endpoint& to) const {
  return route_mtu(RawAddress(to)).has_value();
}

std::string SystemLoop::congestion_control() const {
  return congestion_control_.empty() ? best_congestion_control() : congestion_control_;
}

bool can_dial_from(const Endpoint& source) {
  const RawAddress raw(source);
  const int opened = socket(raw.family(), kSocketType, 0);
  const bool bound = raw.apply(bind, opened);
  close(opened);
  return bound;
}

}  // namespace lh
