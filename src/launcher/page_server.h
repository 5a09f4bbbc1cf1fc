#pragma once

#include <list>

#include "http/http_message.h"
#include "runtime/socket.h"

namespace lh::launcher {

// Answers one small request on each connection, on the loop.
class PageServer {
 public:
  static constexpr std::size_t kLongestBody = std::size_t{64} << 10;
  // Gives the whole response. A body that is too long comes as nothing.
  using Site =
      std::function<std::string(const HttpMessage&, const std::optional<std::string>& body)>;

  explicit PageServer(Site site) : site_(std::move(site)) {}

  void admit(std::unique_ptr<Socket> socket);

 private:
  struct Connection {
    std::unique_ptr<Socket> socket;
    HttpMessage request{HttpMessage::Kind::kRequest};
    std::optional<std::string> body{std::in_place};
    std::string unsent;
  };
  using Place = std::list<Connection>::iterator;

  void read(Place connection);
  void write(Place connection);

  const Site site_;
  std::list<Connection> connections_;
};

}  // namespace lh::launcher
