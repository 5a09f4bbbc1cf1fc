#pragma once

#include "base/random.h"
#include "keys/signing_keys.h"

namespace lh {

// What has been signed with an identity key. It is kept beside that, as `keys/NAME.ledger`.
struct KeyLedger {
  static constexpr std::string_view kFormat = "key ledger 2";

  // Stands for the key, and does not give its address away once that is erased.
  ByteArray<32> mark{};
  KeyTerms terms;
  // For each generation up to the present one, the latest time that keys were asked for.
  std::vector<WallTime> ends;
  LH_FIELDS(mark, terms, ends)

  // A blank one if the file is missing, or is of another key. Throws Error if it is damaged.
  static KeyLedger load(const Path& file, const IdentityKey& identity);
  // Release 0.4.0 can read it until a later one has superseded. Throws Error.
  void save(const Path& file) const;

  // Begins the next generation. Throws UsageError if that could not outrank all keys that still
  // work.
  void supersede(const std::optional<wire::Retirement>& retirement, WallTime now, Random& random);
  void note(WallTime signed_until) { ends.back() = std::max(ends.back(), signed_until); }
  WallTime last_end() const { return std::ranges::max(ends); }
};

}  // namespace lh
