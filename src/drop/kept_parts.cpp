#include "drop/kept_parts.h"

namespace lh::drop {

KeptParts::Mark::Mark(std::string_view ticket, std::string_view name) {
  const Digest key = hash("part of a form", {bytes_of(ticket), bytes_of(name)});
  crypto_generichash_init(&state_, key.bytes.data(), key.bytes.size(), sizeof(Digest::bytes));
}

void KeptParts::Mark::add(ByteSpan content) {
  crypto_generichash_update(&state_, content.data(), content.size());
}

Digest KeptParts::Mark::finish() {
  Digest digest;
  crypto_generichash_final(&state_, digest.bytes.data(), digest.bytes.size());
  return digest;
}

void KeptParts::once(const Digest& part, const std::function<void()>& store) {
  std::unique_lock lock(mutex_);
  const auto [place, is_new] = entries_.try_emplace(part, std::make_shared<Entry>());
  const std::shared_ptr<Entry> entry = place->second;
  if (is_new) order_.push_back(part);
  if (order_.size() > kMost) {
    entries_.erase(order_.front());
    order_.pop_front();
  }
  lock.unlock();
  const std::lock_guard turn(entry->mutex);
  if (!entry->stored) store();
  entry->stored = true;
}

}  // namespace lh::drop
