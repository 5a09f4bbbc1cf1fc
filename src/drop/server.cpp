#include "drop/server.h"

#include <fcntl.h>
#include <sys/socket.h>

#include <algorithm>
#include <set>
#include <system_error>

#include "base/log.h"

namespace lh::drop {
namespace {

// While the server is full. Longer than a session takes to find a new path.
constexpr timeval kLongestSilence{.tv_sec = 120};
// Several round trips, in which a session with short requests has ended one.
constexpr Duration kLongestTurn = 5s;
constexpr Duration kSweepEvery = 200ms;
constexpr std::string_view kFull =
    "HTTP/1.1 503 Service Unavailable\r\nRetry-After: 10\r\nContent-Type: text/plain\r\n"
    "Content-Length: 37\r\nConnection: close\r\n\r\nToo many visitors at once; try again\n";

// Such a request ends at once, whatever the visitor does next.
bool holds_whole_head_request(const FileDescriptor& socket) {
  std::array<char, 4096> bytes{};
  const ssize_t size = recv(socket.get(), bytes.data(), bytes.size(), MSG_PEEK | MSG_DONTWAIT);
  const std::string_view text(bytes.data(), std::max<ssize_t>(size, 0));
  return text.starts_with("HEAD ") && text.ends_with("\r\n\r\n");
}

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
  Caller caller{FileDescriptor(ends[0]), std::make_shared<Ending>(), loop_.now()};
  auto pipe = pipe_to_site(loop_.adopt(ends[1]), caller.ending);
  const auto own = shares_.find(session);
  if (own == shares_.end() && !has_room(session)) evict_silent_session();
  const bool evicted = own != shares_.end() && own->second.evicted;
  if (!evicted && has_room(session)) {
    if (!start(session, caller)) refuse(caller);
  } else if (!evicted && own != shares_.end() && waiting_ < kMostWaiting) {
    own->second.waiting.push_back(std::move(caller));
    ++waiting_;
    if (!own->second.sweep.running()) sweep(session);
  } else {
    refuse(caller);
  }
  return pipe;
}

bool Server::has_room(const Session& session) const {
  const auto own = shares_.find(session);
  return own == shares_.end() ? shares_.size() - evicted_ < kMostSessions
                              : own->second.held + further() < kMostFurther;
}

void Server::evict_silent_session() {
  std::set<Session> asking;
  for (const Connection& connection : connections_) {
    if (connection.ending->asked) asking.insert(connection.session);
  }
  const auto oldest = std::ranges::find_if(connections_, [&](const Connection& it) {
    return !asking.contains(it.session) && !shares_.at(it.session).evicted;
  });
  if (oldest == connections_.end()) return;
  Share& share = shares_.at(oldest->session);
  share.evicted = true;
  ++evicted_;
  refuse_waiting(share);
  for (const Connection& connection : connections_) {
    if (connection.session == oldest->session) shutdown(connection.socket.get(), SHUT_RDWR);
  }
}

void Server::refuse(const Caller& caller) {
  caller.ending->answered =
      send(caller.socket.get(), kFull.data(), kFull.size(), MSG_NOSIGNAL) == std::ssize(kFull);
}

void Server::refuse_waiting(Share& share) {
  waiting_ -= share.waiting.size();
  for (const Caller& caller : std::exchange(share.waiting, {})) refuse(caller);
}

void Server::sweep(const Session& session) {
  Share& share = shares_.at(session);
  waiting_ -= share.waiting.size();
  for (Caller& caller : std::exchange(share.waiting, {})) {
    const bool overdue = loop_.now() >= std::max(caller.arrived, share.last_turn) + kLongestTurn;
    const bool is_head = (overdue || !share.holds_spare) && holds_whole_head_request(caller.socket);
    if (overdue && !is_head) {
      refuse(caller);
    } else if (!is_head || share.holds_spare || !start(session, caller, true)) {
      share.waiting.push_back(std::move(caller));
    }
  }
  waiting_ += share.waiting.size();
  if (!share.waiting.empty()) share.sweep.start(kSweepEvery, [this, session] { sweep(session); });
}

bool Server::start(const Session& session, Caller& caller, bool spare) {
  const int descriptor = caller.socket.get();
  fcntl(descriptor, F_SETFL, 0);
  setsockopt(descriptor, SOL_SOCKET, SO_RCVTIMEO, &kLongestSilence, sizeof kLongestSilence);
  const auto connection = connections_.emplace(connections_.end());
  const Task ended = lifetime_.guard([this, connection] { end(connection); });
  try {
    connection->thread = std::thread([this, descriptor, ending = caller.ending, ended] {
      serve(descriptor, *ending);
      loop_.defer(ended);
    });
  } catch (const std::system_error&) {  // The user's limit on threads.
    connections_.erase(connection);
    return false;
  }
  connection->session = session;
  connection->spare = spare;
  connection->ending = caller.ending;
  connection->socket = std::move(caller.socket);
  Share& share = shares_.try_emplace(session, loop_).first->second;
  ++share.held;
  share.holds_spare |= spare;
  if (!spare) share.last_turn = loop_.now();
  note_fullness();
  return true;
}

// The place goes to the same session's next connection, if that is within its share.
void Server::end(std::list<Connection>::iterator connection) {
  const Session session = connection->session;
  connection->thread.join();
  Share& share = shares_.at(session);
  if (connection->spare) share.holds_spare = false;
  connections_.erase(connection);
  --share.held;
  while (!share.waiting.empty() && (share.held == 0 || has_room(session)) &&
         start(session, share.waiting.front())) {
    share.waiting.pop_front();
    --waiting_;
  }
  if (share.held == 0) {
    refuse_waiting(share);
    if (share.evicted) --evicted_;
    shares_.erase(session);
  } else {
    sweep(session);
  }
  note_fullness();
}

void Server::note_fullness() {
  full_ = shares_.size() >= kMostSessions || further() + 1 >= kMostFurther;
}

void Server::serve(int socket, Ending& ending) const {
  try {
    Exchange exchange(socket, ending, full_);
    const bool well_formed = exchange.read_head();
    ending.asked = true;
    if (well_formed) site_(exchange);
    ending.answered = true;
  } catch (const Exchange::Cut&) {
    log::debug("a visitor's connection was cut");
  } catch (const std::runtime_error& error) {
    log::warning("{}", error.what());
  }
}

}  // namespace lh::drop
