#pragma once

#include "system/system_loop.h"

// What a SystemLoop's sockets can do beyond Socket and Listener.
namespace lh {

// For Socket::reset_if_peer_vanishes. An idle peer is given up after 85 s, or on Windows 90 s.
inline constexpr std::chrono::seconds kIdleBeforeProbes = 40s;

// A listener that can refuse callers for a while, and keep other users from taking its address.
class HeldPort : public Listener::Port {
 public:
  virtual void stop_listening() = 0;
  // Throws Error.
  virtual void listen_again() = 0;
  // Meanwhile callers wait in its backlog. To stop and listen again ends a pause too.
  virtual void pause() = 0;
  virtual void resume() = 0;
  virtual int descriptor() const = 0;
};

// In place of a Unix socket that may be live. Each caller reaches the one or the other.
std::unique_ptr<HeldPort> take_over_path(SystemLoop& loop, const Path& path,
                                         Listener::Accepted accepted);
// As Loop::listen, for callers who may write and close before they are accepted. Where the kernel
// allows, it still knows their user.
std::unique_ptr<Listener::Port> listen_for_users(
    SystemLoop& loop, const Endpoint& address,
    std::function<void(std::unique_ptr<Socket>, UserId)> accepted);

// Of a SystemLoop's socket, which keeps it.
int descriptor_of(const Socket& socket);
// Whether it was reset before its peer had ended its direction.
bool was_cut(const Socket& socket);
// Resets a TCP connection now, and leaves no trace of how much had been read.
void abort_unseen(const Socket& socket);

}  // namespace lh
