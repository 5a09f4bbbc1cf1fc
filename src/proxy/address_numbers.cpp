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

std::uint32_t first_number(const Path& file) {
  Random random;
  const std::optional<Bytes> stored = read_file(file);
  if (!stored || stored->size() != sizeof(std::uint32_t))
    return static_cast<std::uint32_t>(random());
  return load<std::uint32_t>(*stored) + static_cast<std::uint32_t>(random.below(kLongestSkip));
}

}  // namespace

std::optional<std::uint32_t> AddressNumbers::take(std::uint32_t count) {
  if (spare_ && count <= spare_->end - spare_->next) {
    return std::exchange(spare_->next, spare_->next + count);
  }
  if (const auto failure = std::exchange(failure_, std::nullopt)) throw Error(*failure);
  if (!std::exchange(writing_, true)) reserve(count + kSpare);
  return std::nullopt;
}

std::shared_ptr<void> AddressNumbers::await(Task task) {
  std::erase_if(waiting_, [](const auto& waiter) { return waiter.expired(); });
  auto held = std::make_shared<Task>(std::move(task));
  waiting_.push_back(held);
  return held;
}

void AddressNumbers::reserve(std::uint32_t count) {
  const auto added = std::make_shared<Range>();
  const Task write = [added, count, file = file_, before = spare_] {
    added->next = before ? before->end : first_number(file);
    added->end = added->next + count;
    replace_file(file, wire::encode(added->end));
  };
  const auto written = [this, added](const std::optional<std::string>& failure) {
    writing_ = false;
    failure_ = failure;
    if (failure && !warned_) log::warning("no new name resolves: {}", *failure);
    warned_ = failure.has_value();
    if (!failure) spare_ = Range{spare_.value_or(*added).next, added->end};
    for (const auto& waiter : std::exchange(waiting_, {})) {
      if (const auto task = waiter.lock()) (*task)();
    }
  };
  run_on_disk(scheduler_, write, lifetime_.guard(written));
}

}  // namespace lh
