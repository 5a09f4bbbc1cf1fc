#include "crypto/client_key_text.h"

#include "crypto/hash.h"
#include "crypto/text.h"

namespace lh {
namespace {

constexpr std::size_t kKeyDigits = 64;
constexpr std::size_t kCheckBytes = 4;
// Five times the group's order, less one. Clamping leaves it alone, and it takes each point of that
// order, and no other, to its negative, which is written the same.
constexpr std::string_view kMinusOne =
    "a023cdd083ef5bb82f10d62e59e15a6800000000000000000000000000000050";

bool is_someones_key(const DhPublic& key) {
  Secret scalar;
  const auto image = from_hex(kMinusOne, scalar.bytes) ? DhKey(scalar).agree(key) : std::nullopt;
  return image && image->bytes == key.bytes;
}

}  // namespace

std::string format_client_key(const DhPublic& key) {
  const Digest check = hash("client key checksum", {key.bytes});
  return to_hex(key.bytes) + to_hex(ByteSpan(check.bytes).first(kCheckBytes));
}

std::optional<DhPublic> parse_client_key(std::string_view text) {
  text = trimmed(text);
  const auto key = parse_hex<DhPublic>(text.substr(0, kKeyDigits));
  if (!key) return std::nullopt;
  const bool sound = text.size() == kKeyDigits ? is_someones_key(*key)
                                               : lower_case(text) == format_client_key(*key);
  return sound ? key : std::nullopt;
}

}  // namespace lh
