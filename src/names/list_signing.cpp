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

using std::filesystem::perms;

void allow(const Path& path, perms more) {
  // A FAT stick has no modes to change.
  std::error_code ignored;
  permissions(path, more, std::filesystem::perm_options::add, ignored);
}

// Whatever the umask, since the web server is another user.
void make_public_folder(const Path& folder) {
  if (exists(folder)) return;
  make_public_folder(folder.parent_path());
  if (!create_directory(folder)) return;
  allow(folder, perms::group_exec | perms::others_exec | perms::group_read | perms::others_read);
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

  make_public_folder(absolute(out).parent_path());
  replace_file(out, sign_list(publisher, list));
  allow(out, perms::group_read | perms::others_read);
  return list;
}

}  // namespace lh
