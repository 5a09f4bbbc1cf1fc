#include "proxy/address_numbers.h"

#include <utility>

#include "base/disk.h"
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

std::optional<std::uint32_t> stored_count(const Path& file) {
  std::optional<std::uint32_t> count;
  const auto consider = [&](ByteSpan stored) {
    if (stored.size() != sizeof(std::uint32_t)) return;
    const auto number = load<std::uint32_t>(stored);
    // The count wraps round.
    if (!count || static_cast<std::int32_t>(number - *count) > 0) count = number;
  };
  consider(read_file(file).value_or(Bytes()));
  if (ByteArray<4> label{}; from_hex(read_label(file).value_or(""), label)) consider(label);
  return count;
}

std::uint32_t first_number(const Path& file) {
  Random random;
  const auto count = stored_count(file);
  return static_cast<std::uint32_t>(count ? *count + random.below(kLongestSkip) : random());
}

// A full disk still takes a label. But releases up to 0.5.0 read only the file. Neither may fall
// behind, since a start that found only that one would repeat numbers.
void store_count(const Path& file, std::uint32_t count) {
  const auto stored = wire::encode(count);
  try {
    replace_file(file, stored);
  } catch (const Error&) {
    write_label(file, to_hex(stored));
    std::error_code missing;
    remove(file, missing);
    return;
  }
  if (read_label(file)) write_label(file, to_hex(stored));
}

}  // namespace

std::optional<std::uint32_t> AddressNumbers::take(std::uint32_t count) {
  if (spare_ && count <= spare_->end - spare_->next) {
    return std::exchange(spare_->next, spare_->next + count);
  }
  if (std::exchange(owes_failure_, false) && failure_) throw Error(*failure_);
  reserve(count + kSpare);
  return std::nullopt;
}

std::optional<std::string> AddressNumbers::check() {
  if (!failure_) return std::nullopt;
  reserve(kSpare);
  return "no new name resolves: " + *failure_;
}

std::shared_ptr<void> AddressNumbers::await(Task task) {
  std::erase_if(waiting_, [](const auto& waiter) { return waiter.expired(); });
  auto held = std::make_shared<Task>(std::move(task));
  waiting_.push_back(held);
  return held;
}

void AddressNumbers::reserve(std::uint32_t count) {
  if (std::exchange(writing_, true)) return;
  const auto added = std::make_shared<Range>();
  const Task write = [added, count, file = file_, before = spare_] {
    added->next = before ? before->end : first_number(file);
    added->end = added->next + count;
    store_count(file, added->end);
  };
  const auto written = [this, added](const std::optional<std::string>& failure) {
    writing_ = false;
    if (failure && !failure_) log::warning("no new name resolves: {}", *failure);
    failure_ = failure;
    if (!failure) spare_ = Range{spare_.value_or(*added).next, added->end};
    for (const auto& waiter : std::exchange(waiting_, {})) {
      owes_failure_ = true;
      if (const auto task = waiter.lock()) (*task)();
    }
    owes_failure_ = false;
  };
  run_on_disk(scheduler_, write, lifetime_.guard(written));
}

}  // namespace lh
