#pragma once

#include <map>

#include "base/disk.h"
#include "names/name_list.h"

namespace lh {

// A client's own names and the lists that it follows. They are stored as they are, in
// STATE/keys/names: a client must read them back with nobody's help, so no hash can hide them as it
// hides the addresses of client keys. Looking a name up changes nothing, in memory or on the disk.
//
// A change holds at once, and `done` says whether it reached the disk. Each throws UsageError or
// Error, and then changes nothing.
class NameStore {
 public:
  static constexpr std::size_t kMostNames = 4096;
  // Each costs the network a visit an hour.
  static constexpr std::size_t kMostLists = 32;

  enum class Kind : std::uint8_t {
    kOwn,
    kList,
    // Its publisher's address has been retired, perhaps since the key that signs lists was stolen.
    kRetiredList,
    kMaxValue = kRetiredList,
  };
  // What the part just before ".lantern" stands for.
  struct Entry {
    std::string name;
    Kind kind = Kind::kOwn;
    // Of a list, its publisher.
    ServiceKey service;
    NameList list;
    LH_FIELDS(name, kind, service, list)

    bool is_list() const { return kind != Kind::kOwn; }
  };

  // If its file cannot be read, it logs that, has no names, and refuses every change.
  NameStore(Scheduler& scheduler, const Path& state);

  // Any further parts in front are subdomains.
  std::optional<ServiceKey> resolve(const NameParts& parts) const;
  const std::map<std::string, Entry>& entries() const { return entries_; }

  void add(const std::string& name, const ServiceKey& service, const DiskDone& done);
  // False, and with no `done`, if it has a later list of that publisher's.
  [[nodiscard]] bool put_list(const std::string& label, const ServiceKey& publisher, NameList list,
                              const DiskDone& done);
  void retire_list(const std::string& label);
  void remove(const std::string& name, Kind kind, const DiskDone& done);

  // Throws what storing that would.
  void require_room(const std::string& name, Kind kind) const;
  void require_readable() const;

 private:
  void require_kind(const std::string& name, Kind kind) const;
  void put(Entry entry, const DiskDone& done);
  void save(const DiskDone& done);

  Scheduler& scheduler_;
  SavedFile file_;
  std::optional<std::string> unreadable_;
  std::map<std::string, Entry> entries_;
};

}  // namespace lh
