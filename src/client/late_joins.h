#pragma once

#include <list>

#include "client/attempt.h"
#include "client/meeting_place.h"

namespace lh {

// Keeps open the rendezvous of a session's resumes that were given up after a point had taken their
// hellos. Behind long queues a host joins later than a point or an attempt waits, and a client that
// always left first would never resume.
class LateJoins {
 public:
  static constexpr std::size_t kMost = 6;

  explicit LateJoins(Scheduler& scheduler) : scheduler_(scheduler) {}

  // It takes the circuit if a hello may yet be joined. If there is no room, the older ones stay,
  // since the host will come to them first.
  void keep(MeetingPlace& place, const std::optional<DhKey>& client_key);

  // It may destroy this.
  Callback<Meeting&> on_met;

 private:
  struct Waiting {
    explicit Waiting(Scheduler& scheduler) : expiry(scheduler) {}
    MeetingPlace place;
    std::optional<DhKey> client_key;
    Timer expiry;
  };
  void greet(std::list<Waiting>::iterator waiting, ByteSpan greeting);

  Scheduler& scheduler_;
  std::list<Waiting> waiting_;
};

}  // namespace lh
