#include "backend/stream_room.h"

#include "base/log.h"

namespace lh {
namespace {

// A join, and the way there and back.
constexpr Duration kReservedFor = 10s;
constexpr std::size_t kMostReserved = 65536;
constexpr std::size_t kStreamsForEachKept = 8;
constexpr std::size_t kFilesForEachKept = 10;

}  // namespace

StreamRoom::StreamRoom(Loop& loop)
    : loop_(loop), files_(loop.files()), reserved_(loop, kMostReserved) {}

std::size_t StreamRoom::Part::left() const {
  const auto streams = static_cast<std::size_t>(streams_.use_count() - 1);
  const std::size_t kept = room_.parts_ > 1 ? streams / kStreamsForEachKept : 0;
  const std::size_t all = room_.files_.left();
  return all - std::min(all, kept);
}

bool StreamRoom::Part::has_more_than(std::size_t kept) const {
  if (left() > kept) return true;
  if (room_.warnings_.try_spend(room_.loop_.now())) {
    log::warning("visitors are told busy, since the limit of {} open files is reached; raise it",
                 room_.loop_.open_file_limit());
  }
  return false;
}

bool StreamRoom::Part::any_to_spare() const {
  return has_more_than(room_.loop_.open_file_limit() / kFilesForEachKept);
}

OpenFiles::Lease StreamRoom::Part::take(bool due) {
  if (!(due ? any_left() : any_to_spare())) return nullptr;
  return std::make_shared<std::array<OpenFiles::Lease, 2>>(
      std::array{room_.files_.take(), streams_});
}

void StreamRoom::reserve(const wire::SessionId& session, OpenFiles::Lease place) {
  reserved_.put(session, place ? std::move(place) : files_.take(), kReservedFor);
}

std::size_t ListenerRoom::left() const {
  const std::size_t all =
      std::min(backlog_left_(), kMostStreams - std::min(kMostStreams, count(streams_)));
  return all - std::min(all, count(coming_));
}

}  // namespace lh
