#pragma once

#include <list>
#include <map>

#include "client/call.h"
#include "runtime/open_files.h"

namespace lh {

// Listens for applications, and takes each through a proxy handshake to its stream or its error.
// Until then a connection holds at most Dialect::kMostHeld bytes.
class Proxy {
 public:
  // That many may wait for a stream, and as many more be in a handshake or be reading a refusal.
  static constexpr std::size_t kMostCallers = 8192;
  static constexpr Duration kHandshakeTime = 30s;

  using MakeDialect = std::function<std::unique_ptr<Dialect>()>;
  using Connect = std::function<std::unique_ptr<Call>(const Destination&)>;

  struct Options {
    // For RESOLVE.
    AddressBook::NextNumber next_number;
    std::function<std::shared_ptr<void>(Task)> await_number;
    // It resets every user but its owner and root, and takes their word for who is asking.
    bool is_private = false;
    // Gives the names that a user may use.
    std::function<KnownNames(std::optional<UserId>)> names_for;
  };

  // `files` must outlive it. Throws Error if it cannot listen.
  Proxy(Loop& loop, OpenFiles& files, const SocketAddress& address, MakeDialect make_dialect,
        Connect connect, Options options);
  ~Proxy();

  Endpoint endpoint() const { return listener_.endpoint(); }

 private:
  class Caller;
  void accept(std::unique_ptr<Socket> socket);

  Loop& loop_;
  OpenFiles& files_;
  const std::shared_ptr<void> unread_body_ = std::make_shared<char>();
  MakeDialect make_dialect_;
  Connect connect_;
  Options options_;
  std::map<std::optional<UserId>, AddressBook> books_;
  // Those that wait for a stream, and all others.
  std::list<Caller> waiting_;
  std::list<Caller> callers_;
  std::uint64_t connections_ = 0;
  Listener listener_;
  Lifetime lifetime_;
};

}  // namespace lh
