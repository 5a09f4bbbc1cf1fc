// Winsock's connections and listeners.
#include "system/sockets.h"

#include <fmt/core.h>

#include <list>

#include "base/error.h"
#include "system/acceptor.h"
#include "system/reader_pace.h"
#include "windows/named_pipe.h"
#include "windows/tcp_table.h"
#include "windows/winsock.h"
// This needs the types of Winsock.
#include <mstcpip.h>

namespace lh {
namespace {

constexpr Duration kLongestFirstWord = 100ms;

int size_of(ByteSpan bytes) {
  return static_cast<int>(std::min<std::size_t>(bytes.size(), INT_MAX));
}

class TcpSocket final : public Socket {
 public:
  TcpSocket(SystemLoop& loop, int descriptor) : loop_(loop), watch_(loop, descriptor) {}

  Transfer read(MutableBytes into) override {
    const int size = recv(descriptor(), reinterpret_cast<char*>(into.data()), size_of(into), 0);
    if (size == 0) return {was_reset() ? Transfer::kFailed : Transfer::kEnded};
    return outcome(size);
  }
  Transfer write(ByteSpan bytes) override {
    const Transfer put =
        outcome(send(descriptor(), reinterpret_cast<const char*>(bytes.data()), size_of(bytes), 0));
    written_ += put.size;
    if (put.status == Transfer::kDone) pace_.took(loop_.now());
    if (put.status == Transfer::kWouldBlock) pace_.is_behind(loop_.now());
    return put;
  }
  void when_readable(Task task) override { watch_.when(Watch::kReadable, std::move(task)); }
  void when_writable(Task task) override { watch_.when(Watch::kWritable, std::move(task)); }
  void when_broken(Task task) override { watch_.when(Watch::kBroken, std::move(task)); }
  bool was_reset() const override { return failed_ = failed_ || has_error(descriptor()); }

  // Wine cannot say, so there a write counts as delivered.
  Delivery delivery() const override {
    if (was_reset()) return Delivery::kLost;
    const auto now = info();
    const bool is_open = now && now->State >= TCPSTATE_ESTABLISHED &&
                         now->State != TCPSTATE_FIN_WAIT_2 && now->State != TCPSTATE_TIME_WAIT;
    return is_open && has_more_to_send({written_, now->BytesOut, now->BytesRetrans,
                                        now->BytesInFlight, now->SndWnd >= now->Mss})
               ? Delivery::kPending
               : Delivery::kDone;
  }
  // At a reset, Windows discards even what has arrived, unless it has been read.
  bool is_sending() const override {
    if (was_reset()) return false;
    const auto now = info();
    if (delivery() == Delivery::kPending || (now && now->SndWnd == 0 && written_ > 0)) {
      pace_.is_behind(loop_.now());
      return true;
    }
    return pace_.may_be_reading(loop_.now());
  }

  void shut_down_writing() override { shutdown(descriptor(), SD_SEND); }
  void reset_on_close(bool on) override {
    set_option(descriptor(), SOL_SOCKET, SO_LINGER, linger{.l_onoff = on, .l_linger = 0});
  }
  // Windows takes little more than the path has room for.
  void limit_unsent(std::size_t /*bytes*/) override {}
  void keep_alive(std::chrono::seconds idle) override {
    tcp_keepalive wanted{1, static_cast<ULONG>(idle / 1ms),
                         static_cast<ULONG>(std::min(idle / 8, kLongestProbeGap) / 1ms)};
    DWORD size = 0;
    WSAIoctl(descriptor(), SIO_KEEPALIVE_VALS, &wanted, sizeof wanted, nullptr, 0, &size, nullptr,
             nullptr);
  }
  void reset_if_peer_vanishes() override {
    const auto there = remote();
    if (there && !there->is_loopback()) keep_alive(kIdleBeforeProbes);
  }
  // Windows keeps no time of the last acknowledgement.
  Progress progress() const override {
    const auto now = info();
    return now ? Progress{now->RttUs * 1us, now->BytesInFlight > 0, {}} : Progress();
  }
  std::optional<Endpoint> remote() const override {
    return ask_endpoint(getpeername, descriptor());
  }
  std::optional<UserId> user() const override {
    const auto here = ask_endpoint(getsockname, descriptor());
    const auto there = remote();
    if (!here || !there) return kGoneUser;
    if (!there->is_loopback() && there->ip != here->ip) return kUnknownUser;
    return user_at(*there, *here).value_or(kGoneUser);
  }

  // A peer may accept, send and reset before this is asked. That dial has worked.
  std::error_code dial_error() {
    int code = 0;
    int size = sizeof code;
    getsockopt(descriptor(), SOL_SOCKET, SO_ERROR, reinterpret_cast<char*>(&code), &size);
    failed_ = failed_ || code != 0;
    return code == 0 || code == WSAECONNRESET ? std::error_code() : error_of(code);
  }
  int descriptor() const { return watch_.descriptor(); }
  const Lifetime& lifetime() const { return watch_.lifetime(); }

 private:
  Transfer outcome(int size) {
    if (size > 0) return {Transfer::kDone, static_cast<std::size_t>(size)};
    if (size == 0 || WSAGetLastError() == WSAEWOULDBLOCK) return {Transfer::kWouldBlock};
    failed_ = true;
    return {Transfer::kFailed};
  }
  std::optional<TCP_INFO_v0> info() const {
    DWORD version = 0;
    DWORD size = 0;
    TCP_INFO_v0 got{};
    const bool known = WSAIoctl(descriptor(), SIO_TCP_INFO, &version, sizeof version, &got,
                                sizeof got, &size, nullptr, nullptr) == 0;
    return known ? std::optional(got) : std::nullopt;
  }

  SystemLoop& loop_;
  Watch watch_;
  std::uint64_t written_ = 0;
  mutable ReaderPace pace_;
  // An error may be reported only once, and a reader would then see a clean end.
  mutable bool failed_ = false;
};

class TcpDialling final : public Dialling {
 public:
  TcpDialling(SystemLoop& loop, const WinsockAddress& address, Close close,
              const std::optional<Endpoint>& source)
      : loop_(loop), descriptor_(open_socket(address)) {
    const WinsockAddress from(source.value_or(Endpoint{}));
    if (descriptor_ < 0 || (source && bind(descriptor_, &from.any, from.size) != 0)) {
      outcome_ = last_error();
      return;
    }
    prepare_stream(descriptor_);
    if (close == Close::kWithReset) set_option(descriptor_, SOL_SOCKET, SO_LINGER, linger{1, 0});
    if (connect(descriptor_, &address.any, address.size) != 0 &&
        WSAGetLastError() != WSAEWOULDBLOCK)
      outcome_ = last_error();
  }
  ~TcpDialling() override {
    if (descriptor_ >= 0) closesocket(descriptor_);
  }

  std::unique_ptr<Socket> finish(Socket::Connected done) override {
    auto made = std::make_unique<TcpSocket>(loop_, std::exchange(descriptor_, -1));
    if (const auto error = outcome_) {
      loop_.defer(made->lifetime().guard([done = std::move(done), error] { done(error); }));
      return made;
    }
    made->when_writable([&socket = *made, done = std::move(done)] { done(socket.dial_error()); });
    return made;
  }

 private:
  SystemLoop& loop_;
  int descriptor_;
  std::error_code outcome_;
};

class TcpPort final : public Listener::Port {
 public:
  TcpPort(SystemLoop& loop, const Endpoint& address, Listener::Accepted accepted)
      : loop_(loop), watch_(loop, open_socket(WinsockAddress(address))) {
    accepted_ = std::move(accepted);
    const WinsockAddress raw(address);
    prepare_stream(watch_.descriptor());
    // Or another program could take one address's callers. A port of one address needs no such
    // guard, which would keep it from a restart for as long as old connections linger.
    if (all_zero(ByteSpan(address.ip).last(address.is_v4() ? 4 : 16)))
      set_option(watch_.descriptor(), SOL_SOCKET, SO_EXCLUSIVEADDRUSE, 1);
    if (bind(watch_.descriptor(), &raw.any, raw.size) != 0 ||
        listen(watch_.descriptor(), SOMAXCONN) != 0) {
      const std::error_code cause = last_error();
      throw Error(fmt::format("cannot listen on {}: {}", address.to_string(), cause.message()));
    }
    acceptor_.start(watch_);
  }

  Endpoint endpoint() const override {
    return ask_endpoint(getsockname, watch_.descriptor()).value_or(Endpoint{});
  }

 private:
  // Wine knows who holds a socket only once they have used it. Nearly every caller speaks first.
  void await_first_word(std::unique_ptr<Socket> socket) {
    const auto caller = callers_.emplace(callers_.end(), std::move(socket), loop_);
    const Task hand_over = [this, caller] {
      std::unique_ptr<Socket> heard = std::move(caller->first);
      heard->when_readable(nullptr);
      callers_.erase(caller);
      accepted_(std::move(heard));
    };
    caller->first->when_readable(hand_over);
    caller->second.start(kLongestFirstWord, hand_over);
  }

  Acceptor::Outcome accept_one() {
    using enum Acceptor::Outcome;
    const int opened = static_cast<int>(accept(watch_.descriptor(), nullptr, nullptr));
    if (opened < 0 && WSAGetLastError() == WSAEWOULDBLOCK) return kNoneLeft;
    if (opened < 0) return WSAGetLastError() == WSAECONNRESET ? kGoOn : kFailed;
    await_first_word(loop_.adopt(opened));
    return kGoOn;
  }

  SystemLoop& loop_;
  Acceptor acceptor_{loop_, [this] { return accept_one(); }};
  Watch watch_;
  std::list<std::pair<std::unique_ptr<Socket>, Timer>> callers_;
  Callback<std::unique_ptr<Socket>> accepted_;
};

}  // namespace

std::unique_ptr<Dialling> SystemLoop::dial(const SocketAddress& address, Dialling::Close close,
                                           const std::optional<Endpoint>& source) {
  if (const Path* note = std::get_if<Path>(&address)) return dial_pipe(*this, *note);
  return std::make_unique<TcpDialling>(*this, WinsockAddress(std::get<Endpoint>(address)), close,
                                       source);
}

std::unique_ptr<Listener::Port> SystemLoop::listen(const SocketAddress& address,
                                                   Listener::Accepted accepted) {
  if (const Path* note = std::get_if<Path>(&address))
    return listen_on_pipe(*this, *note, std::move(accepted));
  return std::make_unique<TcpPort>(*this, std::get<Endpoint>(address), std::move(accepted));
}

std::unique_ptr<Listener::Port> listen_for_users(
    SystemLoop& loop, const Endpoint& address,
    std::function<void(std::unique_ptr<Socket>, UserId)> accepted) {
  return loop.listen(address, [accepted = std::move(accepted)](std::unique_ptr<Socket> socket) {
    const UserId user = socket->user().value();
    accepted(std::move(socket), user);
  });
}

std::unique_ptr<Socket> SystemLoop::adopt(int descriptor) {
  prepare_stream(descriptor);
  return std::make_unique<TcpSocket>(*this, descriptor);
}

bool SystemLoop::seen_listening(const SocketAddress& address) {
  const auto* endpoint = std::get_if<Endpoint>(&address);
  return endpoint != nullptr && is_listening(*endpoint);
}

std::string SystemLoop::congestion_control() const { return "unknown"; }

int descriptor_of(const Socket& socket) {
  const auto* tcp = dynamic_cast<const TcpSocket*>(&socket);
  return tcp != nullptr ? tcp->descriptor() : -1;
}

bool was_cut(const Socket& socket) { return socket.was_reset(); }

// The reset leaves when the socket is closed, which its callers do at once.
void abort_unseen(const Socket& socket) {
  set_option(descriptor_of(socket), SOL_SOCKET, SO_LINGER, linger{1, 0});
}

}  // namespace lh
