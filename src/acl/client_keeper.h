#pragma once

#include "acl/guests.h"
#include "acl/stored_services.h"

namespace lh {

// Gives one service's ClientRecord the operator's words, and keeps it and the list of names stored.
// A start, a reload, a restart, `add` and the library all come through `configure`.
class ClientKeeper {
 public:
  // With an empty `state`, nothing is stored. `now` gives the `time_of_word`.
  ClientKeeper(Scheduler& scheduler, const Path& state, std::string service,
               std::function<WallTime()> now);

  // `on_trial`: this process may yet fail to replace another, so its lists count only after
  // `take_place`.
  void configure(StoredService& found, bool on_trial);
  void take_place();
  // Both throw UsageError, and call `done` once the word is stored. See Guests.
  void allow(const std::string& client, const DhPublic& key, const DiskDone& done);
  // It returns the key, and can be repeated until `finish`, even after a restart.
  DhPublic revoke(const std::string& client, const DiskDone& done);
  // `done` also waits for the hosts that were given up to be stored.
  void finish(const std::string& client, const DiskDone& done);
  // Someone else has changed the record.
  void review();

  const std::shared_ptr<ClientRecord>& record() const { return record_; }
  const Guests& guests() const { return guests_; }
  // Whether the disk has every change, and nobody waits to hear that.
  bool settled() const;
  std::optional<std::string> disk_trouble() const;
  // If the setting lists a client that is not admitted.
  std::optional<std::string> refusal() const;

  // Who is admitted may have changed.
  Callback<> on_change;

 private:
  // Written only when its content changes.
  struct File {
    File(Scheduler& scheduler, Path path) : saved(scheduler, std::move(path)) {}
    void keep(Bytes content);
    SavedFile saved;
    Digest held;
  };

  void take_list_for_copy();
  void take_edit(const GuestFile& edit);
  void follow_lists();
  void store();
  void when_stored(const DiskDone& done);

  Scheduler& scheduler_;
  const Path state_;
  const std::string service_;
  const std::function<WallTime()> now_;
  const std::shared_ptr<ClientRecord> record_ = std::make_shared<ClientRecord>();
  Guests guests_;
  ClientKeys setting_;
  bool on_trial_ = false;
  // The record is read when the service first has a list. From then on, memory has the newer one.
  bool restored_ = false;
  std::uint64_t reviewed_ = 0;
  // Calls of `when_stored` that have had no answer.
  std::size_t waiting_ = 0;
  std::unique_ptr<File> record_file_;
  std::unique_ptr<File> revoked_file_;
  std::unique_ptr<File> hosts_file_;
  Lifetime lifetime_;
};

}  // namespace lh
