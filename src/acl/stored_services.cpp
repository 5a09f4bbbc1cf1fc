#include "acl/stored_services.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <future>

#include "acl/stored_decisions.h"
#include "base/error.h"
#include "base/log.h"
#include "directory/any_key.h"
#include "wire/stored.h"

namespace lh {
namespace {

struct FileTime {
  std::int64_t seconds = 0;
  std::int64_t nanoseconds = 0;
  LH_FIELDS(seconds, nanoseconds)
  bool operator==(const FileTime&) const = default;
};

// What tells a file from its copies.
struct FileMark {
  static constexpr std::string_view kFormat = "host mark 1";

  std::uint64_t inode = 0;
  FileTime born;
  FileTime changed;
  LH_FIELDS(inode, born, changed)
};

// As it was first seen and kept in `note`, since `chmod` and `chown` move the time of change.
FileMark lasting_mark(const Path& file, const Path& note) {
  struct statx facts {};
  statx(AT_FDCWD, file.c_str(), 0, STATX_INO | STATX_CTIME | STATX_BTIME, &facts);
  const FileTime changed{facts.stx_ctime.tv_sec, facts.stx_ctime.tv_nsec};
  const FileTime born{facts.stx_btime.tv_sec, facts.stx_btime.tv_nsec};
  const FileMark now{facts.stx_ino, (facts.stx_mask & STATX_BTIME) != 0 ? born : changed, changed};
  try {
    const auto first = wire::restore<FileMark>(note);
    if (first && first->inode == now.inode && first->born == now.born) return *first;
    wire::save(note, now);
  } catch (const Error& error) {
    log::warning("{}; after a chmod or chown, this host will pass for a new one", error.what());
  }
  return now;
}

// A new service takes five syncs. A file system commits those that wait together as one.
constexpr std::size_t kMostWriters = 64;
constexpr std::size_t kServicesForEachWriter = 32;

void read_clients(const Path& state, StoredServices& services) {
  for (StoredService& one : services) {
    if (one.config.key) continue;
    one.named = load_guests(service_file(state, one.config.name, ".clients"));
    one.hosts = load_hosts(service_file(state, one.config.name, ".hosts"));
    if (!one.config.clients || admits_any_key(one.config.clients)) continue;
    one.revoked = load_revocations(service_file(state, one.config.name, ".revoked"));
    one.decisions = load_decisions(decisions_file(state, one.config.name));
    one.refused.clear();
    for (const auto& [name, key] : one.named.value_or(GuestFile()).guests)
      one.refused.push_back({name, key});
    std::ranges::copy(named_by_key(*one.config.clients), std::back_inserter(one.refused));
    std::erase_if(one.refused, [&](const NamedClient& client) {
      return !read_file(refusal_file(state, one.config.name, client.key));
    });
  }
}

}  // namespace

void read_keys_and_clients(const Path& state, std::chrono::seconds period_length,
                           StoredServices& services) {
  for (StoredService& one : services)
    one.identity = Identity::find(state, one.config, period_length);
  read_clients(state, services);
}

void store_keys(const Path& state, StoredServices& services) {
  std::set<std::string> keyless;
  for (const StoredService& one : services) {
    if (!one.identity) keyless.insert(one.config.name);
  }
  refuse_other_spellings(state, keyless);
  const std::size_t stored =
      std::ranges::count_if(services, [](const StoredService& one) { return !one.config.key; });
  const auto writers = std::clamp<std::size_t>(stored / kServicesForEachWriter, 1, kMostWriters);
  const auto write_part = [&](std::size_t first) {
    for (std::size_t i = first; i < services.size(); i += writers) {
      StoredService& one = services[i];
      if (!one.identity) {
        one.identity = Identity::create(state, one.config);
        // Any that is left is of another address.
        remove_file(decisions_file(state, one.config.name));
        remove_file(service_file(state, one.config.name, ".hosts"));
      }
      if (!one.config.key) one.identity->note_address(state, one.config.name);
    }
  };
  std::vector<std::future<void>> others;
  for (std::size_t part = 1; part < writers; ++part) others.push_back(std::async(write_part, part));
  write_part(0);
  for (std::future<void>& other : others) other.get();
  // A client may have been revoked since the first reading.
  read_clients(state, services);
}

Path decisions_file(const Path& state, const std::string& name) {
  return state / (name + ".listed");
}

Path refusal_file(const Path& state, const std::string& name, const DhPublic& client) {
  const Digest digest = hash("refused client", {client.bytes});
  return state / (name + ".refused-" + to_hex(ByteSpan(digest.bytes).first(16)));
}

Secret host_id(const Path& state, Random& random) {
  auto id = random.draw<Secret>();
  const Path file = state / "host-id";
  std::optional<Bytes> stored;
  try {
    stored = read_file(file);
    if (!stored && create_file(file, id.bytes)) stored = copy_of(id.bytes);
  } catch (const Error&) {
    // Its next run then looks like another host, which only keeps this one's entry for longer.
    return id;
  }
  if (!stored) return id;
  // A copy of the folder is another host, and has another file.
  const FileMark mark = lasting_mark(file, state / "host-mark");
  return derive(Secret(), "host id",
                {*stored, wire::encode(mark.inode), wire::encode(mark.changed.seconds),
                 wire::encode(mark.changed.nanoseconds)});
}

}  // namespace lh
