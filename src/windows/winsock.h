#pragma once

#include <ws2tcpip.h>

#include "base/endpoint.h"
#include "windows/win32.h"

// What connections and listeners share. A SOCKET fits in an int, as every handle does.
namespace lh {

// Before any other call of Winsock. A DLL may not do that as it is loaded.
void start_winsock();

template <class Value>
void set_option(int socket, int level, int name, const Value& value) {
  setsockopt(socket, level, name, reinterpret_cast<const char*>(&value), sizeof value);
}

// An address in Winsock's form.
struct WinsockAddress {
  WinsockAddress() = default;
  explicit WinsockAddress(const Endpoint& endpoint);
  Endpoint endpoint() const;

  union {
    sockaddr_in6 v6{};
    sockaddr_in v4;
    sockaddr any;
  };
  int size = sizeof(sockaddr_in6);
};

// Of that address's family, or -1.
int open_socket(const WinsockAddress& address, int type = SOCK_STREAM);
// For every TCP socket: it never blocks, and no program that this one starts has it.
void prepare_stream(int socket);
// `call` is such as getsockname.
std::optional<Endpoint> ask_endpoint(decltype(&getsockname) call, int socket);
// Whether it was reset, or has failed. Under wine nothing else shows a reset.
bool has_error(int socket);

}  // namespace lh
