#include "runtime/socket.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>
#include <unistd.h>

#include <cstring>

#include "base/error.h"

namespace lh {
namespace {

constexpr int kSocketType = SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC;
constexpr int kAcceptsPerTurn = 64;

std::error_code last_error() { return {errno, std::generic_category()}; }

template <class Value>
void set_option(int descriptor, int level, int name, const Value& value) {
  setsockopt(descriptor, level, name, &value, sizeof value);
}

// An address in the kernel's form.
class RawAddress {
 public:
  explicit RawAddress(const SocketAddress& address) {
    std::visit([this](const auto& held) { this->fill(held); }, address);
  }
  RawAddress(const RawAddress&) = delete;
  RawAddress& operator=(const RawAddress&) = delete;
  ~RawAddress() {
    if (folder_ >= 0) close(folder_);
  }

  int family() const { return storage_.ss_family; }
  bool apply(int (*call)(int, const sockaddr*, socklen_t), int descriptor) const {
    if (size_ == 0) errno = ENAMETOOLONG;
    return size_ > 0 && call(descriptor, reinterpret_cast<const sockaddr*>(&storage_), size_) == 0;
  }

 private:
  template <class Raw>
  void set(const Raw& raw) {
    std::memcpy(&storage_, &raw, sizeof raw);
    size_ = sizeof raw;
  }
  void fill(const Endpoint& endpoint) {
    if (endpoint.is_v4()) {
      sockaddr_in raw{.sin_family = AF_INET, .sin_port = htons(endpoint.port)};
      std::memcpy(&raw.sin_addr, &endpoint.ip[12], sizeof raw.sin_addr);
      return set(raw);
    }
    sockaddr_in6 raw{.sin6_family = AF_INET6, .sin6_port = htons(endpoint.port)};
    std::memcpy(&raw.sin6_addr, endpoint.ip.data(), sizeof raw.sin6_addr);
    set(raw);
  }
  void fill(const Path& path) {
    sockaddr_un raw{.sun_family = AF_UNIX};
    std::string name = path.string();
    if (name.size() >= sizeof raw.sun_path) {  // Reach a deep folder through its descriptor.
      folder_ = open(path.parent_path().c_str(), O_PATH | O_CLOEXEC);
      name = fmt::format("/proc/self/fd/{}/{}", folder_, path.filename().string());
    }
    if (name.copy(raw.sun_path, sizeof raw.sun_path) < sizeof raw.sun_path) set(raw);
  }

  sockaddr_storage storage_{.ss_family = AF_UNIX};
  socklen_t size_ = 0;
  int folder_ = -1;
};

std::optional<Endpoint> ask_endpoint(int (*call)(int, sockaddr*, socklen_t*), int descriptor) {
  sockaddr_in6 raw{};
  socklen_t size = sizeof raw;
  if (call(descriptor, reinterpret_cast<sockaddr*>(&raw), &size) != 0) return std::nullopt;
  Endpoint endpoint{.port = ntohs(raw.sin6_port)};
  if (raw.sin6_family == AF_INET6) {
    std::memcpy(endpoint.ip.data(), &raw.sin6_addr, endpoint.ip.size());
  } else if (raw.sin6_family == AF_INET) {
    sockaddr_in v4{};
    std::memcpy(&v4, &raw, sizeof v4);
    endpoint.ip[10] = endpoint.ip[11] = 0xff;
    std::memcpy(&endpoint.ip[12], &v4.sin_addr, sizeof v4.sin_addr);
  } else {
    return std::nullopt;
  }
  return endpoint;
}

Transfer outcome(ssize_t size) {
  if (size > 0) return {Transfer::kDone, static_cast<std::size_t>(size)};
  if (size == 0) return {Transfer::kEnded};
  return {errno == EAGAIN ? Transfer::kWouldBlock : Transfer::kFailed};
}

void set_reset_on_close(int descriptor, bool on) {
  set_option(descriptor, SOL_SOCKET, SO_LINGER, linger{.l_onoff = on ? 1 : 0, .l_linger = 0});
}

std::optional<std::error_code> dial(int opened, const RawAddress& raw, Dialling::Close close,
                                    const std::optional<Endpoint>& source) {
  if (opened < 0) return last_error();
  if (close == Dialling::Close::kWithReset) set_reset_on_close(opened, true);
  if (raw.family() != AF_UNIX) set_option(opened, IPPROTO_TCP, TCP_NODELAY, 1);
  if (source && !RawAddress(*source).apply(bind, opened)) return last_error();
  if (raw.apply(::connect, opened)) return std::error_code();
  return errno == EINPROGRESS ? std::nullopt : std::optional(last_error());
}

}  // namespace

Dialling::Dialling(const SocketAddress& address, Close close,
                   const std::optional<Endpoint>& source) {
  const RawAddress raw(address);
  descriptor_ = socket(raw.family(), kSocketType, 0);
  outcome_ = dial(descriptor_, raw, close, source);
}

Dialling::~Dialling() {
  if (descriptor_ >= 0) close(descriptor_);
}

std::unique_ptr<Socket> Socket::connect(Loop& loop, Dialling dialling, Connected done) {
  const int opened = std::exchange(dialling.descriptor_, -1);
  const auto error = dialling.outcome_;
  auto made = adopt(loop, opened);
  if (error) {
    loop.defer(made->watch_.lifetime().guard([done = std::move(done), error] { done(*error); }));
    return made;
  }
  made->when_writable([opened, done = std::move(done)] {
    int code = 0;
    socklen_t size = sizeof code;
    if (getsockopt(opened, SOL_SOCKET, SO_ERROR, &code, &size) != 0) code = errno;
    done({code, std::generic_category()});
  });
  return made;
}

std::unique_ptr<Socket> Socket::adopt(Loop& loop, int descriptor) {
  return std::unique_ptr<Socket>(new Socket(loop, descriptor));
}

Transfer Socket::read(MutableBytes into) {
  return outcome(recv(descriptor(), into.data(), into.size(), MSG_DONTWAIT));
}

Transfer Socket::write(ByteSpan bytes) {
  return outcome(send(descriptor(), bytes.data(), bytes.size(), MSG_DONTWAIT | MSG_NOSIGNAL));
}

void Socket::when_readable(Task task) { watch_.when(Watch::kReadable, std::move(task)); }
void Socket::when_writable(Task task) { watch_.when(Watch::kWritable, std::move(task)); }
void Socket::when_broken(Task task) { watch_.when(Watch::kBroken, std::move(task)); }

void Socket::shut_down_writing() { shutdown(descriptor(), SHUT_WR); }

void Socket::reset_on_close(bool on) { set_reset_on_close(descriptor(), on); }

std::optional<Endpoint> Socket::remote() const { return ask_endpoint(getpeername, descriptor()); }

bool can_dial_from(const Endpoint& source) {
  const RawAddress raw(source);
  const int opened = socket(raw.family(), kSocketType, 0);
  const bool bound = raw.apply(bind, opened);
  close(opened);
  return bound;
}

struct Listener::State {
  void wait() {
    socket->when_readable([this] { accept_some(); });
  }

  void accept_some() {
    const auto alive = lifetime.watch();
    for (int count = 0; count < kAcceptsPerTurn; ++count) {
      const int opened =
          accept4(socket->descriptor(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC);
      if (opened < 0 && errno == EAGAIN) break;
      if (opened < 0 && errno == ECONNABORTED) continue;
      if (opened < 0) return pause.start(100ms, [this] { accept_some(); });
      accepted(Socket::adopt(loop, opened));
      if (alive.expired()) return;
    }
    wait();
  }

  Loop& loop;
  Timer pause{loop};
  Callback<std::unique_ptr<Socket>> accepted;
  std::unique_ptr<Socket> socket;
  Path path;
  Lifetime lifetime;
};

Listener::Listener(Loop& loop, const SocketAddress& address, Accepted accepted)
    : state_(new State{loop}) {
  const RawAddress raw(address);
  const int opened = socket(raw.family(), kSocketType, 0);
  if (opened >= 0) state_->socket = Socket::adopt(loop, opened);
  if (const Path* path = std::get_if<Path>(&address)) {
    state_->path = *path;
    unlink(path->c_str());
    fchmod(opened, S_IRUSR | S_IWUSR);  // Linux gives the file this mode from the start.
  } else {
    set_option(opened, SOL_SOCKET, SO_REUSEADDR, 1);
    set_option(opened, IPPROTO_TCP, TCP_NODELAY, 1);  // Accepted sockets inherit it.
    if (raw.family() == AF_INET6) set_option(opened, IPPROTO_IPV6, IPV6_V6ONLY, 1);
  }
  if (opened < 0 || !raw.apply(bind, opened) || listen(opened, SOMAXCONN) != 0) {
    const std::string cause = last_error().message();
    const Endpoint* endpoint = std::get_if<Endpoint>(&address);
    throw Error(fmt::format("cannot listen on {}: {}",
                            endpoint != nullptr ? endpoint->to_string() : state_->path.string(),
                            cause));
  }
  state_->accepted = std::move(accepted);
  state_->wait();
}

Listener::Listener(Loop& loop, std::unique_ptr<Socket> listening, Accepted accepted)
    : state_(new State{loop}) {
  state_->socket = std::move(listening);
  state_->accepted = std::move(accepted);
  state_->wait();
}

Listener::~Listener() {
  if (!state_->path.empty()) unlink(state_->path.c_str());
}

Endpoint Listener::endpoint() const {
  return ask_endpoint(getsockname, state_->socket->descriptor()).value_or(Endpoint{});
}

}  // namespace lh
