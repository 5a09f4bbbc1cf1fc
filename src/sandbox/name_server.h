#pragma once

#include <netinet/in.h>

#include <list>

#include "proxy/address_book.h"
#include "runtime/system_loop.h"

namespace lh {

// The reply to a DNS message, which is empty if that is no question. Nothing while the book has no
// number for it. It knows .lantern addresses and no other name, and asks nobody.
std::optional<Bytes> answer_dns(ByteSpan query, AddressBook& book);

// Answers so on a free port of a UDP socket's loopback.
class NameServer {
 public:
  // Takes over the socket. Throws Error.
  NameServer(SystemLoop& loop, int descriptor, AddressBook& book);
  std::uint16_t port() const { return port_; }
  // For when the book has new numbers.
  void answer_waiting();

 private:
  struct Query {
    Bytes message;
    sockaddr_in asker{};
  };

  void serve();
  // False if it has to wait.
  bool answer(const Query& query);

  Watch watch_;
  AddressBook& book_;
  std::uint16_t port_ = 0;
  std::list<Query> waiting_;
};

}  // namespace lh
