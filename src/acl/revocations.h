#pragma once

#include "base/files.h"
#include "directory/descriptor.h"
#include "wire/revocations.h"

namespace lh {

// The last word on each client that any host of a private service has shut out. Lists merge in any
// order to the same result.
class Revocations {
 public:
  using List = std::vector<wire::Revocation>;

  // Returns whether anything changed.
  bool merge(const List& others);
  // A word that outranks the one that it has on that client, and is stamped `least` or later.
  wire::Revocation next_word(const DhPublic& client, bool revoked, std::uint32_t least) const;

  // The word that it has on that client, or none.
  List about(const DhPublic& client) const;
  // 0 if it has no word on that client.
  std::uint32_t stamp_of(const DhPublic& client) const;
  bool has(const DhPublic& client) const { return stamp_of(client) % 2 == 1; }
  // Newest first.
  const List& all() const { return list_; }
  const wire::RevocationsDigest& digest() const { return digest_; }
  // A knock carries one page. There is always a first, and the first follows the last.
  std::size_t pages() const;
  List page(std::size_t number) const;
  // Whether `others` has all of the first page.
  bool are_in(const List& others) const;

 private:
  List list_;
  wire::RevocationsDigest digest_;
};

// Empty if the file is missing. Throws UsageError if it is damaged, or Error.
Revocations::List load_revocations(const Path& file);
// What that file holds.
Bytes stored_form(const Revocations::List& revocations);

}  // namespace lh
