#pragma once

#include "crypto/cipher.h"

// The keys that circuits take from a trunk's handshake. See docs/protocol/trunks.md.
namespace lh {

// Names a trunk to the one hop that shares it.
using TrunkId = Tagged<struct TrunkRole, 16>;
using ForkSalt = Tagged<struct ForkSaltRole, 16>;

// One circuit's keys at one hop.
struct ForkKeys {
  // For the one message that starts the circuit.
  Secret request;
  Secret out;
  Secret back;

  Bytes seal_request(ByteSpan plain) const;
  [[nodiscard]] std::optional<Bytes> open_request(ByteSpan sealed) const;
  CipherPair at_origin() const { return {Cipher(out), Cipher(back)}; }
  CipherPair at_relay() const { return {Cipher(back), Cipher(out)}; }
};

// A one-way ratchet, of which the origin and the hop each hold one. It cannot be copied, so that no
// step is taken twice, and holds nothing from which a step that was taken or skipped could be had.
class ForkChain {
 public:
  static constexpr std::uint64_t kMostSkipped = 256;

  // `seed` is noise::Transport's.
  ForkChain(const Secret& seed, std::uint8_t position);
  ForkChain(const ForkChain&) = delete;
  ForkChain& operator=(const ForkChain&) = delete;

  const TrunkId& id() const { return id_; }
  std::uint8_t position() const { return position_; }
  // The lowest step that is still to be had.
  std::uint64_t next() const { return next_; }

  // Fails if the step is spent, or would skip more than kMostSkipped.
  [[nodiscard]] std::optional<ForkKeys> take(std::uint64_t step, const ForkSalt& salt);

 private:
  Secret chain_;
  TrunkId id_;
  std::uint64_t next_ = 0;
  std::uint8_t position_;
};

}  // namespace lh
