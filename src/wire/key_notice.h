#pragma once

#include "crypto/dh.h"
#include "crypto/signing.h"
#include "wire/hop.h"

namespace lh::wire {

// In place of the reply to a last hop's Create under a key that the relay lacks: the one that it
// has. It is signed for that one Create, and good for repeating that one request. An origin that
// kept it could be marked, by being given a key of its own.
struct KeyNotice {
  // Names a Create by its ephemeral key.
  using Asked = ByteArray<32>;
  static Asked name_of(const Create& create);

  static KeyNotice make(const NodeKey& identity, const Asked& asked, const DhPublic& key);
  // Nothing unless `reply` is that relay's notice for that Create.
  static std::optional<DhPublic> open(ByteSpan reply, const NodeId& relay, const Asked& asked);

  DhPublic key;
  Signature signature;
  LH_FIELDS(key, signature)
};
LH_MESSAGE(KeyNotice);

}  // namespace lh::wire
