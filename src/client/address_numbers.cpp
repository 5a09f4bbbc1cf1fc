#include "client/address_numbers.h"

#include <utility>

#include "base/error.h"
#include "base/log.h"
#include "base/random.h"
#include "wire/codec.h"

namespace lh {
namespace {

// For each write to the disk.
constexpr std::uint32_t kSpare = 256;
// So that a folder from a backup, or a copy of one, is unlikely to repeat the original's numbers.
constexpr std::uint32_t kLongestSkip = 1024;

}  // namespace

std::uint32_t AddressNumbers::first_number() const {
  Random random;
  const std::optional<Bytes> stored = read_file(file_);
  if (!stored || stored->size() != sizeof(std::uint32_t))
    return static_cast<std::uint32_t>(random());
  return load<std::uint32_t>(*stored) + static_cast<std::uint32_t>(random.below(kLongestSkip));
}

std::uint32_t AddressNumbers::take(std::uint32_t count) {
  if (!next_) next_ = first_number();
  if (count > reserved_) {
    const std::uint32_t end = *next_ + count + kSpare;
    replace_file(file_, wire::encode(end));
    reserved_ = count + kSpare;
  }
  reserved_ -= count;
  return std::exchange(*next_, *next_ + count);
}

std::optional<std::uint32_t> AddressNumbers::next() {
  try {
    const std::uint32_t number = take(1);
    failing_ = false;
    return number;
  } catch (const Error& error) {
    if (!std::exchange(failing_, true)) log::warning("no new name resolves: {}", error.what());
    return std::nullopt;
  }
}

}  // namespace lh
