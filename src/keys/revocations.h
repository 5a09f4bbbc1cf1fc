#pragma once

#include "base/files.h"
#include "base/random.h"
#include "directory/descriptor.h"
#include "wire/revocations.h"

namespace lh {

// A set of revocations, which merge in any order to the same result.
//
// A `revoke` adds one under a name of its own, so no other can stand for it. It also raises the
// stamp under the client's common name, which is all that a host of 0.4.1 heeds.
class Revocations {
 public:
  using List = std::vector<wire::Revocation>;

  Revocations() = default;
  explicit Revocations(const List& list) { merge(list); }

  // Returns whether anything changed.
  bool merge(const List& others);
  // What a new `revoke` adds. The time only decides what a full descriptor leaves out.
  List issue(const DhPublic& client, WallTime now, Random& random) const;

  // All its entries, and those of them that count.
  List about(const DhPublic& client) const;
  List against(const DhPublic& client) const;
  bool has(const DhPublic& client) const { return !against(client).empty(); }
  // Whether it has that one, or a later one of its name.
  bool covers(const wire::Revocation& revocation) const;
  // Whether a host of 0.4.1 would refuse the client. Its `allow` makes the common stamp even.
  bool has_common(const DhPublic& client) const;
  // Newest first.
  const List& all() const { return list_; }
  const wire::RevocationsDigest& digest() const { return digest_; }
  // A knock carries one page. There is always a first, and the first follows the last.
  List page(std::size_t number) const;
  // Whether `others` has all of the first page.
  bool are_in(const List& others) const;

 private:
  using Name = decltype(wire::Revocation::client);
  // 0 if it has none of that name.
  std::uint32_t stamp_of(const Name& name) const;

  List list_;
  wire::RevocationsDigest digest_;
};

bool are_of_one_client(const wire::Revocation& one, const wire::Revocation& other);
// The even stamps, by which releases before 0.5.0 lifted revocations.
Revocations::List lifts_in(Revocations::List list);

// Empty if the file is missing. Throws UsageError if it is damaged, or Error.
Revocations::List load_revocations(const Path& file);
// What that file holds.
Bytes stored_form(const Revocations::List& revocations);

}  // namespace lh
