#include "client/meeting_place.h"

namespace lh {

std::optional<Established> MeetingPlace::finish(ByteSpan greeting) const {
  for (const Hello& hello : hellos) {
    if (!hello.handshake) continue;
    if (auto established = hello.handshake->finish(greeting)) return established;
  }
  return std::nullopt;
}

std::optional<Time> MeetingPlace::last_taken() const {
  std::optional<Time> last;
  for (const Hello& hello : hellos) last = std::max(last, hello.taken);
  return last;
}

}  // namespace lh
