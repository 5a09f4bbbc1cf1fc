#pragma once

#include "crypto/noise.h"
#include "wire/hop.h"

namespace lh {

// The origin's half of the key agreement with one hop. Both steps may run on any thread.
struct HopHandshake {
  // Fails if the relay's key has small order.
  static std::optional<HopHandshake> begin(const DhPublic& key, const wire::HopRequest& request);

  noise::Initiator initiator;
  wire::Create create;
};

}  // namespace lh
