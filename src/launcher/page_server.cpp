#include "launcher/page_server.h"

namespace lh::launcher {

void PageServer::admit(std::unique_ptr<Socket> socket) {
  read(connections_.insert(connections_.end(), {.socket = std::move(socket)}));
}

void PageServer::read(Place connection) {
  using Stage = HttpMessage::Stage;
  HttpMessage& request = connection->request;
  const auto wants_more = [&] { return request.stage() < Stage::kComplete; };
  const auto keep = [&body = connection->body](ByteSpan bytes) {
    if (body && body->append(text_of(bytes)).size() > kLongestBody) body.reset();
  };
  ByteArray<4096> buffer{};
  while (wants_more()) {
    const Transfer got = connection->socket->read(buffer);
    if (got.status == Transfer::kWouldBlock) {
      return connection->socket->when_readable([this, connection] { read(connection); });
    }
    if (got.status != Transfer::kDone) break;
    for (ByteSpan rest = ByteSpan(buffer).first(got.size); !rest.empty() && wants_more();) {
      rest = rest.subspan(request.take(rest, keep));
    }
  }
  if (request.stage() == Stage::kComplete) connection->unsent = site_(request, connection->body);
  write(connection);
}

void PageServer::write(Place connection) {
  while (!connection->unsent.empty()) {
    const Transfer put = connection->socket->write(bytes_of(connection->unsent));
    if (put.status == Transfer::kWouldBlock) {
      return connection->socket->when_writable([this, connection] { write(connection); });
    }
    if (put.status != Transfer::kDone) break;
    connection->unsent.erase(0, put.size);
  }
  connections_.erase(connection);
}

}  // namespace lh::launcher
