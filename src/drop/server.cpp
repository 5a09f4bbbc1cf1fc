#include "drop/server.h"

#include <fcntl.h>
#include <sys/socket.h>

#include <system_error>

#include "base/log.h"
#include "runtime/system_socket.h"

namespace lh::drop {
namespace {

// Longer than a session takes to find a new path.
constexpr timeval kLongestSilence{.tv_sec = 120};
constexpr std::string_view kFull =
    "HTTP/1.1 503 Service Unavailable\r\nRetry-After: 10\r\nContent-Type: text/plain\r\n"
    "Content-Length: 37\r\nConnection: close\r\n\r\nToo many visitors at once; try again\n";

}  // namespace

Server::Server(SystemLoop& loop, const Path& socket, Site site)
    : loop_(loop),
      site_(std::move(site)),
      listener_(loop, socket, [this](auto accepted) { accept(std::move(accepted)); }) {}

Server::~Server() {
  for (const Connection& connection : connections_) {
    shutdown(descriptor_of(*connection.socket), SHUT_RDWR);
  }
  for (Connection& connection : connections_) connection.thread.join();
}

void Server::accept(std::unique_ptr<Socket> socket) {
  if (connections_.size() >= kMostConnections) {
    socket->write(bytes_of(kFull));
    return;
  }
  const int descriptor = descriptor_of(*socket);
  fcntl(descriptor, F_SETFL, 0);
  for (const int option : {SO_RCVTIMEO, SO_SNDTIMEO}) {
    setsockopt(descriptor, SOL_SOCKET, option, &kLongestSilence, sizeof kLongestSilence);
  }
  const auto connection = connections_.insert(connections_.end(), {std::move(socket)});
  const Task ended = lifetime_.guard([this, connection] {
    connection->thread.join();
    connections_.erase(connection);
  });
  try {
    connection->thread = std::thread([this, descriptor, ended] {
      serve(descriptor);
      loop_.defer(ended);
    });
  } catch (const std::system_error&) {  // The user's limit on threads.
    connection->socket->write(bytes_of(kFull));
    connections_.erase(connection);
  }
}

void Server::serve(int socket) const {
  try {
    Exchange exchange(socket);
    site_(exchange);
    exchange.finish();
  } catch (const Exchange::Cut&) {
    log::debug("a visitor's connection was cut");
  } catch (const std::runtime_error& error) {
    log::warning("{}", error.what());
  }
}

}  // namespace lh::drop
