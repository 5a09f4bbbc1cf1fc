#include "service/stored_services.h"

#include <sys/stat.h>

#include <future>

#include "base/error.h"
#include "directory/any_key.h"
#include "wire/codec.h"

namespace lh {
namespace {

// A new service takes five syncs. A file system commits those that wait together as one.
constexpr std::size_t kMostWriters = 64;
constexpr std::size_t kServicesForEachWriter = 32;

void read_clients(const Path& state, StoredServices& services) {
  for (StoredService& one : services) {
    if (one.config.key) continue;
    one.guests = load_guests(service_file(state, one.config.name, ".clients"));
    if (!one.config.clients || admits_any_key(one.config.clients)) continue;
    one.revoked = load_revocations(service_file(state, one.config.name, ".revoked"));
    one.decisions = load_decisions(decisions_file(state, one.config.name));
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
  struct stat facts {};
  stat(file.c_str(), &facts);
  return derive(Secret(), "host id",
                {*stored, wire::encode(facts.st_ino), wire::encode(facts.st_ctim.tv_sec),
                 wire::encode(facts.st_ctim.tv_nsec)});
}

}  // namespace lh
