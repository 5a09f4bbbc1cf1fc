#include "relay/intro_leases.h"

#include <algorithm>

#include "wire/codec.h"

namespace lh {
namespace {

using Why = wire::IntroGone::Why;

// A standby takes over, or a host is started again, within this long. Until then a host whose lease
// has ended counts as withdrawn, so that its visitors wait for a successor.
constexpr Duration kReplacedWithin = 30s;

void tell(Hop& visitor, const wire::IntroReply& reply) { visitor.send(wire::encode(reply)); }

wire::IntroUnheard unheard(Duration lease) {
  return {.broken = true, .short_lease = lease <= wire::kLongestShortLease};
}

}  // namespace

IntroLeases::IntroLeases(Scheduler& scheduler, std::size_t most)
    : scheduler_(scheduler), most_(most), blind_(scheduler) {
  stay_blind(scheduler.now(), scheduler.now() + kShortest);
}

Duration IntroLeases::term() const { return std::clamp(spread(), kShortest, wire::kLongestLease); }

void IntroLeases::grant(const wire::IntroToken& token, Parting parting) {
  const Time now = scheduler_.now();
  if (leases_.size() >= most_ && !leases_.contains(token)) return stay_blind(now, now + term());
  Lease& lease = leases_.try_emplace(token, scheduler_).first->second;
  lease.parting = parting;
  lease.granted = now;
  if (parting == Parting::kWithdrawn) return run(token, now + kReplacedWithin);
  const Time until = now + (parting == Parting::kFaltering ? wire::kLongestLease : term());
  run(token, lease.end.running() ? std::max(until, lease.end.deadline()) : until);
}

std::optional<Time> IntroLeases::renewal(Time granted, std::uint64_t refused) const {
  const bool full = was_full();
  const Time until = std::min(scheduler_.now() + term(),
                              granted + (full ? kLongestInOverload : wire::kLongestLease));
  if ((!full && refusals() == refused) || until <= scheduler_.now()) return std::nullopt;
  return until;
}

// The term is read again at the end, since a relay starts before it knows the network's size.
void IntroLeases::stay_blind(Time since, Time until) {
  blind_.start_at(until, [this, since, refused = refusals()] {
    if (scheduler_.now() < since + term()) return stay_blind(since, since + term());
    if (const auto renewed = renewal(since, refused)) stay_blind(since, *renewed);
  });
}

void IntroLeases::run(const wire::IntroToken& token, Time until) {
  Lease& lease = leases_.at(token);
  lease.end.start_at(until, [this, &lease, token, refused = refusals()] {
    if (lease.parting == Parting::kWithdrawn) {
      leases_.erase(token);
      return;
    }
    if (const auto renewed = renewal(lease.granted, refused)) return run(token, *renewed);
    for (auto [it, end] = watchers_.equal_range(token); lease.parting && it != end; ++it)
      tell(*it->second.hop, wire::IntroGone{Why::kLapsed});
    if (lease.parting && scheduler_.now() < lease.granted + kReplacedWithin) {
      lease.parting = Parting::kWithdrawn;
      return run(token, lease.granted + kReplacedWithin);
    }
    leases_.erase(token);
  });
}

void IntroLeases::note_return(const wire::IntroToken& token) {
  if (const auto lease = leases_.find(token); lease != leases_.end()) lease->second.parting.reset();
  while (const auto watcher = watchers_.extract(token))
    tell(*watcher.mapped().hop, wire::IntroBack{});
}

void IntroLeases::answer(const wire::IntroToken& token, std::unique_ptr<Hop> visitor) {
  const auto lease = leases_.find(token);
  if (lease == leases_.end()) {
    // There is no lease whose end could be told, so this visitor has to ask again.
    if (blind_.running()) return tell(*visitor, unheard(term()));
    tell(*visitor, wire::IntroGone{Why::kLapsed});
  } else if (lease->second.parting == Parting::kWithdrawn) {
    tell(*visitor, wire::IntroGone{Why::kWithdrawn});
  } else {
    tell(*visitor, unheard(lease->second.end.deadline() - lease->second.granted));
  }
  watch(token, std::move(visitor));
}

void IntroLeases::watch(const wire::IntroToken& token, std::unique_ptr<Hop> visitor) {
  if (watchers_.size() >= kMostWatchers) return;
  const auto watcher = watchers_.emplace(token, scheduler_);
  const Task forget = [this, watcher] { watchers_.erase(watcher); };
  visitor->on_closed = forget;
  visitor->on_message = [forget](ByteSpan /*illegal*/) { forget(); };
  watcher->second.hop = std::move(visitor);
  watcher->second.limit.start(kLongestWatch, forget);
}

}  // namespace lh
