#pragma once

#include "acl/allow_list.h"
#include "acl/stored_services.h"

namespace lh {

// Gives one service's ClientRecord the operator's words, and keeps it and the list of names stored.
// A start, a reload, a restart, `add` and the library all come through `configure`.
class AclStore {
 public:
  // Asks the other hosts for their revocations, and then goes on, or fails.
  using Ask = std::function<void(const DiskDone&)>;

  // With an empty `state`, nothing is stored.
  AclStore(Scheduler& scheduler, Random& random, const Path& state, std::string service);

  // `on_trial`: this process may yet fail to replace another, so it goes by that one's lists, and
  // stores and confirms nothing, until `take_place`.
  void configure(StoredService& found, bool on_trial);
  void take_place();
  // Both throw UsageError, and call `done` once the word is stored. See AllowList.
  void allow(const NamedClient& client, const Ask& ask, const DiskDone& done);
  // `client` is a name, or a key as `client key` prints it. It returns the key, and can be repeated
  // until `finish`, even after a restart.
  DhPublic revoke(const std::string& client, const DiskDone& done);
  // `done` also waits for the hosts that were given up to be stored.
  void finish(const std::string& client, const DiskDone& done);
  // Someone else has changed the record.
  void review();

  const std::shared_ptr<ClientRecord>& record() const { return record_; }
  const AllowList& list() const { return list_; }
  // Whether the disk has every change, and nobody waits to hear that.
  bool settled() const;
  std::optional<std::string> disk_trouble() const;
  // If the lists were changed in a way that only a command can settle.
  std::optional<std::string> open_question(bool has_other_hosts) const;

  // Who is admitted may have changed.
  Callback<> on_change;

 private:
  // Written only when its content changes.
  struct File {
    File(Scheduler& its_scheduler, Path path, ByteSpan content);
    void keep(Bytes content);
    bool hangs() const;
    Scheduler& scheduler;
    SavedFile saved;
    Digest held;
    // While a write is under way: when the disk last ended one, or was given the first.
    Time heard{};
  };

  void check_allow(const NamedClient& client) const;
  void admit(const NamedClient& client, const DiskDone& done);
  std::optional<DhPublic> key_of(const std::string& client) const;
  void take_edit(const GuestFile& edit);
  void follow_lists();
  void store();
  void store_hosts_alone();
  void lift(const DhPublic& key);
  void note_refusals(const ClientKeys& struck);
  void remove_refusal_files();
  void when_stored(const DiskDone& done);

  Scheduler& scheduler_;
  Random& random_;
  const Path state_;
  const std::string service_;
  const std::shared_ptr<ClientRecord> record_ = std::make_shared<ClientRecord>();
  AllowList list_;
  ClientKeys setting_;
  // Each `allow` that is still asking, unless a `revoke` has overtaken it.
  GuestList asking_;
  bool on_trial_ = false;
  // The record is read when the service first has a list. From then on, memory has the newer one.
  bool restored_ = false;
  // Until then: what keeps NAME.hosts whole while more hosts are added to it.
  StoredHosts unread_hosts_;
  std::uint64_t reviewed_ = 0;
  // Those whom it has shut out, and not let in since.
  ClientKeys refused_;
  // Those that may have a `refusal_file`, which is needed only until the record is stored.
  ClientKeys marked_;
  Timer unmark_{scheduler_};
  // Calls of `when_stored` that have had no answer.
  std::size_t waiting_ = 0;
  std::unique_ptr<File> record_file_, revoked_file_, hosts_file_;
  Lifetime lifetime_;
};

}  // namespace lh
