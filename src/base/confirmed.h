#pragma once

#include <algorithm>
#include <cstdint>

namespace lh {

// Whether a program has read some bytes. From best to worst.
enum class ReadState : std::uint8_t {
  kRead,
  // They reached its system, and whether it read them cannot be seen.
  kUnseen,
  kPending,
  kLost,
  kMaxValue = kLost,
};

// What is known of one direction of a stream, as offsets. The end takes an offset, as in TCP.
// It only grows, so a later break casts no doubt on what was read.
struct Confirmed {
  std::uint64_t read = 0;
  std::uint64_t unseen = 0;
  // Nothing past `read` will be read.
  bool lost = false;

  // Of everything before that offset.
  ReadState up_to(std::uint64_t offset) const {
    if (offset <= read) return ReadState::kRead;
    if (lost) return ReadState::kLost;
    return offset <= unseen ? ReadState::kUnseen : ReadState::kPending;
  }
  bool is_pending(std::uint64_t offset) const { return up_to(offset) == ReadState::kPending; }

  void note(ReadState reading, std::uint64_t offset) {
    if (reading == ReadState::kRead) read = std::max(read, offset);
    if (reading == ReadState::kUnseen) unseen = std::max(unseen, offset);
    if (reading == ReadState::kLost) lost = true;
  }
  // Calls `say` with the arguments of each `note` that `older` lacks.
  template <class Say>
  void news_since(Confirmed older, Say say) const {
    if (read > older.read) say(ReadState::kRead, read);
    if (unseen > std::max(older.unseen, read)) say(ReadState::kUnseen, unseen);
    if (lost && !older.lost) say(ReadState::kLost, read);
  }

  bool operator==(const Confirmed&) const = default;
};

}  // namespace lh
