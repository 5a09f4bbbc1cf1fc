// When a visit gives up, and with which error.
#include <algorithm>

#include "client/visit.h"
#include "crypto/address.h"

namespace lh {
namespace {

// Nothing tells a visit that relays have begun to refuse circuits.
constexpr Duration kReviewGap = 1s;

}  // namespace

const Evidence& Visit::evidence() {
  const auto* why = descriptor_ ? std::get_if<Unreadable>(&descriptor_->reading) : nullptr;
  evidence_.unreadable = why != nullptr ? std::optional(*why) : std::nullopt;
  evidence_.retired = descriptor_ && why == nullptr && descriptor_->contents()->retirement;
  evidence_.points =
      descriptor_ && why == nullptr ? std::optional(points_.evidence()) : std::nullopt;
  // Those that are leaving are not tried, and have said as much as their points would.
  if (evidence_.points && evidence_.points->empty() && !descriptor_->contents()->instances.empty())
    evidence_.points->push_back({Setback::kWithdrawn, evidence_.started, Time::max()});
  evidence_.overloaded = port_->overloaded();
  if (!evidence_.queued) evidence_.own_path = std::max(evidence_.own_path, port_->own_path());
  evidence_.patience = std::max(evidence_.patience, port_->measured_patience(kToPoint));
  evidence_.held = awaits_ride_ || std::ranges::any_of(tries_, &Try::reached_point);
  evidence_.request_sent = port_->has_sent_request();
  evidence_.spent = progress_.attempts >= kMostAttempts && tries_.empty();
  return evidence_;
}

// Gives up if the time has come. It may destroy this, so it comes last wherever it is called.
void Visit::review() {
  const Time now = scheduler_.now();
  const Verdict reached = verdict(evidence(), now);
  if (now >= reached.due) return fail(reached);
  review_timer_.start_at(std::min(reached.due, now + kReviewGap), [this] { review(); });
}

void Visit::stop() {
  review_timer_.stop();
  drop_work();
  port_.reset();
}

std::optional<Failure> Visit::failure_of_call(Time made) {
  if (!port_) return std::nullopt;
  Evidence own = evidence();
  own.resumes = false;
  own.started = made;
  const Verdict reached = verdict(own, scheduler_.now());
  const bool lacks_room = reached.fault == Fault::kBusy || reached.fault == Fault::kOverloaded;
  const bool is_told =
      lacks_room ? aim_.resumes : reached.fault == Fault::kTimeout && own.deserted();
  if (!is_told || reached.due > scheduler_.now()) return std::nullopt;
  return failure_of(reached.fault);
}

Failure Visit::failure_of(Fault fault) {
  Failure failure{fault};
  if (fault == Fault::kBusy) failure = busy_failure(random_, busy_.value_or(0s));
  failure.trouble = port_->trouble();
  if (fault == Fault::kTimeout && evidence_.deserted()) failure.detail = kDesertedDetail;
  if (fault == Fault::kRetired) {
    const auto& moved_to = descriptor_->contents()->retirement->moved_to;
    if (moved_to) failure.moved_to = format_address(*moved_to);
  }
  return failure;
}

void Visit::fail(const Verdict& reached) {
  const Failure failure = failure_of(reached.fault);
  evidence_since_ = reached.evidence_since;
  stop();
  on_failed(failure);
}

}  // namespace lh
