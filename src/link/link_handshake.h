#pragma once

#include <functional>

#include "base/callback.h"
#include "crypto/noise.h"
#include "link/route.h"
#include "runtime/loop.h"
#include "wire/link.h"

namespace lh {

// What a node needs to prove who it is on a link.
struct LinkIdentity {
  explicit LinkIdentity(const NodeKey& key) : id(key.public_key()), dh(link_key(key)) {}
  NodeId id;
  DhKey dh;
};

// Turns a new connection into an encrypted one. It has no time limit of its own.
class LinkHandshake {
 public:
  struct Result {
    std::unique_ptr<Socket> socket;
    CipherPair ciphers;
    Digest transcript;
    // Whom an accepted connection claims to be. A replay could too, so its first frame is the
    // proof.
    std::optional<NodeId> claimed;
  };
  using Done = std::function<void(std::optional<Result>)>;

  // Dials `peer`, anonymously if `own` is null.
  LinkHandshake(Loop& loop, const LinkIdentity* own, const NodeId& peer, const Endpoint& address,
                const std::optional<Endpoint>& source, Done done);
  // The same by a route.
  LinkHandshake(Route& route, const LinkIdentity* own, const NodeId& peer, const Endpoint& address,
                Done done);
  // Answers a connection.
  LinkHandshake(const LinkIdentity& own, std::unique_ptr<Socket> socket, Done done);

  // After a failure: the peer's versions, if it has none in common with this node.
  const std::optional<wire::Versions>& mismatch() const { return mismatch_; }
  // After a failure: it was greeted, and ended without a byte.
  bool hung_up() const { return !done_ && greeted_ && received_.empty(); }

  // Asked before an answer of that size is sent. If it says no, the handshake fails.
  std::function<bool(const std::optional<NodeId>& claimed, std::size_t size)> may_answer;
  // That many bytes have left.
  Callback<std::size_t> on_sent;

 private:
  void greet(const NodeId& peer);
  void read_reply(const noise::Initiator& initiator);
  void read_greeting();
  void read_old_greeting();
  void answer(noise::Pattern pattern);
  bool agrees_with(wire::Versions theirs);
  // Runs `then` once `size` bytes in all have arrived.
  void receive(std::size_t size, const Task& then);
  void refuse();
  bool send(ByteSpan bytes);
  void finish(std::optional<Result> result);

  const LinkIdentity* own_;
  Done done_;
  Route::Opening opening_;
  std::unique_ptr<Socket> socket_;
  Bytes received_;
  bool greeted_ = false;
  std::optional<wire::Versions> mismatch_;
};

}  // namespace lh
