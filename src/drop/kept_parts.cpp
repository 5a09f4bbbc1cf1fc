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

std::shared_ptr<KeptParts::Entry> KeptParts::entry_of(const Digest& part) {
  const std::lock_guard lock(mutex_);
  const auto [place, is_new] = entries_.try_emplace(part, std::make_shared<Entry>());
  std::shared_ptr<Entry> entry = place->second;
  if (is_new) order_.push_back(part);
  if (order_.size() > kMost) {
    entries_.erase(order_.front());
    order_.pop_front();
  }
  return entry;
}

// A file that has left the inbox may have been deleted, and a second copy is better than none.
void KeptParts::once(const Digest& part, const std::function<Path()>& store,
                     Clock::time_point began) {
  const std::shared_ptr<Entry> entry = entry_of(part);
  const std::lock_guard turn(entry->mutex);
  std::error_code gone;
  const auto written = last_write_time(entry->file, gone);
  if (began <= entry->forbidden || (!gone && written == entry->written)) return;
  entry->file = store();
  entry->written = last_write_time(entry->file, gone);
}

void KeptParts::forbid(const Digest& part) {
  const std::shared_ptr<Entry> entry = entry_of(part);
  const std::lock_guard turn(entry->mutex);
  entry->forbidden = Clock::now();
}

}  // namespace lh::drop
