#include "session/outbox.h"

#include "wire/codec.h"

namespace lh::session {
namespace {

// Data waits for room, but answers cannot. This many records past the window means abuse.
constexpr std::size_t kMostPastWindow = 2048;
constexpr std::size_t kLongestBlock = 32;

}  // namespace

Outbox::Outbox(SessionBudget& budget, Task evicted)
    : share_(
          budget,
          [this, evicted = std::move(evicted)] {
            discard();
            evicted();
          },
          SessionBudget::Share::Use::kSending) {}

std::size_t Outbox::room() const {
  const std::size_t most = std::min(window_, share_.budget().room_for_sender());
  return most - std::min(most, share_.held());
}

std::size_t Outbox::data_that_fits(std::size_t records) const {
  constexpr std::size_t kInRecord = wire::kRecordSize - wire::kDataHeaderSize;
  if (count_ > records) return 0;
  const bool last_was_sent = fresh_number_ - first_number_ == count_;
  const std::size_t used = last_was_sent ? kInRecord : blocks_.back().back().size;
  return (records - count_) * kInRecord + (kInRecord - std::min(kInRecord, used));
}

void Outbox::discard() {
  failed_ = true;
  blocks_.clear();
  count_ = gone_ = 0;
  next_block_ = blocks_.end();
  first_number_ = next_number_ = fresh_number_;
  share_.release(share_.held());
}

void Outbox::add_record() {
  if (blocks_.empty() || blocks_.back().size() == blocks_.back().capacity()) {
    // Blocks grow with what is held, so that unused room is a small part of that.
    blocks_.emplace_back().reserve(std::clamp<std::size_t>(count_ / 8, 1, kLongestBlock));
  }
  if (next_block_ == blocks_.end()) {
    --next_block_;
    next_place_ = next_block_->size();
  }
  blocks_.back().emplace_back();
  ++count_;
}

MutableBytes Outbox::space_for(std::size_t least) {
  const bool last_was_sent = fresh_number_ - first_number_ == count_;
  if (last_was_sent || wire::kRecordSize - last().size < least) {
    add_record();
    past_window_ = share_.held() < window_ ? 0 : past_window_ + 1;
  }
  return MutableBytes(last().bytes).subspan(wire::kSessionHeaderSize + last().size);
}

void Outbox::charge() {
  share_.hold(count_ * wire::kRecordSize - share_.held());
  if (past_window_ > kMostPastWindow) failed_ = true;
}

void Outbox::add(const wire::Frame& frame) {
  if (failed_) return;
  const Bytes bytes = wire::encode(frame);
  std::ranges::copy(bytes, space_for(bytes.size()).begin());
  last().size += bytes.size();
  charge();
}

void Outbox::add_data(wire::StreamId stream, ByteSpan data) {
  if (failed_) return;
  wire::frame::Data frame{stream};
  Bytes header;
  while (!data.empty()) {
    const MutableBytes into = space_for(wire::kDataHeaderSize + 1);
    const std::size_t size = std::min(data.size(), into.size() - wire::kDataHeaderSize);
    if (size != frame.size) {
      frame.size = static_cast<std::uint16_t>(size);
      header = wire::encode<wire::Frame>(frame);
    }
    // Not ranges::copy, which GCC 12 does a byte at a time.
    std::copy_n(data.data(), size, std::copy_n(header.data(), header.size(), into.data()));
    last().size += header.size() + size;
    data = data.subspan(size);
  }
  charge();
}

Outbox::Record* Outbox::next(bool partial) {
  if (next_block_ == blocks_.end()) return nullptr;
  Record* record = &(*next_block_)[next_place_];
  const bool growing = next_number_ == fresh_number_ && record == &last();
  return partial || !growing ? record : nullptr;
}

void Outbox::mark_sent() {
  if (next_number_ == fresh_number_) ++fresh_number_;
  ++next_number_;
  if (++next_place_ < next_block_->size()) return;
  ++next_block_;
  next_place_ = 0;
}

Outbox::Record* Outbox::find(std::uint32_t number) {
  if (number - first_number_ >= count_) return nullptr;
  std::size_t place = gone_ + (number - first_number_);
  auto block = blocks_.begin();
  for (; place >= block->size(); ++block) place -= block->size();
  return &(*block)[place];
}

void Outbox::rewind() {
  next_block_ = blocks_.begin();
  next_place_ = gone_;
  next_number_ = first_number_;
}

void Outbox::purge(const std::function<bool(ByteSpan frames)>& is_unwanted) {
  const Blocks old = std::exchange(blocks_, {});
  count_ = 0;
  next_block_ = blocks_.end();
  next_number_ = fresh_number_ = first_number_;
  for (const std::vector<Record>& block : old) {
    for (const Record& record : std::span(block).subspan(std::exchange(gone_, 0))) {
      const ByteSpan frames = ByteSpan(record.bytes).subspan(wire::kSessionHeaderSize, record.size);
      if (is_unwanted(frames)) continue;
      add_record();
      std::ranges::copy(frames, last().bytes.begin() + wire::kSessionHeaderSize);
      last().size = frames.size();
    }
  }
  share_.release(share_.held() - count_ * wire::kRecordSize);
}

bool Outbox::acknowledge(std::uint32_t count) {
  const std::uint32_t freed = count - first_number_;
  if (failed_ || freed > fresh_number_ - first_number_) return false;
  if (freed == 0) return true;
  const bool overtaken = freed >= next_number_ - first_number_;
  count_ -= freed;
  for (gone_ += freed; !blocks_.empty() && gone_ >= blocks_.front().size(); blocks_.pop_front()) {
    gone_ -= blocks_.front().size();
  }
  first_number_ = count;
  if (overtaken) rewind();
  share_.release(freed * wire::kRecordSize);
  // The window follows what is in flight, which only the circuit's own credit lets grow, and what
  // one acknowledgement covers.
  window_ = share_.budget().window((4 * count_ + std::size_t{2} * freed) * wire::kRecordSize);
  return true;
}

}  // namespace lh::session
