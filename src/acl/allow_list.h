#pragma once

#include <set>

#include "acl/guest_list.h"
#include "base/disk.h"

namespace lh {

// How the failure of `allow` begins if the disk may hold the client all the same.
inline constexpr std::string_view kUnknownOutcome = "the outcome is unknown";
inline constexpr std::string_view kOvertaken = "the client was revoked meanwhile";

// One service's GuestList, and the file that keeps it. A client is let in only once it is on the
// disk, and is shut out before it is off it. After a failed write the file is written again until
// it matches, and meanwhile cannot bring back a client. No write replaces a file that cannot be
// read, or an edit that has not been adopted.
class AllowList {
 public:
  // With no file, nothing is stored.
  AllowList(Scheduler& scheduler, const std::optional<Path>& file);

  // Those that are let in now.
  const GuestList& allowed() const { return allowed_; }
  // With those that will be, once they are stored.
  GuestList wanted() const;
  // The most that would be wanted if that list were adopted.
  GuestList wanted_with(GuestList list) const;
  // The key that `revoke` would return.
  std::optional<DhPublic> key_of(const std::string& client) const;
  // Whether the file has caught up with every change.
  bool settled() const { return !file_ || file_->settled(); }
  std::optional<std::string> failure() const { return file_ ? file_->failure() : std::nullopt; }

  // The file has just been read, and may have been edited.
  void adopt(const GuestFile& read);
  // Both throw UsageError if the name or the key is another's.
  void check_allow(const std::string& client, const DhPublic& key) const;
  void allow(const std::string& client, const DhPublic& key, const DiskDone& done);
  // Returns its key, and can be repeated until it has succeeded. For a stranger it returns nothing,
  // and never calls `done`.
  std::optional<DhPublic> revoke(const std::string& client, const DiskDone& done);

  // A write has met an edit that no reload had read, and fails unless this adopts it.
  Callback<const GuestFile&> on_edit;

 private:
  void look_for_edit(const Path& file);
  void save(const DiskDone& done);
  void withdraw(const std::string& client);
  void give_up(const std::string& client, const std::string& why, const DiskDone& done);

  Scheduler& scheduler_;
  GuestList allowed_;
  // On their way to the disk.
  GuestList joining_;
  // Shut out, but nobody has yet been told that the file agrees.
  GuestList leaving_;
  // Shut out since the file last agreed, so a line for one of them is older than that.
  std::set<std::string> unwritten_;
  // The last edit that was read, until a write has replaced it.
  std::optional<GuestList> edit_;
  std::uint64_t adoptions_ = 0;
  std::optional<SavedFile> file_;
  Lifetime lifetime_;
};

}  // namespace lh
