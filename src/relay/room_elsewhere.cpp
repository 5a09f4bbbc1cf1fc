#include "relay/room_elsewhere.h"

#include <algorithm>

namespace lh {
namespace {

constexpr Duration kGap = 500ms;
// Longer than a relay's own queue can hold up the next answer.
constexpr Duration kAnswerLife = 10s;
// Then relays shed nearly always if one in twenty is starved, and seldom if half are.
constexpr std::size_t kMostWithoutRoom = 1;
// While guards ration, the middles' queues come and go, and a lull is no room to spare.
constexpr Duration kShortageLasts = 1min;

}  // namespace

bool RoomElsewhere::exists() {
  const Time now = scheduler_.now();
  if (now < shortage_until_) return false;
  if (now >= asked_at_ + kGap) {
    const bool afresh = now >= std::exchange(asked_at_, now) + kAnswerLife;
    for (std::size_t left = afresh ? kPolled : 1; left > 0; --left) ask_();
  }
  return count_fresh(true) + kMostWithoutRoom >= kPolled;
}

// Only its word counts, since this relay's own queue makes every answer late.
void RoomElsewhere::hear(const PressurePoll::Sample& sample) {
  if (!sample.answered) return;
  const Time now = scheduler_.now();
  std::shift_right(answers_.begin(), answers_.end(), 1);
  answers_.front() = {now + kAnswerLife, sample.queue <= kShortQueue};
  if (count_fresh(false) >= kPolled / 2) shortage_until_ = now + kShortageLasts;
}

std::size_t RoomElsewhere::count_fresh(bool has_room) const {
  return std::ranges::count_if(answers_, [&](const Answer& answer) {
    return answer.has_room == has_room && scheduler_.now() < answer.expires;
  });
}

}  // namespace lh
