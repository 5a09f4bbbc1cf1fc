#pragma once

#include "crypto/noise.h"
#include "wire/session.h"

// The end-to-end handshake: hybrid Noise NK, or IK for a private service, to the key that the
// descriptor gives for an introduction point. These are plain values, which any thread may use.
//
// A *blind* hello leaves before the client has a descriptor. It is NX, sealed only under the
// address and the token, so a seat that knows the address can read and forge it. It therefore holds
// nothing that gives access to a session, and a refusal of it proves nothing.
namespace lh {

// What a handshake is bound to, so that it is good at one introduction point of one service.
struct HandshakeContext {
  ServiceKey service;
  ByteArray<16> token{};
};

// What a finished handshake leaves at each end.
struct Established {
  noise::Transport transport;
  wire::Greeting greeting;
  std::uint16_t port = 0;
  // The hello followed early data, so its circuit counts as a move and not as the session's first.
  bool follows = false;
};

class ClientHandshake {
 public:
  struct Request {
    NodeId rendezvous;
    wire::Cookie cookie;
    std::uint16_t port = 0;
    // The ticket of the session to resume.
    std::optional<wire::Ticket> resume;
    std::optional<wire::Claim> claim;
    std::optional<Period> period;
    DhPublic rendezvous_key;
  };

  // `own` is the client's key for a private service. Fails if `intro_key` has small order.
  [[nodiscard]] static std::optional<ClientHandshake> start(const HandshakeContext& context,
                                                            const DhPublic& intro_key,
                                                            const Request& request,
                                                            const DhKey* own = nullptr);

  // The request has no `resume` and no `claim`.
  static ClientHandshake start_blind(const HandshakeContext& context, const Request& request);
  // For a blind hello: the key that the service must prove. Until then no greeting is accepted.
  void expect(const DhPublic& intro_key) { intro_key_ = intro_key; }
  // For a blind hello, after `expect`: the claim that the host takes it to have.
  std::optional<wire::ClaimId> implied_claim() const;

  // For the introduction: kHelloSize bytes.
  const Bytes& message() const { return message_; }
  // Reads the message that the rendezvous point passed on. Its verdict is kResumed exactly when
  // that was asked for. A failure changes nothing.
  [[nodiscard]] std::optional<Established> finish(ByteSpan greeting) const;
  // Nothing unless the service sealed it, for this handshake.
  [[nodiscard]] std::optional<wire::Refusal> read_refusal(ByteSpan sealed) const;

  const DhPublic& intro_key() const { return intro_key_; }
  // Nobody can work it out again without the secret of `early_key`, once this is gone.
  [[nodiscard]] std::optional<Secret> early_data_key(const DhPublic& early_key) const;

 private:
  ClientHandshake(noise::Initiator noise, const DhKey& ephemeral, const DhPublic& intro_key,
                  Bytes message, const Request& request);

  noise::Initiator noise_;
  DhKey ephemeral_;
  DhPublic intro_key_;
  Bytes message_;
  std::uint16_t port_;
  bool resuming_;
  bool follows_;
};

class HostHandshake {
 public:
  // One key agreement, or two for a private service (kIk).
  [[nodiscard]] static std::optional<HostHandshake> read(const HandshakeContext& context,
                                                         const DhKey& intro_key,
                                                         noise::Pattern pattern, ByteSpan message);

  // With `claiming`, the hello gets a claim that nobody but its sender can work out.
  [[nodiscard]] static std::optional<HostHandshake> read_blind(const HandshakeContext& context,
                                                               const DhKey& intro_key,
                                                               ByteSpan message, bool claiming);

  const wire::Hello& hello() const { return hello_; }
  // With kIk: the key to look for among the authorised ones.
  const std::optional<DhPublic>& client_key() const { return noise_.their_static(); }
  // The same for every accepted form of one message, so this is what a replay memory holds.
  Digest fingerprint() const;
  // Whether it asks to resume that session, and comes from its owner.
  [[nodiscard]] bool proves(const wire::Ticket& ticket) const;

  // One key agreement.
  [[nodiscard]] std::optional<Secret> early_data_key(const DhKey& early_key) const;

  // For a new session, unless the hello asks to resume; HostTunnel::admits must then have agreed.
  wire::Greeting fresh_greeting(bool port_open) const;

  struct Accepted {
    // For wire::Join: kGreetingSize bytes.
    Bytes greeting;
    Established established;
  };
  // A key pair, one or two agreements and an encapsulation.
  Accepted accept(const wire::Greeting& greeting) const;
  // kRefusalSize bytes, and no key agreement.
  Bytes refuse(const wire::Refusal& refusal) const;

 private:
  HostHandshake(noise::Responder noise, wire::Hello hello, const DhPublic& intro_key);

  noise::Responder noise_;
  wire::Hello hello_;
  DhPublic intro_key_;
  bool blind_ = false;
};

}  // namespace lh
