#pragma once

#include <list>

#include "base/random.h"
#include "door/answer_finisher.h"
#include "door/pump.h"
#include "linux/local_readers.h"
#include "linux/system_socket.h"
#include "runtime/deaf_listener.h"
#include "sandbox/enclosure.h"
#include "session/fate.h"

namespace lh {

// Lets a host outside reach one port of an Enclosure's loopback. It listens outside only while
// something does inside and has not hung, and has a backlog that fills when the program's does, so
// that the host can tell visitors the truth. It holds the address all the
// time, so that no other user can take them. They come from
// kVisitorsNetwork: over TCP from one address for each of the host's, and so for each session, and
// over a Unix socket from one for each connection.
class PublishedPort {
 public:
  // Throws Error if it cannot listen.
  PublishedPort(SystemLoop& loop, const Enclosure& enclosure, std::uint16_t port,
                const SocketAddress& outside);
  ~PublishedPort();

  // Whether the program may be serving a visitor through this port.
  bool is_attended() const { return !visits_.empty() && unattended_ == 0; }
  // The same through any. Such a visitor may have its last worker.
  std::function<bool()> is_any_attended = [] { return false; };

  // For when the program has ended: see Pump::wind_up.
  // It does not wait for a visitor who seems to have stopped reading.
  Outflow wind_up();
  // At the very end: leaves such visitors to the client in `state`. The worst fate of their
  // answers.
  Fate hand_over(const Path& state);

 private:
  struct Visit;
  void keep_for_client(Visit& visit);
  // Returns the size of its backlog.
  std::optional<std::size_t> find_program();
  void follow();
  void look_at_backlog();
  void pace_visitors();
  void admit(std::unique_ptr<Socket> socket);
  void dial_next();
  void join(std::error_code error);

  SystemLoop& loop_;
  const Enclosure& enclosure_;
  // The loopback address at which the program was last seen to listen.
  Endpoint inside_;
  Random random_;
  // Asks about the sockets inside. It is opened once, since files may run out.
  FileDescriptor diagnostics_;
  LocalReaders readers_;
  // Only the first may be dialling.
  std::list<Visit> waiting_;
  std::list<Visit> visits_;
  std::uint64_t joined_ = 0;
  DeafListener deaf_;
  std::size_t unattended_ = 0;
  bool dropped_any_ = false;
  // For reading ahead.
  std::size_t room_ = AnswerFinisher::kMostBytes;
  std::unique_ptr<HeldPort> listener_;
  bool warned_ = false;
  Timer next_look_{loop_};
  Timer next_dial_{loop_};
};

}  // namespace lh
