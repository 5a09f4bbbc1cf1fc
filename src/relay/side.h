#pragma once

#include <memory>

#include "link/channel.h"
#include "wire/fragments.h"
#include "wire/late.h"

namespace lh {

// One of a circuit's channels at a relay. The side towards an origin has this relay's layer.
struct Side {
  std::unique_ptr<Channel> channel;
  std::optional<CipherPair> ciphers;
  // Of the hop at the far end of the link from the origin.
  std::size_t position = 0;
  // The origin has asked for the late signal, and has not had it.
  bool may_say_late = false;

  // Leaves `size` bytes of content at the front of `body`. False if the layer does not verify, or
  // if any other byte is set.
  [[nodiscard]] bool read(CellBody body, std::size_t size);
  void write(ByteSpan content);
  // To the origin, in fragments.
  void write_message(ByteSpan message) {
    ByteArray<kPayloadSize> piece{};
    do {
      wire::write_fragment(message, piece);
      write(piece);
    } while (!message.empty());
  }
  void say_late() {
    if (std::exchange(may_say_late, false)) write(wire::kLateSignal);
  }
  void rest() {
    if (ciphers) ciphers->rest();
  }
};

}  // namespace lh
