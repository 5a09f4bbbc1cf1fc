#include "service/guest_list.h"

#include <fmt/core.h>

#include <set>

#include "base/error.h"
#include "crypto/key_file.h"
#include "roster/toml.h"

namespace lh {

std::optional<GuestList> load_guests(const Path& file) {
  if (!exists(file)) return std::nullopt;
  const TomlTable table = TomlTable::load(file);
  GuestList guests;
  for (const std::string& written : table.keys()) {
    const std::string name = lower_case(written);
    const auto key = parse_key<DhPublic>(table.text(written).value_or(""));
    if (!is_service_name(name)) table.fail(written, "must be letters, digits, '-' and '_'");
    if (!key) table.fail(written, "must be a public key of 64 hexadecimal digits");
    if (!guests.emplace(name, *key).second) table.fail(written, "is given twice");
  }
  return guests;
}

void save_guests(const Path& file, const GuestList& guests) {
  std::string text = "# Who may visit. Written by 'lanternhouse service allow' and 'revoke'.\n";
  for (const auto& [name, key] : guests) text += fmt::format("{} = \"{}\"\n", name, to_text(key));
  replace_file(file, bytes_of(text));
}

Readers all_clients(const ServiceConfig& config, const GuestList& guests) {
  if (!config.clients) return std::nullopt;
  std::set<DhPublic> keys(config.clients->begin(), config.clients->end());
  for (const auto& [name, key] : guests) keys.insert(key);
  if (keys.size() > kMostAuthorisedClients) {
    throw UsageError(fmt::format("service '{}' can have {} clients at most", config.name,
                                 kMostAuthorisedClients));
  }
  return std::vector(keys.begin(), keys.end());
}

}  // namespace lh
