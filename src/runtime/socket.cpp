#include "runtime/socket.h"

#include "runtime/loop.h"

namespace lh {

bool is_owner_or_root(std::optional<UserId> user) {
  return !user || *user == 0 || *user == own_user();
}

std::unique_ptr<Socket> Socket::connect(Loop& loop, const SocketAddress& address, Connected done,
                                        const std::optional<Endpoint>& source) {
  return loop.dial(address, Dialling::Close::kCleanly, source)->finish(std::move(done));
}

Listener::Listener(Loop& loop, const SocketAddress& address, Accepted accepted)
    : port_(loop.listen(address, std::move(accepted))) {}

}  // namespace lh
