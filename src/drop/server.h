#pragma once

#include <list>
#include <thread>

#include "drop/exchange.h"
#include "runtime/system_loop.h"

namespace lh::drop {

// A web server on a Unix socket, with a thread for each connection, so that a slow disk holds up no
// circuit. Destroying it cuts every connection, and waits for the threads.
class Server {
 public:
  static constexpr std::size_t kMostConnections = 128;
  // Runs on many threads at once.
  using Site = std::function<void(Exchange&)>;

  // Throws Error.
  Server(SystemLoop& loop, const Path& socket, Site site);
  ~Server();

 private:
  struct Connection {
    std::unique_ptr<Socket> socket;
    std::thread thread;
  };
  void accept(std::unique_ptr<Socket> socket);
  void serve(int socket) const;

  SystemLoop& loop_;
  const Site site_;
  std::list<Connection> connections_;
  Lifetime lifetime_;
  Listener listener_;
};

}  // namespace lh::drop
