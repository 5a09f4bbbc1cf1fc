#include "linux/raw_address.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <netinet/in.h>
#include <sys/un.h>

#include <cstring>

namespace lh {

RawAddress::RawAddress(const SocketAddress& address) {
  std::visit([this](const auto& held) { this->fill(held); }, address);
}

bool RawAddress::apply(int (*call)(int, const sockaddr*, socklen_t), int descriptor) const {
  if (size_ == 0) errno = ENAMETOOLONG;
  return size_ > 0 && call(descriptor, reinterpret_cast<const sockaddr*>(&storage_), size_) == 0;
}

template <class Raw>
void RawAddress::set(const Raw& raw) {
  std::memcpy(&storage_, &raw, sizeof raw);
  size_ = sizeof raw;
}

void RawAddress::fill(const Endpoint& endpoint) {
  if (endpoint.is_v4()) {
    sockaddr_in raw{.sin_family = AF_INET, .sin_port = htons(endpoint.port)};
    std::memcpy(&raw.sin_addr, &endpoint.ip[12], sizeof raw.sin_addr);
    return set(raw);
  }
  sockaddr_in6 raw{.sin6_family = AF_INET6, .sin6_port = htons(endpoint.port)};
  std::memcpy(&raw.sin6_addr, endpoint.ip.data(), sizeof raw.sin6_addr);
  set(raw);
}

void RawAddress::fill(const Path& path) {
  sockaddr_un raw{.sun_family = AF_UNIX};
  std::string name = path.string();
  if (name.size() >= sizeof raw.sun_path) {  // Reach a deep folder through its descriptor.
    folder_ = FileDescriptor(open(path.parent_path().c_str(), O_PATH | O_CLOEXEC));
    name = fmt::format("/proc/self/fd/{}/{}", folder_.get(), path.filename().string());
  }
  if (name.copy(raw.sun_path, sizeof raw.sun_path) < sizeof raw.sun_path) set(raw);
}

std::optional<Endpoint> ask_endpoint(int (*call)(int, sockaddr*, socklen_t*), int descriptor) {
  sockaddr_in6 raw{};
  socklen_t size = sizeof raw;
  if (call(descriptor, reinterpret_cast<sockaddr*>(&raw), &size) != 0) return std::nullopt;
  return endpoint_of(raw);
}

std::optional<Endpoint> endpoint_of(const sockaddr_in6& raw) {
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

int open_for(const SocketAddress& address) {
  const auto* endpoint = std::get_if<Endpoint>(&address);
  if (endpoint == nullptr) return socket(AF_UNIX, kSocketType, 0);
  return socket(endpoint->is_v4() ? AF_INET : AF_INET6, kSocketType, 0);
}

}  // namespace lh
