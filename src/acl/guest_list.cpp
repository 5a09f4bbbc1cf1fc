#include "acl/guest_list.h"

#include <fmt/core.h>

#include <set>

#include "base/error.h"
#include "crypto/client_key_text.h"
#include "crypto/hash.h"
#include "crypto/text.h"
#include "roster/toml.h"

namespace lh {
namespace {

// Clients' names are saved in lower case, so none is taken for this.
constexpr std::string_view kChecksumKey = "CHECKSUM";
constexpr std::size_t kChecksumBytes = 8;

std::string lines_of(const GuestList& guests) {
  std::string lines;
  for (const auto& [name, key] : guests) {
    lines += fmt::format("{} = \"{}\"\n", name, format_client_key(key));
  }
  return lines;
}

std::string checksum(const GuestList& guests) {
  const Digest digest = hash("client list 2", {bytes_of(lines_of(guests))});
  return to_hex(ByteSpan(digest.bytes).first(kChecksumBytes));
}

}  // namespace

std::optional<GuestFile> load_guests(const Path& file) {
  const auto content = read_file(file);
  if (!content) return std::nullopt;
  if (trimmed(text_of(*content)).empty()) {
    throw UsageError(
        fmt::format("{} is empty; restore it from a backup, or delete it to start with no clients",
                    file.string()));
  }
  const TomlTable table = TomlTable::parse(text_of(*content), file.string());
  GuestList guests;
  for (const std::string& written : table.keys()) {
    if (written == kChecksumKey) continue;
    const std::string name = lower_case(written);
    const std::string text = table.text(written).value_or("");
    // The first release stored mistyped keys too. They let nobody in, and must stop no host.
    const auto unchecked = table.text(kChecksumKey) ? std::nullopt : parse_hex<DhPublic>(text);
    const auto key = unchecked ? unchecked : parse_client_key(text);
    if (!is_service_name(name)) table.fail(written, "must be letters, digits, '-' and '_'");
    if (!key) table.fail(written, kMistypedClientKey);
    if (!guests.emplace(name, *key).second) table.fail(written, "is given twice");
  }
  if (const auto given = table.text(kChecksumKey); given && *given != checksum(guests)) {
    table.fail(kChecksumKey,
               "does not fit, so the list is damaged; restore it from a backup, or delete this "
               "line if you edited the list yourself");
  }
  return GuestFile{std::move(guests), !table.text(kChecksumKey)};
}

Bytes stored_form(const GuestList& guests) {
  return copy_of(
      bytes_of(fmt::format("{} = \"{}\"\n{}", kChecksumKey, checksum(guests), lines_of(guests))));
}

void check_client_count(const std::string& service, const std::vector<DhPublic>& setting,
                        const GuestList& guests) {
  std::set<DhPublic> keys(setting.begin(), setting.end());
  for (const auto& [name, key] : guests) keys.insert(key);
  if (keys.size() > kMostAuthorisedClients) {
    throw UsageError(
        fmt::format("service '{}' can have {} clients at most", service, kMostAuthorisedClients));
  }
}

}  // namespace lh
