#include "session/handshake.h"

#include <cstdlib>

#include "base/random.h"
#include "wire/codec.h"

namespace lh {
namespace {

constexpr std::string_view kRefusalLabel = "session refusal";
constexpr std::string_view kEarlyLabel = "session early data";
constexpr std::size_t kSaltSize = 16;

Bytes prologue(const HandshakeContext& context) {
  Bytes bytes = copy_of(bytes_of(wire::kSessionPrologue));
  append(bytes, context.service.bytes);
  append(bytes, context.token);
  return bytes;
}

Secret resume_proof(const wire::Ticket& ticket, const DhPublic& ephemeral,
                    const DhPublic& intro_key) {
  return derive(ticket.secret, "session resume",
                {ticket.id.bytes, ephemeral.bytes, intro_key.bytes});
}

// A replayed hello may be refused twice, in other words, so the secret alone would repeat a nonce.
Cipher refusal_cipher(const Secret& early_secret, ByteSpan salt) {
  return Cipher(derive(early_secret, kRefusalLabel, {salt}));
}

std::optional<Secret> early_data_secret(const Secret& early_secret,
                                        const std::optional<Secret>& agreed,
                                        const DhPublic& early_key) {
  if (!agreed) return std::nullopt;
  return derive(early_secret, kEarlyLabel, {agreed->bytes, early_key.bytes});
}

Secret blind_key(const HandshakeContext& context) {
  Secret address;
  address.bytes = context.service.bytes;
  return derive(address, "blind hello", {context.token});
}

// A claim on the wire would let a seat forge a second hello with it, and be given the same ticket.
wire::ClaimId claim_from(const Secret& early_secret, const Secret& agreed) {
  const Secret derived = derive(agreed, "blind claim", {early_secret.bytes});
  wire::ClaimId id;
  std::copy_n(derived.bytes.begin(), id.bytes.size(), id.bytes.begin());
  return id;
}

std::optional<Bytes> write_hello(noise::Initiator& noise, const wire::Hello& hello,
                                 std::size_t overhead, const DhKey& ephemeral) {
  const std::size_t size = wire::kHelloSize - noise::kKemKeyOverhead - overhead;
  return noise.write(wire::encode_padded(hello, size), ephemeral);
}

wire::Hello hello_for(const ClientHandshake::Request& request) {
  return {request.rendezvous, request.cookie, request.port,          {},
          request.claim,      request.period, request.rendezvous_key};
}

bool follows(const std::optional<wire::Claim>& claim) { return claim && claim->follows; }

}  // namespace

ClientHandshake::ClientHandshake(noise::Initiator noise, const DhKey& ephemeral,
                                 const DhPublic& intro_key, Bytes message, const Request& request)
    : noise_(std::move(noise)),
      ephemeral_(ephemeral),
      intro_key_(intro_key),
      message_(std::move(message)),
      port_(request.port),
      resuming_(request.resume.has_value()),
      follows_(follows(request.claim)) {}

std::optional<ClientHandshake> ClientHandshake::start(const HandshakeContext& context,
                                                      const DhPublic& intro_key,
                                                      const Request& request, const DhKey* own) {
  const DhKey ephemeral = DhKey::generate();
  wire::Hello hello = hello_for(request);
  if (const auto& ticket = request.resume) {
    hello.resume = {ticket->id, resume_proof(*ticket, ephemeral.public_key(), intro_key)};
  }
  const std::size_t overhead = own != nullptr ? noise::kIkOverhead : noise::kNkOverhead;
  noise::Initiator noise(noise::kHybrid, prologue(context), intro_key, own);
  auto message = write_hello(noise, hello, overhead, ephemeral);
  if (!message) return std::nullopt;
  return ClientHandshake(std::move(noise), ephemeral, intro_key, std::move(*message), request);
}

ClientHandshake ClientHandshake::start_blind(const HandshakeContext& context,
                                             const Request& request) {
  const DhKey ephemeral = DhKey::generate();
  noise::Initiator noise(noise::kHybrid, prologue(context), blind_key(context));
  Bytes message = write_hello(noise, hello_for(request), noise::kNkOverhead, ephemeral).value();
  // No handshake finishes with a key of zeros, which has small order.
  return {std::move(noise), ephemeral, DhPublic{}, std::move(message), request};
}

std::optional<wire::ClaimId> ClientHandshake::implied_claim() const {
  const auto agreed = ephemeral_.agree(intro_key_);
  if (!agreed) return std::nullopt;
  return claim_from(noise_.early_secret(kEarlyLabel), *agreed);
}

std::optional<Established> ClientHandshake::finish(ByteSpan greeting) const {
  if (greeting.size() < wire::kGreetingSize) return std::nullopt;
  auto finished = noise_.read(greeting);
  if (!finished || finished->their_static != intro_key_) return std::nullopt;
  const auto payload = wire::decode_padded<wire::Greeting>(finished->payload);
  wipe(finished->payload);
  if (!payload || (payload->verdict == wire::Greeted::kResumed) != resuming_) return std::nullopt;
  return Established{std::move(finished->transport), *payload, port_, follows_};
}

std::optional<Secret> ClientHandshake::early_data_key(const DhPublic& early_key) const {
  return early_data_secret(noise_.early_secret(kEarlyLabel), ephemeral_.agree(early_key),
                           early_key);
}

std::optional<wire::Refusal> ClientHandshake::read_refusal(ByteSpan sealed) const {
  if (sealed.size() < wire::kRefusalSize) return std::nullopt;
  Bytes plain(sealed.size() - kSaltSize - kTagSize);
  Cipher cipher = refusal_cipher(noise_.early_secret(kRefusalLabel), sealed.first(kSaltSize));
  if (!cipher.open(sealed.subspan(kSaltSize), plain)) return std::nullopt;
  return wire::decode_padded<wire::Refusal>(plain);
}

HostHandshake::HostHandshake(noise::Responder noise, wire::Hello hello, const DhPublic& intro_key)
    : noise_(std::move(noise)), hello_(std::move(hello)), intro_key_(intro_key) {}

std::optional<HostHandshake> HostHandshake::read(const HandshakeContext& context,
                                                 const DhKey& intro_key, noise::Pattern pattern,
                                                 ByteSpan message) {
  if (message.size() < wire::kHelloSize) return std::nullopt;
  auto noise =
      noise::Responder::read(noise::kHybrid, pattern, prologue(context), intro_key, message);
  if (!noise) return std::nullopt;
  auto hello = wire::decode_padded<wire::Hello>(noise->payload());
  if (!hello || (hello->resume && hello->claim)) return std::nullopt;
  return HostHandshake(std::move(*noise), std::move(*hello), intro_key.public_key());
}

std::optional<HostHandshake> HostHandshake::read_blind(const HandshakeContext& context,
                                                       const DhKey& intro_key, ByteSpan message,
                                                       bool claiming) {
  if (message.size() < wire::kHelloSize) return std::nullopt;
  auto noise = noise::Responder::read(noise::kHybrid, prologue(context), blind_key(context),
                                      intro_key, message);
  auto hello = noise ? wire::decode_padded<wire::Hello>(noise->payload()) : std::nullopt;
  if (!hello || hello->resume || hello->claim || !hello->period) return std::nullopt;
  if (claiming)
    hello->claim = {claim_from(noise->early_secret(kEarlyLabel), noise->static_agreement())};
  HostHandshake handshake(std::move(*noise), std::move(*hello), intro_key.public_key());
  handshake.blind_ = true;
  return handshake;
}

Digest HostHandshake::fingerprint() const {
  return hash("session hello", {noise_.their_ephemeral().bytes, intro_key_.bytes});
}

bool HostHandshake::proves(const wire::Ticket& ticket) const {
  return hello_.resume && hello_.resume->id == ticket.id &&
         hello_.resume->proof == resume_proof(ticket, noise_.their_ephemeral(), intro_key_);
}

std::optional<Secret> HostHandshake::early_data_key(const DhKey& early_key) const {
  return early_data_secret(noise_.early_secret(kEarlyLabel),
                           early_key.agree(noise_.their_ephemeral()), early_key.public_key());
}

wire::Greeting HostHandshake::fresh_greeting(bool port_open) const {
  wire::Greeting greeting{wire::Greeted::kResumed};
  if (!hello_.resume) {
    greeting.verdict = port_open ? wire::Greeted::kPortOpen : wire::Greeted::kPortClosed;
    random_bytes(greeting.ticket.id.bytes);
    greeting.ticket.secret = Secret::generate();
  }
  return greeting;
}

HostHandshake::Accepted HostHandshake::accept(const wire::Greeting& greeting) const {
  Bytes payload = wire::encode_padded(greeting, wire::kGreetingSize - noise::kReplyOverhead -
                                                    noise::kKemReplyOverhead -
                                                    (blind_ ? noise::kStaticKeyOverhead : 0));
  auto finished = noise_.write(payload);
  wipe(payload);
  // An agreement fails with every secret or with none, and the hello's keys have passed one. Its
  // KEM key has passed the check too.
  if (!finished) std::abort();
  return {std::move(finished->reply),
          {std::move(finished->transport), greeting, hello_.port, follows(hello_.claim)}};
}

Bytes HostHandshake::refuse(const wire::Refusal& refusal) const {
  Bytes sealed(wire::kRefusalSize);
  const MutableBytes salt = MutableBytes(sealed).first(kSaltSize);
  random_bytes(salt);
  refusal_cipher(noise_.early_secret(kRefusalLabel), salt)
      .seal(wire::encode_padded(refusal, wire::kRefusalSize - kSaltSize - kTagSize),
            MutableBytes(sealed).subspan(kSaltSize));
  return sealed;
}

}  // namespace lh
