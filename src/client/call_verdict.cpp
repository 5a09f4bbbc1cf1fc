#include "client/call_verdict.h"

namespace lh {
namespace {

using Awaits = CallEvidence::Awaits;
using Event = CallEvidence::Event;

// Whether it takes the error of a visit that goes on, or will be made again.
bool heeds_visit(const CallEvidence& evidence) {
  if (!evidence.visit) return false;
  // That would say that nothing was sent.
  if (evidence.visit->fault == Fault::kOverloaded) return !evidence.request_sent;
  // The host's points reach it by the same line, so their silence then shows nothing.
  return evidence.visit->fault != Fault::kTimeout || !evidence.host_answers_late;
}

std::optional<Failure> after_waiting(const CallEvidence& evidence) {
  const bool is_due = evidence.age >= evidence.limit();
  // `overloaded` would say that nothing was sent.
  const OwnPath own_path =
      std::min(evidence.own_path, evidence.request_sent ? OwnPath::kCutOff : OwnPath::kCongested);
  if (evidence.awaits == Awaits::kDirectories && evidence.failed_lookups > (is_due ? 0 : 1))
    return Failure{fault_of(LookupResult::Outcome::kNoQuorum, own_path)};
  if (heeds_visit(evidence)) return evidence.visit;
  if (!is_due) return std::nullopt;
  if (evidence.awaits != Awaits::kHost)
    return Failure{own_path == OwnPath::kCongested ? Fault::kOverloaded : Fault::kTimeout};
  return Failure{.fault = Fault::kTimeout,
                 .detail =
                     "The service was reached, but its answer to this connection did not "
                     "come. It may be waiting behind other transfers."};
}

}  // namespace

// One that awaits a visit gets a little longer than that does, whose own verdict says more.
Duration CallEvidence::limit() const {
  return awaits == Awaits::kVisit ? kLongestVisit + 20ms : kLongestVisit - 1s;
}

std::optional<Failure> verdict(const CallEvidence& evidence, Random& random) {
  const Fault told = evidence.visit ? evidence.visit->fault : Fault::kTimeout;
  switch (evidence.event) {
    case Event::kWaited:
      return after_waiting(evidence);
    case Event::kAsleep:
      // `asleep` would say that it is safe to send the request again.
      if (!evidence.request_sent) return Failure{Fault::kAsleep};
      return Failure{Fault::kRendezvousFailed,
                     "This client was put to sleep after it had sent the request."};
    case Event::kClientFull:
      return Failure{Fault::kClientFull};
    case Event::kSessionLost:
      return Failure{Fault::kRendezvousFailed};
    case Event::kRefused:
      return Failure{Fault::kRefused};
    case Event::kBusy:
      return busy_failure(random);
    case Event::kVisitFailed:
      // The host has not refused the port: it cannot tell whether the early data was delivered.
      return told == Fault::kRefused ? Failure{Fault::kRendezvousFailed} : evidence.visit;
    case Event::kResumeFailed:
      return heeds_visit(evidence) ? evidence.visit : std::nullopt;
  }
  return std::nullopt;
}

}  // namespace lh
