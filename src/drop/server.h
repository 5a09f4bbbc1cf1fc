#pragma once

#include <deque>
#include <list>
#include <map>
#include <thread>

#include "base/file_descriptor.h"
#include "drop/exchange.h"

namespace lh::drop {

// Names a visitor's session. Nothing links two of them.
using Session = ByteArray<16>;

// A web server for the streams of this process's host, with a thread for each, so that a slow disk
// holds up no circuit. Destroying it cuts every connection, and waits for the threads.
class Server {
 public:
  // Each has a first connection of its own.
  static constexpr std::size_t kMostSessions = 128;
  // The rest, which they share.
  static constexpr std::size_t kMostFurther = 128;
  // Connections that wait for one of those.
  static constexpr std::size_t kMostWaiting = 2048;
  // Runs on many threads at once.
  using Site = std::function<void(Exchange&)>;

  Server(SystemLoop& loop, Site site) : loop_(loop), site_(std::move(site)) {}
  ~Server();

  // Null if the process has no file to spare. A session gets a further connection only while it
  // holds fewer than are free, so that it cannot take them all. Its others wait their turn for as
  // long as those that it holds keep ending. Its HEAD requests have one place more, since rclone
  // leaves out a file whose HEAD fails, and reports success. A new session takes the place of the
  // oldest that has not yet asked for anything, if there is no other.
  std::unique_ptr<Pipe> connect(const Session& session);

 private:
  struct Connection {
    Session session{};
    FileDescriptor socket;
    std::shared_ptr<Ending> ending;
    std::thread thread;
    bool spare = false;
  };
  struct Caller {
    FileDescriptor socket;
    std::shared_ptr<Ending> ending;
    Time arrived;
  };
  // Of a session that holds a connection.
  struct Share {
    explicit Share(Scheduler& scheduler) : sweep(scheduler) {}

    std::size_t held = 0;
    std::deque<Caller> waiting;
    Time last_turn;
    // One of those that it holds is in the place for HEAD requests.
    bool holds_spare = false;
    // Its connections have been cut, and its place is another's.
    bool evicted = false;
    // Runs while any are waiting.
    Timer sweep;
  };

  bool has_room(const Session& session) const;
  void evict_silent_session();
  // Takes the socket, unless it returns false for lack of a thread.
  bool start(const Session& session, Caller& caller, bool spare = false);
  void end(std::list<Connection>::iterator connection);
  static void refuse(const Caller& caller);
  void refuse_waiting(Share& share);
  void sweep(const Session& session);
  std::size_t further() const { return connections_.size() - shares_.size(); }
  void note_fullness();
  void serve(int socket, Ending& ending) const;

  SystemLoop& loop_;
  const Site site_;
  std::list<Connection> connections_;
  std::map<Session, Share> shares_;
  std::size_t waiting_ = 0;
  std::size_t evicted_ = 0;
  std::atomic<bool> full_ = false;
  Lifetime lifetime_;
};

}  // namespace lh::drop
