#pragma once

#include "client/address_book.h"
#include "runtime/system_loop.h"

namespace lh {

// The reply to a DNS message, or nothing if that is no question. It knows .lantern addresses and no
// other name, and asks nobody.
Bytes answer_dns(ByteSpan query, AddressBook& book);

// Answers so on a free port of a UDP socket's loopback.
class NameServer {
 public:
  // Takes over the socket. Throws Error.
  NameServer(SystemLoop& loop, int descriptor, AddressBook& book);
  std::uint16_t port() const { return port_; }

 private:
  void serve();

  Watch watch_;
  AddressBook& book_;
  std::uint16_t port_ = 0;
};

}  // namespace lh
