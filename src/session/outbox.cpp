#include "session/outbox.h"

#include "wire/codec.h"

namespace lh::session {
namespace {

// Data waits for room, but answers cannot. This many records past the window means abuse.
constexpr std::size_t kMostPastWindow = 2048;

}  // namespace

Outbox::Outbox(SessionBudget& budget, Task evicted)
    : share_(budget, [this, evicted = std::move(evicted)] {
        discard();
        evicted();
      }) {}

void Outbox::discard() {
  failed_ = true;
  records_.clear();
  next_ = records_.end();
  share_.release(share_.held());
}

MutableBytes Outbox::room(std::size_t least) {
  const bool last_was_sent = fresh_number_ - first_number_ == records_.size();
  if (last_was_sent || wire::kRecordSize - records_.back().size < least) {
    records_.emplace_back();
    if (next_ == records_.end()) --next_;
    past_window_ = has_room() ? 0 : past_window_ + 1;
  }
  Record& last = records_.back();
  return MutableBytes(last.bytes).subspan(wire::kSessionHeaderSize + last.size);
}

void Outbox::charge() {
  share_.hold(records_.size() * wire::kRecordSize - share_.held());
  if (past_window_ > kMostPastWindow) discard();
}

void Outbox::add(const wire::Frame& frame) {
  if (failed_) return;
  const Bytes bytes = wire::encode(frame);
  std::ranges::copy(bytes, room(bytes.size()).begin());
  records_.back().size += bytes.size();
  charge();
}

void Outbox::add_data(wire::StreamId stream, ByteSpan data) {
  if (failed_) return;
  wire::frame::Data frame{stream};
  Bytes header;
  while (!data.empty()) {
    const MutableBytes into = room(wire::kDataHeaderSize + 1);
    const std::size_t size = std::min(data.size(), into.size() - wire::kDataHeaderSize);
    if (size != frame.size) {
      frame.size = static_cast<std::uint16_t>(size);
      header = wire::encode<wire::Frame>(frame);
    }
    // Not ranges::copy, which GCC 12 does a byte at a time.
    std::copy_n(data.data(), size, std::copy_n(header.data(), header.size(), into.data()));
    records_.back().size += header.size() + size;
    data = data.subspan(size);
  }
  charge();
}

Outbox::Record* Outbox::next(bool partial) {
  if (next_ == records_.end()) return nullptr;
  const bool growing = next_number_ == fresh_number_ && std::next(next_) == records_.end();
  return partial || !growing ? &*next_ : nullptr;
}

void Outbox::mark_sent() {
  if (next_number_ == fresh_number_) ++fresh_number_;
  ++next_number_;
  ++next_;
}

void Outbox::rewind() {
  next_ = records_.begin();
  next_number_ = first_number_;
}

bool Outbox::acknowledge(std::uint32_t count) {
  const std::uint32_t freed = count - first_number_;
  if (failed_ || freed > fresh_number_ - first_number_) return false;
  if (freed == 0) return true;
  const bool overtaken = freed >= next_number_ - first_number_;
  records_.erase(records_.begin(), std::next(records_.begin(), freed));
  first_number_ = count;
  if (overtaken) rewind();
  share_.release(freed * wire::kRecordSize);
  // The window follows what is in flight, which only the circuit's own credit lets grow.
  window_ = share_.budget().window(4 * share_.held());
  return true;
}

}  // namespace lh::session
