#pragma once

#include "session/budget.h"
#include "wire/session.h"

namespace lh::session {

// The records that the far side has not acknowledged, kept to be sent again on the next circuit.
// Frames are added to the last record until it is full or has been sent; after that it never
// changes, so a number means the same bytes until a purge. It costs 1 KiB a record, and nothing if
// empty.
class Outbox {
 public:
  struct Record {
    // NOLINTNEXTLINE(*-member-init,*-equals-default): only the first `size` bytes are read.
    Record() noexcept {}
    std::size_t size = 0;
    // The header's place comes first, so that the whole is sealed in one pass.
    ByteArray<wire::kSessionHeaderSize + wire::kRecordSize> bytes;
  };

  // `evicted` runs once the budget has dropped the records. The outbox is then `failed`.
  Outbox(SessionBudget& budget, Task evicted);

  void add(const wire::Frame& frame);
  void add_data(wire::StreamId stream, ByteSpan data);

  // The next record to send on this circuit. One that can still grow comes only if `partial`.
  Record* next(bool partial);
  std::uint32_t next_number() const { return next_number_; }
  void mark_sent();
  // Whether the next record has left before, on another circuit.
  bool is_repeating() const { return next_number_ != fresh_number_; }
  // One that has been sent. Null once it is acknowledged.
  Record* find(std::uint32_t number);
  std::uint32_t first_number() const { return first_number_; }
  // A new circuit starts from the oldest.
  void rewind();
  // Drops some records, and numbers the rest anew. Only while the far side has none of them, and
  // none can still reach it.
  void purge(const std::function<bool(ByteSpan frames)>& is_unwanted);
  // Refuses a count that goes back, or covers a record that has never been sent.
  [[nodiscard]] bool acknowledge(std::uint32_t count);

  bool empty() const { return count_ == 0; }
  // In records: all that it holds, and those of them that have left on this circuit.
  std::size_t size() const { return count_; }
  std::size_t in_flight() const { return next_number_ - first_number_; }
  // For more data, in bytes.
  std::size_t room() const;
  // How much of one stream's data fits before it holds more than that many records.
  std::size_t data_that_fits(std::size_t records) const;
  // Records were lost to the budget, or the far side makes it grow and acknowledges nothing.
  // It then takes no more.
  bool failed() const { return failed_; }
  void discard();

 private:
  Record& last() { return blocks_.back().back(); }
  void add_record();
  MutableBytes space_for(std::size_t least);
  void charge();

  // Side by side, since a fast stream otherwise waits on memory for each one.
  using Blocks = std::list<std::vector<Record>>;
  Blocks blocks_;
  std::size_t count_ = 0;
  // Records of the front block that have been acknowledged.
  std::size_t gone_ = 0;
  Blocks::iterator next_block_ = blocks_.end();
  std::size_t next_place_ = 0;
  // These count modulo 2^32: the front record, the next, and the first that was never sent.
  std::uint32_t first_number_ = 0;
  std::uint32_t next_number_ = 0;
  std::uint32_t fresh_number_ = 0;
  std::size_t window_ = kBaseWindow;
  std::size_t past_window_ = 0;
  bool failed_ = false;
  SessionBudget::Share share_;
};

}  // namespace lh::session
