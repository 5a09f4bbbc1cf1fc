#include "client/late_joins.h"

namespace lh {

void LateJoins::keep(MeetingPlace& place, const std::optional<DhKey>& client_key) {
  const auto hello_left = place.last_taken();
  auto& rendezvous = place.rendezvous.circuit;
  if (!hello_left || !rendezvous || waiting_.size() == kMost) return;
  const auto waiting = waiting_.emplace(waiting_.end(), scheduler_);
  const auto drop = [this, waiting] { waiting_.erase(waiting); };
  rendezvous->on_message = [this, waiting](ByteSpan greeting) { greet(waiting, greeting); };
  rendezvous->on_closed = drop;
  rendezvous->on_late = nullptr;
  waiting->place = {std::move(place.rendezvous), place.hellos};
  waiting->client_key = client_key;
  waiting->expiry.start_at(*hello_left + wire::kLongestResumeJoin, drop);
}

void LateJoins::greet(std::list<Waiting>::iterator waiting, ByteSpan greeting) {
  auto established = waiting->place.finish(greeting);
  if (!established) return void(waiting_.erase(waiting));
  Meeting meeting{std::move(waiting->place.rendezvous.circuit), std::move(*established),
                  waiting->client_key};
  waiting_.erase(waiting);
  on_met(meeting);
}

}  // namespace lh
