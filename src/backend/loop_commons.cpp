#include "backend/loop_commons.h"

#include <fmt/core.h>

#include "crypto/hash.h"

namespace lh {
namespace {

// Even the source address behind `run --publish` keeps an alias's last 22 bits.
constexpr std::uint32_t kHalf = 1U << 11U;
constexpr std::uint32_t kSources = kHalf * kHalf;

// A Feistel permutation, so that an address does not tell how many sessions came before it.
std::uint32_t shuffled(const Secret& key, std::uint32_t number) {
  for (std::uint32_t round = 0; round < 6; ++round) {
    ByteArray<4> input{};
    store(input, (round * kHalf) + (number % kHalf));
    const auto mask = load<std::uint32_t>(derive(key, "source round", {input}).bytes);
    number = ((number % kHalf) * kHalf) + (((number / kHalf) ^ mask) % kHalf);
  }
  return number;
}

}  // namespace

// A server that listens on every address is the same by both of those that `localhost` has.
std::string place_of(const SocketAddress& address) {
  if (const auto* endpoint = std::get_if<Endpoint>(&address)) {
    const bool is_twin = endpoint->is_loopback() && !endpoint->is_v4();
    return is_twin ? fmt::format("127.0.0.1:{}", endpoint->port) : endpoint->to_string();
  }
  std::error_code unknown;
  const Path real = std::filesystem::weakly_canonical(std::get<Path>(address), unknown);
  return (unknown ? std::get<Path>(address) : real).string();
}

std::shared_ptr<BackendRecord> LoopCommons::record_of(const std::string& place) {
  const std::scoped_lock lock(mutex_);
  if (auto known = records_[place].lock()) return known;
  auto made = std::make_shared<BackendRecord>();
  records_[place] = made;
  // Now and then, so that thousands of backends cost no more each than a few.
  if (records_.size() > 2 * kept_) {
    std::erase_if(records_, [](const auto& record) { return record.second.expired(); });
    kept_ = records_.size();
  }
  return made;
}

std::shared_ptr<DialWindow> LoopCommons::window_of(const SocketAddress& address) {
  const auto record = record_of(place_of(address));
  return {record, &record->dials};
}

std::vector<std::string> LoopCommons::places_occupied(Time since) const {
  const std::scoped_lock lock(mutex_);
  std::vector<std::string> places;
  for (const auto& [place, held] : records_) {
    const auto record = held.lock();
    if (record && std::max(record->occupied.load(), record->kept_quiet.load()) > since)
      places.push_back(place);
  }
  return places;
}

bool LoopCommons::has_attended_visitor() const {
  if (has_predecessor) return true;
  const std::scoped_lock lock(mutex_);
  return std::ranges::any_of(records_, [](const auto& entry) {
    const auto record = entry.second.lock();
    return record && record->open > 0 && !record->has_unattended_callers;
  });
}

ByteArray<16> LoopCommons::claim_alias(Random& random) {
  const std::scoped_lock lock(mutex_);
  ByteArray<16> alias{};
  random.fill(alias);
  if (!order_) order_ = derive(loops_.empty() ? Secret() : loops_.front(), "source order", {alias});
  std::uint32_t source = 0;
  do {
    source = shuffled(*order_, next_source_++ % kSources);
  } while (!sources_.insert(source).second && sources_.size() < kSources);
  store(MutableBytes(alias).last(4), source);
  return alias;
}

void LoopCommons::release_alias(const ByteArray<16>& alias) {
  const std::scoped_lock lock(mutex_);
  sources_.erase(load<std::uint32_t>(ByteSpan(alias).last(4)));
}

void LoopCommons::add_loop(const Secret& id) {
  const std::scoped_lock lock(mutex_);
  loops_.push_back(id);
}

std::vector<Secret> LoopCommons::loops() const {
  const std::scoped_lock lock(mutex_);
  return loops_;
}

void LoopCommons::add_instance(const wire::InstanceId& id) {
  const std::scoped_lock lock(mutex_);
  instances_.insert(id);
}

void LoopCommons::remove_instance(const wire::InstanceId& id) {
  const std::scoped_lock lock(mutex_);
  instances_.erase(id);
}

bool LoopCommons::has_instance(const wire::InstanceId& id) const {
  const std::scoped_lock lock(mutex_);
  return instances_.contains(id);
}

}  // namespace lh
