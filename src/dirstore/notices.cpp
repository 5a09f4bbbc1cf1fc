#include "dirstore/notices.h"

#include <utility>

#include "wire/codec.h"

namespace lh {

void Notices::load(Store& store) {
  auto given = std::exchange(notices_, {});
  unsaved_.clear();
  store.scan(prefix_, [&](ByteSpan key, ByteSpan value) {
    if (!std::ranges::equal(key.first(key.size() - 1), prefix_)) return false;
    if (auto notice = wire::decode<Notice>(value)) notices_[key.back()] = std::move(*notice);
    return true;
  });
  for (auto& [place, notice] : given) add(std::move(notice));
}

const Notices::Notice* Notices::find(const wire::RingName& ring, const BlindedKey& key) const {
  for (const auto& [place, notice] : notices_) {
    if (notice.arc.ring == ring && notice.key == key) return &notice;
  }
  return nullptr;
}

void Notices::add(Notice notice) {
  for (const auto& [place, known] : notices_) {
    if (known.arc.ring != notice.arc.ring || known.key != notice.key) continue;
    if (known.precedence < notice.precedence) set(place, std::move(notice));
    return;
  }
  while (notices_.size() < kMost && notices_.contains(next_ % kMost)) ++next_;
  set(next_++ % kMost, std::move(notice));
}

void Notices::set(std::size_t place, Notice notice) {
  notices_[place] = std::move(notice);
  unsaved_.insert(place);
}

void Notices::forget(const std::function<bool(const Notice&)>& needless) {
  std::erase_if(notices_, [&](const auto& placed) {
    if (!needless(placed.second)) return false;
    unsaved_.insert(placed.first);
    return true;
  });
}

Notices::Changes Notices::take_changes() {
  Changes changes;
  for (const std::size_t place : std::exchange(unsaved_, {})) {
    Bytes key = prefix_;
    key.push_back(static_cast<std::uint8_t>(place));
    auto& value = changes[key];
    if (notices_.contains(place)) value = wire::encode(notices_.at(place));
  }
  return changes;
}

}  // namespace lh
