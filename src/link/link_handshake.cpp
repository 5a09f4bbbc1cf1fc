#include "link/link_handshake.h"

namespace lh {
namespace {

constexpr std::size_t kReplySize =
    noise::kReplyOverhead + noise::kKemReplyOverhead + wire::kLinkAnswerSize;

// Release 0.3.0 sends its version, and then whether it names itself.
constexpr std::uint8_t kOldVersion = 3;
constexpr std::array<std::size_t, 2> kOldGreetingSizes{1250, 1330};

Bytes prologue(const NodeId& responder) {
  Bytes bytes = copy_of(bytes_of(wire::kLinkPrologue));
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
  socket_->when_readable([this] { receive(1, [this] { read_greeting(); }); });
}

void LinkHandshake::greet(const NodeId& peer) {
  const auto key = link_key(peer);
  if (!key) return finish(std::nullopt);
  // A dial that is given up must not leave the kernel repeating its greeting into a full queue.
  socket_->reset_on_close(true);
  const bool named = own_ != nullptr;
  noise::Initiator initiator(noise::kHybrid, prologue(peer), *key, named ? &own_->dh : nullptr);
  wire::LinkOffer offer{wire::link_versions()};
  if (named) offer.dialler = own_->id;
  const auto message = initiator.write(wire::encode_padded(offer, wire::kLinkOfferSize));
  Bytes greeting = wire::encode(named ? wire::LinkPattern::kNamed : wire::LinkPattern::kAnonymous);
  if (message) append(greeting, *message);
  if (!message || !send(greeting)) return finish(std::nullopt);

  greeted_ = true;
  receive(kReplySize, [this, initiator] { read_reply(initiator); });
}

void LinkHandshake::read_reply(const noise::Initiator& initiator) {
  auto finished = initiator.read(received_);
  if (!finished) return finish(std::nullopt);
  const auto answer = wire::decode_padded<wire::LinkAnswer>(finished->payload);
  if (!answer || !agrees_with(answer->versions)) return finish(std::nullopt);
  socket_->reset_on_close(false);
  finish(Result{std::move(socket_), std::move(finished->transport.ciphers),
                finished->transport.transcript, std::nullopt});
}

void LinkHandshake::read_greeting() {
  constexpr std::size_t kCommon = 1 + noise::kKemKeyOverhead + wire::kLinkOfferSize;
  switch (wire::LinkPattern{received_[0]}) {
    case wire::LinkPattern::kAnonymous:
      return receive(kCommon + noise::kNkOverhead, [this] { answer(noise::Pattern::kNk); });
    case wire::LinkPattern::kNamed:
      return receive(kCommon + noise::kIkOverhead, [this] { answer(noise::Pattern::kIk); });
  }
  if (received_[0] == kOldVersion) return receive(2, [this] { read_old_greeting(); });
  finish(std::nullopt);
}

// That release takes one byte for the responder's version. It is sent only after a whole greeting,
// so a prober gets it for no less than a refusal.
void LinkHandshake::read_old_greeting() {
  if (received_[1] >= kOldGreetingSizes.size()) return finish(std::nullopt);
  receive(kOldGreetingSizes.at(received_[1]), [this] {
    mismatch_ = wire::Versions{kOldVersion, kOldVersion};
    send(ByteArray<1>{kOldVersion + 1});
    finish(std::nullopt);
  });
}

void LinkHandshake::answer(noise::Pattern pattern) {
  const auto responder = noise::Responder::read(noise::kHybrid, pattern, prologue(own_->id),
                                                own_->dh, ByteSpan(received_).subspan(1));
  if (!responder) return refuse();
  const auto offer = wire::decode_padded<wire::LinkOffer>(responder->payload());
  if (!offer || offer->dialler.has_value() != responder->their_static().has_value() ||
      (offer->dialler && link_key(*offer->dialler) != responder->their_static())) {
    return refuse();
  }
  auto finished = responder->write(
      wire::encode_padded(wire::LinkAnswer{wire::link_versions()}, wire::kLinkAnswerSize));
  if (!finished) return refuse();
  if (may_answer && !may_answer(offer->dialler, finished->reply.size()))
    return finish(std::nullopt);
  if (!send(finished->reply) || !agrees_with(offer->versions)) return finish(std::nullopt);
  finish(Result{std::move(socket_), std::move(finished->transport.ciphers),
                finished->transport.transcript, offer->dialler});
}

bool LinkHandshake::agrees_with(wire::Versions theirs) {
  if (!common_version(theirs, wire::link_versions())) mismatch_ = theirs;
  return !mismatch_;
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

// With one byte, so that the dialler can tell this from a connection that was cut.
void LinkHandshake::refuse() {
  send(ByteArray<1>{});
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
