#pragma once

#include "base/files.h"
#include "crypto/signing.h"
#include "crypto/text.h"

// A key file is one line of text: "lanternhouse-secret-key 1 KIND HEX CHECKSUM". KIND is lower-case
// and one word, such as "relay", so that a file put in the wrong place is refused. Reading ignores
// a byte-order mark, white space and letter case. A file that is damaged, or of another kind or
// version, throws UsageError; one that cannot be read or written throws Error.
namespace lh {

// Nothing if the file does not exist.
std::optional<Secret> load_key(const Path& path, std::string_view kind);
// Makes the folder if need be, and writes for the owner alone, all or nothing. Never overwrites:
// returns false if the file exists.
[[nodiscard]] bool create_key(const Path& path, std::string_view kind, const Secret& secret);
// Processes that race to create the file all get the same key.
Secret load_or_create_key(const Path& path, std::string_view kind);

// A public key is written as 64 hexadecimal digits.
template <class Role>
std::string to_text(const PublicKey<Role>& key) {
  return to_hex(key.bytes);
}
// Accepts any letter case and surrounding white space. Use as parse_key<NodeId>(text).
template <class Key>
[[nodiscard]] std::optional<Key> parse_key(std::string_view text) {
  return parse_hex<Key>(trimmed(text));
}

}  // namespace lh
