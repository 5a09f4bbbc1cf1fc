// The kernel's listeners.
#include <fmt/core.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/error.h"
#include "base/random.h"
#include "linux/raw_address.h"
#include "linux/system_socket.h"
#include "system/acceptor.h"

namespace lh {
namespace {

// What a process that was killed leaves behind. A datagram socket asks without being accepted.
bool is_dead_socket(const Path& path) {
  std::error_code ignored;
  if (!is_socket(symlink_status(path, ignored))) return false;
  const int asker = socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0);
  const bool dead = !RawAddress(path).apply(::connect, asker) && errno == ECONNREFUSED;
  close(asker);
  return dead;
}

// Zero if there is no such file.
ino_t inode_at(const Path& path) {
  struct stat facts {};
  return !path.empty() && lstat(path.c_str(), &facts) == 0 ? facts.st_ino : 0;
}

bool bind_to(int opened, const SocketAddress& address) {
  if (opened < 0) return false;
  const RawAddress raw(address);
  if (raw.family() == AF_UNIX) {
    fchmod(opened, S_IRUSR | S_IWUSR);  // Linux gives the file this mode from the start.
  } else {
    set_option(opened, SOL_SOCKET, SO_REUSEADDR, 1);
    set_stream_options(opened);  // Accepted sockets inherit them.
    if (raw.family() == AF_INET6) set_option(opened, IPPROTO_IPV6, IPV6_V6ONLY, 1);
  }
  return raw.apply(bind, opened);
}

bool bind_and_listen(int opened, const SocketAddress& address) {
  return bind_to(opened, address) && ::listen(opened, SOMAXCONN) == 0;
}

// Only listening takes a TCP port from others who set SO_REUSEADDR. So that nobody is answered
// meanwhile, it drops packets below a hop count that no caller starts with.
bool bind_and_hold(int opened, const SocketAddress& address) {
  if (std::holds_alternative<Path>(address)) return bind_to(opened, address);
  set_option(opened, IPPROTO_IP, IP_MINTTL, UINT8_MAX);
  return bind_and_listen(opened, address);
}

[[noreturn]] void fail_to_listen(const SocketAddress& address, std::error_code cause) {
  const Path* path = std::get_if<Path>(&address);
  std::error_code ignored;
  const bool file =
      path != nullptr && cause.value() == EADDRINUSE && !is_socket(symlink_status(*path, ignored));
  throw Error(
      fmt::format("cannot listen on {}: {}",
                  path != nullptr ? path->string() : std::get<Endpoint>(address).to_string(),
                  file ? "it exists, and is not a socket" : cause.message()));
}

class SystemPort final : public HeldPort {
 public:
  SystemPort(SystemLoop& loop, int descriptor, const SocketAddress& address,
             Listener::Accepted accepted, decltype(bind_to)* take = bind_and_listen)
      : loop_(loop), watch_(std::in_place, loop, descriptor) {
    if (const Path* path = std::get_if<Path>(&address)) path_ = *path;
    accepted_ = std::move(accepted);
    if (!remove_dead_socket() || !take(descriptor, address)) fail_to_listen(address, last_error());
    inode_ = inode_at(path_);
    acceptor_.start(*watch_);
  }
  SystemPort(SystemLoop& loop, int listening, Listener::Accepted accepted)
      : loop_(loop), watch_(std::in_place, loop, listening) {
    accepted_ = std::move(accepted);
    acceptor_.start(*watch_);
  }
  SystemPort(SystemLoop& loop, Path taken, Listener::Accepted accepted)
      : loop_(loop), path_(std::move(taken)) {
    accepted_ = std::move(accepted);
    replace_socket_file();
    acceptor_.start(*watch_);
  }
  // Another process may have put its own socket there since.
  ~SystemPort() override {
    if (!listening_) {
      remove_dead_socket();
    } else if (!path_.empty() && inode_at(path_) == inode_) {
      unlink(path_.c_str());
    }
  }

  int descriptor() const override { return watch_ ? watch_->descriptor() : -1; }
  Endpoint endpoint() const override {
    return ask_endpoint(getsockname, descriptor()).value_or(Endpoint{});
  }

  void limit_unread() override { limit_unread_on_loopback(descriptor(), endpoint()); }

  // A Unix socket leaves its file. A TCP socket stays bound, and stops sharing its port.
  void stop_listening() override {
    if (!std::exchange(listening_, false)) return;
    acceptor_.stop();
    if (!path_.empty()) return watch_.reset();
    set_option(watch_->descriptor(), SOL_SOCKET, SO_REUSEADDR, 0);
    shutdown(watch_->descriptor(), SHUT_RDWR);
  }

  void pause() override { acceptor_.stop(); }
  void resume() override {
    if (listening_) acceptor_.start(*watch_);
  }

  void listen_again() override {
    if (listening_) return;
    if (inode_at(path_) != 0 && !is_dead_socket(path_))
      fail_to_listen(path_, std::make_error_code(std::errc::address_in_use));
    path_.empty() ? reopen_port() : replace_socket_file();
    listening_ = true;
    acceptor_.start(*watch_);
  }

 private:
  // False if there is one, and it stays.
  bool remove_dead_socket() const {
    return path_.empty() || !is_dead_socket(path_) || unlink(path_.c_str()) == 0;
  }

  void reopen_port() {
    set_option(watch_->descriptor(), SOL_SOCKET, SO_REUSEADDR, 1);
    if (::listen(watch_->descriptor(), SOMAXCONN) == 0) return;
    const std::error_code cause = last_error();
    set_option(watch_->descriptor(), SOL_SOCKET, SO_REUSEADDR, 0);
    fail_to_listen(endpoint(), cause);
  }

  // By renaming, so that the name is never free. Tools such as ss go on showing the draft's.
  void replace_socket_file() {
    constexpr std::size_t kLongestStem = 64;  // So that the draft's name fits in an address.
    const std::string stem = path_.filename().string().substr(0, kLongestStem);
    const Path draft =
        path_.parent_path() / fmt::format("{}.{:08x}", stem, Random()() & UINT32_MAX);
    watch_.emplace(loop_, socket(AF_UNIX, kSocketType, 0));
    if (bind_and_listen(watch_->descriptor(), draft) && rename(draft.c_str(), path_.c_str()) == 0) {
      inode_ = inode_at(path_);
      return;
    }
    const std::error_code cause = last_error();
    unlink(draft.c_str());
    fail_to_listen(path_, cause);
  }

  Acceptor::Outcome accept_one() {
    using enum Acceptor::Outcome;
    sockaddr_in6 caller{};
    socklen_t size = sizeof caller;
    const int opened = accept4(watch_->descriptor(), reinterpret_cast<sockaddr*>(&caller), &size,
                               SOCK_NONBLOCK | SOCK_CLOEXEC);
    if (opened < 0 && errno == EAGAIN) return kNoneLeft;
    if (opened < 0) return errno == ECONNABORTED ? kGoOn : kFailed;
    accepted_(adopt_accepted(loop_, opened, endpoint_of(caller).value_or(Endpoint{})));
    return kGoOn;
  }

  SystemLoop& loop_;
  Acceptor acceptor_{loop_, [this] { return accept_one(); }};
  Callback<std::unique_ptr<Socket>> accepted_;
  std::optional<Watch> watch_;
  // Empty for TCP.
  Path path_;
  ino_t inode_ = 0;
  bool listening_ = true;
};

}  // namespace

std::unique_ptr<Listener::Port> SystemLoop::listen(const SocketAddress& address,
                                                   Listener::Accepted accepted) {
  return hold_port(*this, address, std::move(accepted));
}

std::unique_ptr<HeldPort> hold_port(SystemLoop& loop, const SocketAddress& address,
                                    Listener::Accepted accepted) {
  return listen_on(loop, open_for(address), address, std::move(accepted));
}

std::unique_ptr<HeldPort> reserve_port(SystemLoop& loop, const SocketAddress& address,
                                       Listener::Accepted accepted) {
  auto port = std::make_unique<SystemPort>(loop, open_for(address), address, std::move(accepted),
                                           bind_and_hold);
  port->stop_listening();
  set_option(port->descriptor(), IPPROTO_IP, IP_MINTTL, 0);
  return port;
}

std::unique_ptr<HeldPort> take_over_path(SystemLoop& loop, const Path& path,
                                         Listener::Accepted accepted) {
  return std::make_unique<SystemPort>(loop, path, std::move(accepted));
}

std::unique_ptr<HeldPort> adopt_port(SystemLoop& loop, int listening, Listener::Accepted accepted) {
  return std::make_unique<SystemPort>(loop, listening, std::move(accepted));
}

std::unique_ptr<HeldPort> listen_on(SystemLoop& loop, int opened, const SocketAddress& address,
                                    Listener::Accepted accepted) {
  return std::make_unique<SystemPort>(loop, opened, address, std::move(accepted));
}

}  // namespace lh
