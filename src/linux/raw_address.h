#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include "base/file_descriptor.h"
#include "runtime/socket.h"

// What the kernel's connections and listeners share.
namespace lh {

inline constexpr int kSocketType = SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC;

inline std::error_code last_error() { return {errno, std::generic_category()}; }

template <class Value>
void set_option(int descriptor, int level, int name, const Value& value) {
  setsockopt(descriptor, level, name, &value, sizeof value);
}

// An address in the kernel's form.
class RawAddress {
 public:
  explicit RawAddress(const SocketAddress& address);

  int family() const { return storage_.ss_family; }
  bool apply(int (*call)(int, const sockaddr*, socklen_t), int descriptor) const;

 private:
  template <class Raw>
  void set(const Raw& raw);
  void fill(const Endpoint& endpoint);
  void fill(const Path& path);

  sockaddr_storage storage_{.ss_family = AF_UNIX};
  socklen_t size_ = 0;
  FileDescriptor folder_;
};

// Nothing for a Unix socket's. That type has room for either IP version.
std::optional<Endpoint> endpoint_of(const sockaddr_in6& raw);
// `call` is such as getsockname. Nothing for a Unix socket.
std::optional<Endpoint> ask_endpoint(int (*call)(int, sockaddr*, socklen_t*), int descriptor);
// A stream socket of that address's family, or -1.
int open_for(const SocketAddress& address);

}  // namespace lh
