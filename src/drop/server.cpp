#include "drop/server.h"

#include <fcntl.h>
#include <sys/socket.h>

#include <system_error>

#include "base/log.h"

namespace lh::drop {
namespace {

// While the server is full. Longer than a session takes to find a new path.
constexpr timeval kLongestSilence{.tv_sec = 120};
constexpr std::string_view kFull =
    "HTTP/1.1 503 Service Unavailable\r\nRetry-After: 10\r\nContent-Type: text/plain\r\n"
    "Content-Length: 37\r\nConnection: close\r\n\r\nToo many visitors at once; try again\n";

}  // namespace

Server::~Server() {
  for (const Connection& connection : connections_) shutdown(connection.socket.get(), SHUT_RDWR);
  for (Connection& connection : connections_) connection.thread.join();
}

std::unique_ptr<Pipe> Server::connect(const Session& session) {
  std::array<int, 2> ends{};
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0, ends.data()) != 0) {
    return nullptr;
  }
  FileDescriptor socket(ends[0]);
  const auto ending = std::make_shared<Ending>();
  if (!start(session, socket, ending)) {
    ending->answered = write(socket.get(), kFull.data(), kFull.size()) == std::ssize(kFull);
  }
  return pipe_to_site(loop_.adopt(ends[1]), ending);
}

bool Server::start(const Session& session, FileDescriptor& socket,
                   const std::shared_ptr<Ending>& ending) {
  const auto own = held_.find(session);
  if (own == held_.end() ? held_.size() >= kMostSessions
                         : own->second >= kMostFurther - further()) {
    return false;
  }
  const int descriptor = socket.get();
  fcntl(descriptor, F_SETFL, 0);
  for (const int option : {SO_RCVTIMEO, SO_SNDTIMEO}) {
    setsockopt(descriptor, SOL_SOCKET, option, &kLongestSilence, sizeof kLongestSilence);
  }
  const auto connection = connections_.emplace(connections_.end());
  const Task ended = lifetime_.guard([this, connection] {
    connection->thread.join();
    if (--held_[connection->session] == 0) held_.erase(connection->session);
    connections_.erase(connection);
    note_fullness();
  });
  try {
    connection->thread = std::thread([this, descriptor, session, ending, ended] {
      serve(descriptor, session, *ending);
      loop_.defer(ended);
    });
  } catch (const std::system_error&) {  // The user's limit on threads.
    connections_.erase(connection);
    return false;
  }
  connection->session = session;
  connection->socket = std::move(socket);
  ++held_[session];
  note_fullness();
  return true;
}

void Server::note_fullness() {
  full_ = held_.size() >= kMostSessions || further() + 1 >= kMostFurther;
}

void Server::serve(int socket, const Session& session, Ending& ending) const {
  try {
    Exchange exchange(socket, session, ending, full_);
    if (exchange.read_head()) site_(exchange);
    ending.answered = true;
  } catch (const Exchange::Cut&) {
    log::debug("a visitor's connection was cut");
  } catch (const std::runtime_error& error) {
    log::warning("{}", error.what());
  }
}

}  // namespace lh::drop
