#pragma once

#include "base/files.h"
#include "directory/descriptor.h"

namespace lh {

// The clients that any host of a private service has shut out. Lists merge in any order to the same
// result, and a client is back only by a later word than the one that shut it out.
class Revocations {
 public:
  using List = std::vector<wire::Revocation>;

  // Both return whether anything changed.
  bool merge(const List& others);
  bool set(const DhPublic& client, bool revoked, WallTime now);

  bool has(const DhPublic& client) const;
  // Those of `clients` that are not shut out.
  Readers without(Readers clients) const;
  // Newest first.
  const List& all() const { return list_; }
  List newest() const;
  // Whether `others` has all of the `newest`.
  bool are_in(const List& others) const;

 private:
  List list_;
};

// Empty if the file is missing. Throws UsageError if it is damaged, or Error.
Revocations::List load_revocations(const Path& file);
// What that file holds.
Bytes stored_form(const Revocations::List& revocations);

}  // namespace lh
