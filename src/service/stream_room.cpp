#include "service/stream_room.h"

#include "base/log.h"

namespace lh {
namespace {

// A join, and the way there and back.
constexpr Duration kReservedFor = 10s;
constexpr std::size_t kMostReserved = 65536;

}  // namespace

StreamRoom::StreamRoom(Loop& loop)
    : loop_(loop), files_(loop.files()), reserved_(loop, kMostReserved) {}

bool StreamRoom::any_left() {
  if (files_.left() > 0) return true;
  if (warnings_.try_spend(loop_.now())) {
    log::warning("visitors are told busy, since the limit of {} open files is reached; raise it",
                 loop_.open_file_limit());
  }
  return false;
}

void StreamRoom::reserve(const wire::SessionId& session) {
  reserved_.put(session, files_.take(), kReservedFor);
}

}  // namespace lh
