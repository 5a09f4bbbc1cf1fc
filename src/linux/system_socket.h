#pragma once

#include "base/file_descriptor.h"
#include "system/sockets.h"

// For sockets that were opened elsewhere, such as in another network namespace. Each call takes
// over the descriptor that it is given, which may be -1 for a failure.
namespace lh {

// As Loop::dial, closing with a reset. `readers` is of the same namespace, and must outlive the
// connection.
std::unique_ptr<Dialling> dial_on(SystemLoop& loop, int descriptor, const Endpoint& address,
                                  const Endpoint& source, LocalReaders& readers);

// As Loop::listen.
std::unique_ptr<HeldPort> hold_port(SystemLoop& loop, const SocketAddress& address,
                                    Listener::Accepted accepted);
// The same, but it refuses callers until `listen_again`.
std::unique_ptr<HeldPort> reserve_port(SystemLoop& loop, const SocketAddress& address,
                                       Listener::Accepted accepted);
std::unique_ptr<HeldPort> listen_on(SystemLoop& loop, int opened, const SocketAddress& address,
                                    Listener::Accepted accepted);
// For a TCP socket that is listening already.
std::unique_ptr<HeldPort> adopt_port(SystemLoop& loop, int listening, Listener::Accepted accepted);
// A NETLINK_SOCK_DIAG socket of our own namespace, or -1.
int open_diagnostics();
// Asks a NETLINK_SOCK_DIAG socket, which it leaves open, whether a connection to that address would
// be taken.
bool is_listening(int diagnostics, const Endpoint& address);
// The size of that listener's backlog, if there is one.
std::optional<std::size_t> backlog_limit(int diagnostics, const Endpoint& address);
// As Loop::unattended_callers. It may leave that socket unfit for another question.
std::size_t unattended_callers_at(FileDescriptor diagnostics, const Endpoint& address);
// Likewise: whether one of the listeners that share that address has no caller waiting.
bool may_have_idle_listener(FileDescriptor diagnostics, const Endpoint& address);
// Whether the listener that would get that caller has no room for it. Each of several listeners on
// one port has a backlog of its own, and the caller's address and port choose among them.
bool is_backlog_full(int diagnostics, const Endpoint& address, const Endpoint& caller);
// The user who holds this machine's TCP socket at `local` that is connected to `remote`.
std::optional<UserId> user_at(const Endpoint& local, const Endpoint& remote);

// Whether a process still has that socket open, in the namespace of `diagnostics`.
bool is_held(int diagnostics, const Endpoint& local, const Endpoint& remote);

struct LocalReader {
  // The kernel's number for its socket.
  std::uint64_t cookie = 0;
  std::size_t unread = 0;
  bool is_held = false;
};
// Nothing if there is no such socket, or only the stub that the kernel keeps after the end.
std::optional<LocalReader> reader_at(int diagnostics, const Endpoint& local,
                                     const Endpoint& remote);

// As SystemLoop::adopt, for a connection that a listener has accepted.
std::unique_ptr<Socket> adopt_accepted(SystemLoop& loop, int descriptor, const Endpoint& caller);

Endpoint own_end_of(const Socket& socket);
// Of one that was accepted. Unlike `remote`, it is known after a reset too.
Endpoint caller_of(const Socket& socket);

// For every TCP socket, before it connects or listens.
void set_stream_options(int descriptor);
// As Socket::limit_unread, before it connects to that address or accepts callers at it.
void limit_unread_on_loopback(int descriptor, const SocketAddress& address);

}  // namespace lh
