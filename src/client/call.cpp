#include "client/call.h"

#include "client/contact.h"

namespace lh {

namespace {

constexpr Duration kReviewGap = 500ms;

}  // namespace

Call::Call(Visits& visits, const Destination& destination)
    : visits_(visits),
      destination_(destination),
      made_(visits.origin().loop().now()),
      deadline_(visits.origin().loop()) {
  // Just after its visit would have told it.
  deadline_.start(kErrorAfter + 20ms, [this] { review(); });
}

Call::~Call() {
  if (contact_ != nullptr) contact_->remove(*this);
}

void Call::attach(std::unique_ptr<Pipe> pipe, ByteSpan to_socket, ByteSpan already_read) {
  contact_->attach(*this, std::move(pipe), to_socket, already_read);
}

CallEvidence Call::evidence(Event event, const std::optional<Failure>& visit) const {
  using Awaits = CallEvidence::Awaits;
  Origin& origin = visits_.origin();
  CallEvidence evidence{
      .event = event,
      .visit = visit,
      .awaits = held_        ? Awaits::kDirectories
                : unserved() ? Awaits::kVisit
                             : Awaits::kHost,
      .age = origin.loop().now() - made_,
      .own_path = origin.own_path(other(colour_of(destination_.visitor.service)))};
  if (contact_ != nullptr) contact_->add_evidence(*this, evidence);
  return evidence;
}

std::optional<Failure> Call::error(const CallEvidence& evidence) const {
  auto failure = verdict(evidence, visits_.origin().random());
  if (failure && evidence.event == Event::kWaited) failure->trouble = visits_.trouble();
  return failure;
}

void Call::judge(Event event, const std::optional<Failure>& visit) {
  const auto failure = error(evidence(event, visit));
  if (!failure) return;
  deadline_.stop();
  if (contact_ != nullptr) contact_->remove(*this);
  on_failed(*failure);
}

// It may outlast the visit that it joined, so it keeps its own time.
void Call::review() {
  const CallEvidence now = evidence(Event::kWaited);
  deadline_.start(std::clamp<Duration>(now.limit() - now.age, 0s, kReviewGap),
                  [this] { review(); });
  judge(Event::kWaited);
}

}  // namespace lh
