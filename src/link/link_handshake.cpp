#include "link/link_handshake.h"

#include "wire/codec.h"
#include "wire/link.h"

namespace lh {
namespace {

constexpr std::string_view kPrologue = "lanternhouse link 2";
// A higher first byte is taken for some other protocol, such as a scanner's.
constexpr std::uint8_t kHighestVersion = 15;
constexpr std::uint8_t kAnonymous = 0;
constexpr std::uint8_t kNamed = 1;
constexpr std::size_t kPrefixSize = 2;

Bytes prologue(const NodeId& responder) {
  Bytes bytes = copy_of(bytes_of(kPrologue));
  append(bytes, responder.bytes);
  return bytes;
}

}  // namespace

LinkHandshake::LinkHandshake(Loop& loop, const LinkIdentity* own, const NodeId& peer,
                             const Endpoint& address, const std::optional<Endpoint>& source,
                             Done done)
    : own_(own), done_(std::move(done)) {
  socket_ = Socket::connect(
      loop, address,
      [this, peer](std::error_code error) { error ? finish(std::nullopt) : greet(peer); }, source);
}

LinkHandshake::LinkHandshake(Route& route, const LinkIdentity* own, const NodeId& peer,
                             const Endpoint& address, Done done)
    : own_(own), done_(std::move(done)) {
  opening_ = route.open(peer, address, [this, peer](std::unique_ptr<Socket> socket) {
    socket_ = std::move(socket);
    socket_ ? greet(peer) : finish(std::nullopt);
  });
}

LinkHandshake::LinkHandshake(const LinkIdentity& own, std::unique_ptr<Socket> socket, Done done)
    : own_(&own), done_(std::move(done)), socket_(std::move(socket)) {
  socket_->when_readable([this] { receive(kPrefixSize, [this] { read_greeting(); }); });
}

void LinkHandshake::greet(const NodeId& peer) {
  const auto key = link_key(peer);
  if (!key) return finish(std::nullopt);
  const bool named = own_ != nullptr;
  noise::Initiator initiator(noise::kHybrid, prologue(peer), *key, named ? &own_->dh : nullptr);
  const auto message = initiator.write(named ? ByteSpan(own_->id.bytes) : ByteSpan());
  Bytes greeting{wire::kLinkVersion, named ? kNamed : kAnonymous};
  if (message) append(greeting, *message);
  if (!message || !send(greeting)) return finish(std::nullopt);

  peer_version_ = kHungUp;
  receive(1, [this, initiator] { read_reply(initiator); });
}

void LinkHandshake::read_reply(const noise::Initiator& initiator) {
  peer_version_ = received_[0] <= kHighestVersion ? std::optional(received_[0]) : std::nullopt;
  if (peer_version_ != wire::kLinkVersion) return finish(std::nullopt);
  receive(1 + noise::kReplyOverhead + noise::kKemReplyOverhead, [this, initiator] {
    auto finished = initiator.read(ByteSpan(received_).subspan(1));
    if (!finished) return finish(std::nullopt);
    finish(Result{std::move(socket_), std::move(finished->transport.ciphers),
                  finished->transport.transcript, std::nullopt});
  });
}

void LinkHandshake::read_greeting() {
  if (received_[0] == 0 || received_[0] > kHighestVersion || received_[1] > kNamed) {
    return finish(std::nullopt);
  }
  peer_version_ = received_[0];
  if (peer_version_ != wire::kLinkVersion) return refuse();
  if (received_[1] == kNamed) {
    receive(kPrefixSize + noise::kKemKeyOverhead + noise::kIkOverhead + sizeof(NodeId),
            [this] { answer(noise::Pattern::kIk); });
  } else {
    receive(kPrefixSize + noise::kKemKeyOverhead + noise::kNkOverhead,
            [this] { answer(noise::Pattern::kNk); });
  }
}

void LinkHandshake::answer(noise::Pattern pattern) {
  const auto responder = noise::Responder::read(noise::kHybrid, pattern, prologue(own_->id),
                                                own_->dh, ByteSpan(received_).subspan(kPrefixSize));
  if (!responder) return refuse();
  const auto claimed = wire::decode<NodeId>(responder->payload());
  if (claimed && link_key(*claimed) != responder->their_static()) return refuse();
  auto finished = responder->write({});
  if (!finished) return refuse();
  finished->reply.insert(finished->reply.begin(), wire::kLinkVersion);
  if (!send(finished->reply)) return finish(std::nullopt);
  finish(Result{std::move(socket_), std::move(finished->transport.ciphers),
                finished->transport.transcript, claimed});
}

void LinkHandshake::receive(std::size_t size, const Task& then) {
  const std::size_t had = received_.size();
  received_.resize(size);
  const Transfer got = socket_->read(MutableBytes(received_).subspan(had));
  received_.resize(had + got.size);
  if (received_.size() == size) return then();
  if (got.status == Transfer::kEnded || got.status == Transfer::kFailed) {
    return finish(std::nullopt);
  }
  socket_->when_readable([this, size, then] { receive(size, then); });
}

// With the version alone, by which the dialler can tell whether that was the cause.
void LinkHandshake::refuse() {
  send(ByteArray<1>{wire::kLinkVersion});
  finish(std::nullopt);
}

// A new connection always has room for one small message.
bool LinkHandshake::send(ByteSpan bytes) {
  on_sent(bytes.size());
  return socket_->write(bytes).size == bytes.size();
}

void LinkHandshake::finish(std::optional<Result> result) {
  socket_.reset();
  std::exchange(done_, nullptr)(std::move(result));
}

}  // namespace lh
