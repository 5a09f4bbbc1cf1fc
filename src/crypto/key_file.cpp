#include "crypto/key_file.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/error.h"
#include "crypto/hash.h"

namespace lh {
namespace {

constexpr std::string_view kMagic = "lanternhouse-secret-key";
constexpr std::string_view kVersion = "1";

// Erases a text that holds a key, however its scope ends.
struct SecretText {
  std::string text;
  ~SecretText() { wipe({reinterpret_cast<std::uint8_t*>(text.data()), text.size()}); }
};

// Any 32 bytes are a key, so without this a slip in a restored copy would give a new identity.
std::string checksum(std::string_view kind, const Secret& secret) {
  const Secret mac = derive(secret, "key file checksum", {bytes_of(kind)});
  return to_hex(ByteSpan(mac.bytes).first(4));
}

std::string_view take_word(std::string_view& text) {
  text = trimmed(text);
  const std::string_view word = text.substr(0, text.find_first_of(kWhiteSpace));
  text.remove_prefix(word.size());
  return word;
}

Secret parse(const Path& path, std::string_view text, std::string_view kind) {
  const auto require = [&path](bool holds, std::string_view otherwise) {
    if (!holds) throw UsageError(fmt::format("{} {}", path.string(), otherwise));
  };
  require(take_word(text) == kMagic, "is not a Lanternhouse key file");
  require(take_word(text) == kVersion, "is a key file of a version that this release cannot read");
  const std::string_view found = take_word(text);
  Secret secret;
  require(from_hex(take_word(text), secret.bytes) && trimmed(text) == checksum(found, secret),
          "is damaged; restore it from a backup");
  require(found == kind, fmt::format("holds a key of kind \"{}\", not \"{}\"", found, kind));
  return secret;
}

}  // namespace

std::optional<Secret> load_key(const Path& path, std::string_view kind) {
  auto content = read_file(path);
  if (!content) return std::nullopt;
  // That may have been only a part. But a pipe can be read only once.
  if (std::error_code gone; is_regular_file(path, gone)) {
    wipe(*content);
    remove_linked_draft(path);
    content = read_file(path);
    if (!content) return std::nullopt;
  }
  const SecretText line{lower_case(text_of(*content))};
  wipe(*content);
  return parse(path, line.text, kind);
}

bool create_key(const Path& path, std::string_view kind, const Secret& secret) {
  make_private_folder(absolute(path).parent_path());
  const SecretText digits{to_hex(secret.bytes)};
  const SecretText line{
      fmt::format("{} {} {} {} {}\n", kMagic, kVersion, kind, digits.text, checksum(kind, secret))};
  return create_file(path, bytes_of(line.text));
}

Secret load_or_create_key(const Path& path, std::string_view kind) {
  if (const auto existing = load_key(path, kind)) {
    // Whoever made it may have failed, or been killed, just before this step.
    sync_parent(path);
    return *existing;
  }
  Secret fresh = Secret::generate();
  if (create_key(path, kind, fresh)) return fresh;
  if (const auto raced = load_key(path, kind)) return *raced;
  throw Error(fmt::format("{} is a link to a file that does not exist", path.string()));
}

}  // namespace lh
