#include "client/calls.h"

#include <nlohmann/json.hpp>

namespace lh {
namespace {

// A little longer than a visit's, whose own verdict says more.
constexpr Duration kAfterVisit = 20ms;
constexpr Duration kLongestCall = kLongestVisit + kAfterVisit;
// For one that waits on a session, which has no verdict of its own.
constexpr Duration kLongestOpen = kLongestVisit - 1s;
// A host that has been silent for longer is never called busy.
constexpr Duration kStillAlive = 6s;
constexpr Duration kReviewGap = 500ms;
// A service that keeps ending its sessions must not be able to force visits without end.
constexpr int kMostContactsForCall = 3;

}  // namespace

std::unique_ptr<Call> Calls::connect(const Destination& destination) {
  std::unique_ptr<Call> call(new Call(visits_.origin().loop(), destination));
  call->deadline_.start(kErrorAfter + kAfterVisit, [this, &call = *call] { review(call); });
  place(*call);
  return call;
}

void Calls::set_asleep(bool asleep) {
  asleep_ = asleep;
  if (!asleep) return;
  // kAsleep would say that it is safe to send the request again.
  const Failure cut_short{Fault::kRendezvousFailed,
                          "This client was put to sleep after it had sent the request."};
  for (const Entry& entry : active_) {
    while (Call* call = entry.contact.oldest_call())
      call->fail(entry.contact.has_sent(*call) ? cut_short : Failure{Fault::kAsleep});
  }
}

// A call may outlast the visit that it joined, so it keeps its own time.
void Calls::review(Call& call) {
  if (const auto failure = call.contact_ ? call.contact_->failure_of(call) : std::nullopt)
    return call.fail(*failure);
  const Time now = visits_.origin().loop().now();
  const Time limit = call.made_ + (call.unserved() ? kLongestCall : kLongestOpen);
  if (now >= limit) return give_up(call);
  call.deadline_.start_at(std::min(now + kReviewGap, limit), [this, &call] { review(call); });
}

// On a session that is alive, the request or its answer is behind a transfer.
void Calls::give_up(Call& call) {
  const bool behind = !call.unserved() &&
                      (call.contact_->takes_calls() || call.contact_->answers_late(kStillAlive));
  call.fail(behind ? busy_failure(visits_.origin().random())
                   : Failure{Fault::kTimeout, visits_.trouble()});
}

void Calls::place(Call& call) {
  const auto refuse = [&call](Fault fault) {
    call.deadline_.start(0s, [&call, fault] { call.fail({fault}); });
  };
  if (asleep_) return refuse(Fault::kAsleep);
  if (++call.contacts_ > kMostContactsForCall) return refuse(Fault::kRendezvousFailed);
  const Visitor& visitor = call.destination_.visitor;
  const auto known = current_.find(visitor);
  const bool usable = known != current_.end() && known->second->contact.takes_calls();
  if (!usable && active_.size() >= kMostContacts) return refuse(Fault::kClientFull);
  const auto entry = usable ? known->second : open_contact(visitor);
  entry->expiry.stop();
  move(entry, active_);
  entry->contact.add(call);
}

Calls::Entries::iterator Calls::open_contact(const Visitor& visitor) {
  const auto entry = active_.emplace(active_.end(), visits_, visitor);
  entry->home = &active_;
  entry->contact.on_idle = [this, entry] { rest(entry); };
  entry->contact.on_over = [this, entry] { close(entry); };
  entry->contact.on_stranded = [this](Call& call) { place(call); };
  current_.insert_or_assign(visitor, entry);
  return entry;
}

void Calls::move(Entries::iterator entry, Entries& to) {
  to.splice(to.end(), *std::exchange(entry->home, &to), entry);
}

void Calls::rest(Entries::iterator entry) {
  const Contact& contact = entry->contact;
  const auto known = current_.find(contact.visitor());
  if (known == current_.end() || known->second != entry || !contact.takes_calls())
    return close(entry);
  const bool once = !contact.reused() && contact.visitor().identity != Digest{};
  Entries& queue = once ? idle_used_once_ : idle_;
  move(entry, queue);
  // Spread out, so that the moment a session closes does not tell when it was last used.
  entry->expiry.start(visits_.origin().random().between(kIdleLife, kIdleLife + 1min),
                      [this, entry] { close(entry); });
  if (queue.size() > (once ? kMostIdleUsedOnce : kMostIdle)) close(queue.begin());
}

void Calls::close(Entries::iterator entry) {
  const auto known = current_.find(entry->contact.visitor());
  if (known != current_.end() && known->second == entry) current_.erase(known);
  entry->home->erase(entry);
}

Json Calls::status() const {
  std::size_t visits = 0;
  std::size_t streams = 0;
  for (const Entry& entry : active_) {
    visits += entry.contact.visiting() ? 1 : 0;
    streams += entry.contact.streams();
  }
  return {{"visits_under_way", visits},
          {"active_sessions", active_.size()},
          {"idle_sessions", idle_.size() + idle_used_once_.size()},
          {"streams", streams}};
}

}  // namespace lh
