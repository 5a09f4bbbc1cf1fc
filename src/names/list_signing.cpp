#include "names/list_signing.h"

#include <fmt/core.h>

#include "base/error.h"
#include "wire/stored.h"

namespace lh {
namespace {

struct LastSerial {
  static constexpr std::string_view kFormat = "list serial 1";

  std::uint64_t serial = 0;
  LH_FIELDS(serial)
};

// A slip must not cost a key, or the file of names.
void require_replaceable(const Path& out) {
  const auto before = read_file(out);
  if (!before || before->empty() || is_list_file(*before)) return;
  throw UsageError(fmt::format("{} exists, and is not a signed list", out.string()));
}

}  // namespace

NameList write_next_list(const IdentityKey& publisher,
                         const std::map<std::string, ServiceKey>& names, WallTime now,
                         const Path& note, const Path& out) {
  if (names.size() > kMostListedNames) {
    throw UsageError(fmt::format("a list can have {} names at most", kMostListedNames));
  }
  require_replaceable(out);
  const std::uint64_t last = wire::restore<LastSerial>(note).value_or(LastSerial()).serial;
  NameList list{.serial = std::max<std::uint64_t>(now.time_since_epoch() / 1s, last + 1)};
  for (const auto& [name, service] : names) list.entries.push_back({name, service});
  wire::save(note, LastSerial{list.serial});

  using std::filesystem::perms;
  create_directories(out.parent_path());
  replace_file(out, sign_list(publisher, list));
  // A FAT stick has no modes to change.
  std::error_code ignored;
  permissions(out, perms::group_read | perms::others_read, std::filesystem::perm_options::add,
              ignored);
  return list;
}

}  // namespace lh
