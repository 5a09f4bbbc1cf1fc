#pragma once

#include "base/files.h"

namespace lh {

// Numbers for the AddressBooks of one client, and of each `run` that uses it. A program may keep a
// made-up address for longer than the book lasts, and must not then reach another service. So
// numbers are counted in the state folder, and are on disk before they are given out. An address
// comes round again only after four million numbers. Each folder begins at random, so that two
// clients are unlikely to give the same.
class AddressNumbers {
 public:
  explicit AddressNumbers(const Path& state) : file_(state / "address-numbers") {}

  // The first of `count` numbers in a row. It may wait for the disk. Throws Error.
  std::uint32_t take(std::uint32_t count);
  // For AddressBook. It logs a failure.
  std::optional<std::uint32_t> next();

 private:
  std::uint32_t first_number() const;

  Path file_;
  std::optional<std::uint32_t> next_;
  // How many, from there on, the file counts as given.
  std::uint32_t reserved_ = 0;
  bool failing_ = false;
};

}  // namespace lh
