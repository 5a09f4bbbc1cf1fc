#pragma once

#include <netinet/in.h>

#include <list>
#include <set>

#include "door/remote_resolver.h"
#include "proxy/address_book.h"
#include "system/system_loop.h"

namespace lh {

// The reply to a DNS message, which is empty if that is no question. Nothing while the book has no
// number for it. It asks nobody, and knows only .lantern addresses, unless the question is for a
// name of the client's that leads to `named`. After a failure it says to try again, or a mail
// server would bounce its mail.
std::optional<Bytes> answer_dns(ByteSpan query, AddressBook& book,
                                const RemoteResolver::Answer& named = {});

// Answers so on a free port of a UDP socket's loopback.
class NameServer {
 public:
  // Takes over the socket. Throws Error.
  NameServer(SystemLoop& loop, int descriptor, AddressBook& book, RemoteResolver& names);
  std::uint16_t port() const { return port_; }
  // For when the book has new numbers.
  void answer_waiting();
  // For when it will have none soon.
  void fail_waiting();

 private:
  struct Query {
    Bytes message;
    sockaddr_in asker{};
    RemoteResolver::Answer named;
    // The last of its name, which is the list's if it has one.
    std::string label;
  };

  void serve();
  void look_up_next();
  bool make_room();
  void fail_all(const std::string& label);
  void answer_or_wait(Query query);
  // False if it has to wait.
  bool answer(const Query& query);

  Watch watch_;
  AddressBook& book_;
  RemoteResolver& names_;
  std::uint16_t port_ = 0;
  // For the client's word on a name. It has been asked about the first with each of those labels.
  std::list<Query> unresolved_;
  std::set<std::string> asked_;
  // For a number.
  std::list<Query> waiting_;
};

}  // namespace lh
