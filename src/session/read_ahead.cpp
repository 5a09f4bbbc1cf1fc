#include "session/read_ahead.h"

#include <algorithm>

#include "wire/session.h"

namespace lh::session {
namespace {

constexpr Duration kRound = 1s;
// The kernel wakes a blocked writer when 100 to 500 kB have been read, and servers wait a minute.
constexpr std::size_t kMostInRound = 24 << 10;

}  // namespace

std::size_t ReadAheadPace::end_round(Time now, std::uint32_t arrived) {
  if (now < round_began_ + kRound) return 0;
  round_began_ = now;
  return arrived - std::exchange(arrived_, arrived);
}

std::size_t ReadAheadPace::bytes_for(std::size_t records, bool by_two_circuits) {
  const std::size_t eighths = by_two_circuits ? 6 : 7;
  return records * (wire::kRecordSize - wire::kDataHeaderSize) * eighths / 8;
}

std::size_t ReadAheadPace::share(std::size_t bytes, std::size_t waiting) {
  return std::min(bytes / waiting, kMostInRound);
}

ReadAhead::ReadAhead(SessionBudget& budget)
    : share_(budget, [this] {
        chunks_.clear();
        ending_ = Transfer::kFailed;
        share_.release(size());
      }) {}

std::size_t ReadAhead::take_from(Pipe& pipe, MutableBytes into) {
  if (ending_ || into.empty()) return 0;
  const Transfer got = pipe.read(into);
  if (got.status == Transfer::kEnded || got.status == Transfer::kFailed) ending_ = got.status;
  return got.size;
}

void ReadAhead::fill(Pipe& pipe, std::size_t most) {
  if (share_.budget().is_short()) return;
  Bytes chunk(most);
  chunk.resize(take_from(pipe, chunk));
  if (chunk.empty()) return;
  chunk.shrink_to_fit();
  share_.hold(chunks_.emplace_back(std::move(chunk)).size());
}

Transfer ReadAhead::read(Pipe& pipe, MutableBytes into) {
  std::size_t given = 0;
  while (!chunks_.empty() && given < into.size()) {
    const std::size_t size = std::min(chunks_.front().size() - taken_, into.size() - given);
    std::copy_n(&chunks_.front()[taken_], size, &into[given]);
    given += size;
    taken_ += size;
    share_.release(size);
    if (taken_ < chunks_.front().size()) break;
    chunks_.pop_front();
    taken_ = 0;
  }
  // A short read would pass for a pipe that has no more.
  given += take_from(pipe, into.subspan(given));
  if (given > 0) return {Transfer::kDone, given};
  return {ending_.value_or(Transfer::kWouldBlock)};
}

}  // namespace lh::session
