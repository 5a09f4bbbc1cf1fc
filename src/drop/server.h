#pragma once

#include <list>
#include <map>
#include <thread>

#include "base/file_descriptor.h"
#include "drop/exchange.h"

namespace lh::drop {

// A web server for the streams of this process's host, with a thread for each, so that a slow disk
// holds up no circuit. Destroying it cuts every connection, and waits for the threads.
class Server {
 public:
  // Each has a first connection of its own.
  static constexpr std::size_t kMostSessions = 128;
  // The rest, which they share.
  static constexpr std::size_t kMostFurther = 128;
  // Runs on many threads at once.
  using Site = std::function<void(Exchange&)>;

  Server(SystemLoop& loop, Site site) : loop_(loop), site_(std::move(site)) {}
  ~Server();

  // Null if the process has no file to spare. A session gets a further connection only while it
  // holds fewer than are free, so that it cannot take them all.
  std::unique_ptr<Pipe> connect(const Session& session);

 private:
  struct Connection {
    Session session{};
    FileDescriptor socket;
    std::thread thread;
  };
  // Takes the socket, unless it returns false for lack of room.
  bool start(const Session& session, FileDescriptor& socket, const std::shared_ptr<Ending>& ending);
  std::size_t further() const { return connections_.size() - held_.size(); }
  void note_fullness();
  void serve(int socket, const Session& session, Ending& ending) const;

  SystemLoop& loop_;
  const Site site_;
  std::list<Connection> connections_;
  // How many of those each session has.
  std::map<Session, std::size_t> held_;
  std::atomic<bool> full_ = false;
  Lifetime lifetime_;
};

}  // namespace lh::drop
