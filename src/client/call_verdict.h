#pragma once

#include "client/verdict.h"

namespace lh {

// All that a call's error may rest on.
struct CallEvidence {
  enum class Event : std::uint8_t {
    // Only time has passed.
    kWaited,
    kAsleep,
    kClientFull,
    // Its session has ended, and it can move to no other.
    kSessionLost,
    // The host's answers.
    kRefused,
    kBusy,
    kVisitFailed,
    // Its session will try again.
    kResumeFailed,
  };
  enum class Awaits : std::uint8_t { kVisit, kHost, kDirectories };

  Event event = Event::kWaited;
  // The error of the visit that has failed, or what one under way would have told this call by now.
  std::optional<Failure> visit;
  Awaits awaits = Awaits::kVisit;
  Duration age{};
  // Some of its bytes have left for the service.
  bool request_sent = false;
  // Its session's circuit has lately stalled and gone on, as behind a transfer on a thin line.
  bool host_answers_late = false;
  OwnPath own_path = OwnPath::kSound;
  // See KeyWatch::failures.
  int failed_lookups = 0;

  // The age at which it fails if nothing else happens.
  Duration limit() const;
};

// The one place that gives a call's error, which blames only what was seen to fail. Nothing while
// it may go on. See docs/protocol/visit.md.
std::optional<Failure> verdict(const CallEvidence& evidence, Random& random);

}  // namespace lh
