#include "wire/key_notice.h"

#include <algorithm>

#include "wire/codec.h"

namespace lh::wire {
namespace {

constexpr std::string_view kLabel = "key notice";

ByteArray<64> signed_part(const KeyNotice::Asked& asked, const DhPublic& key) {
  ByteArray<64> message{};
  std::ranges::copy(key.bytes, std::ranges::copy(asked, message.begin()).out);
  return message;
}

}  // namespace

KeyNotice::Asked KeyNotice::name_of(const Create& create) {
  Asked asked{};
  std::copy_n(create.handshake.begin(), std::min(create.handshake.size(), asked.size()),
              asked.begin());
  return asked;
}

KeyNotice KeyNotice::make(const NodeKey& identity, const Asked& asked, const DhPublic& key) {
  return {key, identity.sign(kLabel, signed_part(asked, key))};
}

std::optional<DhPublic> KeyNotice::open(ByteSpan reply, const NodeId& relay, const Asked& asked) {
  const auto notice = decode<KeyNotice>(reply);
  if (!notice || !verify(relay, kLabel, signed_part(asked, notice->key), notice->signature)) {
    return std::nullopt;
  }
  return notice->key;
}

}  // namespace lh::wire
