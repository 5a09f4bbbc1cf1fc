#include "names/name_store.h"

#include "base/error.h"
#include "base/log.h"
#include "wire/stored.h"

namespace lh {
namespace {

constexpr Duration kLongestWrite = 20s;

struct StoredNames {
  static constexpr std::string_view kFormat = "names 1";

  std::vector<NameStore::Entry> entries;
  LH_FIELDS(entries)
};

// A name that leaves one list and returns in the next has changed too, so both steps are logged.
void log_changes(const NameStore::Entry& before, const NameStore::Entry& now) {
  if (before.service != now.service && now.is_list()) {
    log::warning("the list '{}' now comes from another address", now.name);
  } else if (before.service != now.service) {
    log::warning("the address of {}.lantern has changed", now.name);
  }
  for (const auto& [name, service] : before.list.entries) {
    const auto next = now.list.find(name);
    if (!next) log::warning("{}.{}.lantern is no longer listed", name, now.name);
    if (next && next != service) {
      log::warning("the address of {}.{}.lantern has changed", name, now.name);
    }
  }
  for (const auto& [name, service] : now.list.entries) {
    if (!before.list.find(name)) log::info("{}.{}.lantern is now listed", name, now.name);
  }
}

}  // namespace

NameStore::NameStore(Scheduler& scheduler, const Path& state)
    : scheduler_(scheduler), file_(scheduler, state / "keys" / "names") {
  file_.make_folder_too();
  try {
    StoredNames stored = wire::restore<StoredNames>(file_.path()).value_or(StoredNames());
    for (const Entry& entry : stored.entries) entries_[entry.name] = entry;
  } catch (const Error& error) {
    unreadable_ = error.what();
    log::warning("no name will work: {}", error.what());
  }
}

std::optional<ServiceKey> NameStore::resolve(const NameParts& parts) const {
  const auto found = entries_.find(parts.back());
  if (found == entries_.end()) return std::nullopt;
  const Entry& entry = found->second;
  if (!entry.is_list()) return entry.service;
  const auto service = parts.size() > 1 ? entry.list.find(parts[parts.size() - 2]) : std::nullopt;
  return service && ed25519::is_valid(service->bytes) ? service : std::nullopt;
}

void NameStore::add(const std::string& name, const ServiceKey& service, const DiskDone& done) {
  put({name, Kind::kOwn, service}, done);
}

bool NameStore::put_list(const std::string& label, const ServiceKey& publisher, NameList list,
                         const DiskDone& done) {
  for (const auto& [name, held] : entries_) {
    if (!held.is_list() || held.service != publisher || held.list.serial < list.serial) continue;
    if (held.list.serial > list.serial) return false;
    if (held.kind == Kind::kRetiredList) continue;
    if (held.list.entries != list.entries) return false;
    if (name != label || !file_.settled()) continue;
    // Writing it again would leave the time of each fetch on the disk.
    scheduler_.defer([done] { done(std::nullopt); });
    return true;
  }
  put({label, Kind::kList, publisher, std::move(list)}, done);
  return true;
}

void NameStore::retire_list(const std::string& label) {
  Entry& entry = entries_.at(label);
  entry.kind = Kind::kRetiredList;
  entry.list.entries.clear();
  save([](const auto& /*failure*/) {});
}

void NameStore::remove(const std::string& name, Kind kind, const DiskDone& done) {
  require_kind(name, kind);
  if (entries_.erase(name) == 0) {
    throw Error(fmt::format("there is no {} '{}'", kind == Kind::kOwn ? "name" : "list", name));
  }
  save(done);
}

void NameStore::require_readable() const {
  if (unreadable_) throw Error(*unreadable_ + "; then start the client again");
}

void NameStore::require_kind(const std::string& name, Kind kind) const {
  require_readable();
  if (!is_name(name)) throw UsageError(std::string(kNameRule));
  const bool is_list = kind != Kind::kOwn;
  if (!entries_.contains(name) || entries_.at(name).is_list() == is_list) return;
  throw Error(is_list ? fmt::format("'{}' is one of your own names; 'name remove' frees it", name)
                      : fmt::format("'{}' is the label of a list; 'name unfollow' frees it", name));
}

void NameStore::require_room(const std::string& name, Kind kind) const {
  require_kind(name, kind);
  if (entries_.contains(name)) return;
  const bool is_list = kind != Kind::kOwn;
  const std::size_t most = is_list ? kMostLists : kMostNames;
  const std::size_t held = std::ranges::count_if(
      entries_, [&](const auto& entry) { return entry.second.is_list() == is_list; });
  if (held < most) return;
  throw Error(fmt::format("a client can have {} {} at most", most, is_list ? "lists" : "names"));
}

void NameStore::put(Entry entry, const DiskDone& done) {
  require_room(entry.name, entry.kind);
  const auto [place, is_new] = entries_.try_emplace(entry.name);
  if (!is_new) log_changes(place->second, entry);
  place->second = std::move(entry);
  save(done);
}

void NameStore::save(const DiskDone& done) {
  StoredNames stored;
  for (const auto& [name, entry] : entries_) stored.entries.push_back(entry);
  file_.save(wire::stored_form(stored), within(scheduler_, kLongestWrite, done));
}

}  // namespace lh
