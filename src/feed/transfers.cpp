#include "feed/transfers.h"

#include <utility>

#include "wire/codec.h"

namespace lh {
namespace {

constexpr std::size_t kMostSnapshots = 8;
constexpr std::size_t kMostBacklogs = 64;
constexpr std::size_t kMostCached = 16;
// Longer than a client pauses before it asks a guard again.
constexpr Duration kKeptUnused = 3min;

}  // namespace

Height Transfers::start_for(Height height) const {
  return chain_.remembers(height) ? std::min(height, chain_.roster()->height()) : 0;
}

Transfers::Shared Transfers::begin(Height height) {
  if (std::exchange(newest_rank_, chain_.rank()) != chain_.rank()) newest_.clear();
  const Height from = start_for(height);
  if (const auto found = newest_.find(from); found != newest_.end()) return found->second;

  auto transfer = std::make_shared<Transfer>(
      Transfer{from, chain_.frame_for(from), chain_.update_from(from, Chain::Form::kShortest),
               scheduler_.now()});
  if (from == 0 || newest_.size() < kMostCached) newest_[from] = transfer;
  if (transfer->whole.value().size() > wire::kUpdatePartSize) keep(transfer);
  return transfer;
}

void Transfers::keep(const Shared& transfer) {
  if (!sweep_.running()) forget_unused();
  if (transfer->from != 0) {
    transfer->whole.reset();
    backlogs_.push_back(transfer);
    if (backlogs_.size() > kMostBacklogs) backlogs_.pop_front();
    return;
  }
  if (snapshots_.size() == kMostSnapshots) {
    // If all are being read, the readers of the oldest lose their turn.
    auto leaving = std::ranges::find(snapshots_, 1, &Shared::use_count);
    if (leaving == snapshots_.end()) leaving = snapshots_.begin();
    (*leaving)->whole.reset();
    snapshots_.erase(leaving);
  }
  snapshots_.push_back(transfer);
}

void Transfers::forget_unused() {
  for (auto* list : {&snapshots_, &backlogs_}) {
    std::erase_if(*list, [this](const Shared& transfer) {
      return transfer.use_count() == 1 && transfer->used + kKeptUnused <= scheduler_.now();
    });
  }
  sweep_.start(kKeptUnused, [this] {
    if (!snapshots_.empty() || !backlogs_.empty()) forget_unused();
  });
}

Transfers::Shared Transfers::find(Height height, Height to) const {
  const Height from = start_for(height);
  for (const Shared& transfer : from == 0 ? snapshots_ : backlogs_) {
    if (transfer->from == from && transfer->frame.head.header.height == to) return transfer;
  }
  return nullptr;
}

std::optional<wire::UpdatePart> Transfers::part(Transfer& transfer, std::uint16_t index) const {
  const Bytes made = transfer.whole ? Bytes() : chain_.fill(transfer.frame, transfer.from);
  const ByteSpan whole = transfer.whole ? *transfer.whole : made;
  const std::size_t sent = index * wire::kUpdatePartSize;
  if (sent >= whole.size() && (index > 0 || !transfer.whole)) return std::nullopt;
  transfer.used = scheduler_.now();
  const ByteSpan rest = whole.subspan(sent);
  const std::size_t size = std::min(rest.size(), wire::kUpdatePartSize);
  return wire::UpdatePart{index, copy_of(rest.first(size)), size == rest.size()};
}

}  // namespace lh
