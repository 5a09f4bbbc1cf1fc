#include "replica/revocation_notes.h"

#include "crypto/address.h"

namespace lh {
namespace {

// Link round trips to a directory and back.
constexpr double kToDirectory = 4;
// While network time is not confirmed, it may jump.
constexpr Duration kTimePoll = 1min;

}  // namespace

RevocationNotes::RevocationNotes(Origin& origin, PublisherPool& pool, const Identity& identity,
                                 Membership& membership)
    : origin_(origin),
      pool_(pool),
      identity_(identity),
      membership_(membership),
      couriers_(origin.loop(), [this] { return origin_.courier(colour_of(identity_.key())); }),
      next_write_(origin.loop()),
      read_end_(origin.loop()) {}

// Nothing without a signing key for that period.
std::optional<IdentityKey> RevocationNotes::key_for(Period period) const {
  const auto own = identity_.delegation(period, origin_.roster()->parameters().period);
  if (!own) return std::nullopt;
  return IdentityKey(derive(own->signing_seed, "revocation note", {}));
}

Delegation RevocationNotes::delegation(const IdentityKey& key, Period period) const {
  return delegate(key, period, origin_.roster()->parameters().period);
}

DescriptorContents RevocationNotes::contents() const {
  const Instance writer{.id = membership_.self().id};
  return {std::vector{writer}, membership_.revocations().all()};
}

void RevocationNotes::review(bool may_write) {
  if (!may_write || !membership_.record().has_list() || membership_.revocations().all().empty() ||
      !membership_.has_other_hosts()) {
    publisher_.reset();
    period_.reset();
    return next_write_.stop();
  }
  refresh();
}

// For an allowance into a period, that period's own descriptor lasts long enough.
void RevocationNotes::refresh() {
  const RosterView& view = origin_.roster();
  const Calendar calendar = view->calendar();
  const WallTime now = view.time_confirmed() ? view.now() : std::max(view.now(), view.wall());
  const Period coming = next(calendar.period_at(now));
  const bool lasts = period_ && *period_ <= coming && now < calendar.start(*period_) + moment_;
  if (!lasts || written_ != membership_.revocations().digest()) write(coming);
  const Duration left = calendar.start(period_.value()) + moment_ - now;
  next_write_.start(view.time_confirmed() ? left : std::min(left, kTimePoll),
                    [this] { refresh(); });
}

void RevocationNotes::write(Period period) {
  written_ = membership_.revocations().digest();
  if (std::exchange(period_, period) != period) {
    publisher_.reset();
    moment_ = std::chrono::floor<Calendar::Span>(
        origin_.random().between(0s, origin_.roster()->calendar().allowance() / 2));
  }
  const auto key = key_for(period);
  if (!key) return;
  if (!publisher_) {
    const auto merge = [this, key = *key, period](const wire::Descriptor& shown) {
      const DhKey reader = host_reader(delegation(key, period));
      const Reading reading = read_descriptor(shown, key.public_key(), &reader);
      const auto* note = std::get_if<DescriptorContents>(&reading);
      if (note == nullptr) return false;
      take(*note);
      publisher_->amend(contents(), std::vector<DhPublic>());
      return membership_.revocations().are_in(note->revocations);
    };
    publisher_ = std::make_unique<Publisher>(
        pool_, Publisher::Options{
                   .service = key->public_key(),
                   .delegation = [this, key = *key](Period it) { return delegation(key, it); },
                   .courier = [this] { return couriers_.for_publication(); },
                   .merge = merge,
                   .online = [this] { return !origin_.trouble(colour_of(identity_.key())); },
                   .period = period});
  }
  publisher_->set_contents(contents(), std::vector<DhPublic>());
}

void RevocationNotes::take(const DescriptorContents& note) {
  membership_.take_note(note);
  on_learned();
}

// A note that was left before the period's ring was announced lies on the derived one.
void RevocationNotes::read(std::function<void(bool)> done) {
  stop_reading();
  is_whole_ = true;
  const Task end = [this, done = std::move(done)] {
    read_end_.start(0s, [this, done] {
      lookups_.clear();
      done(is_whole_);
    });
  };
  for (const Period period : origin_.roster().periods()) {
    const auto key = key_for(period);
    for (const bool derived : {false, true}) {
      if (key && pool_.rings().has({period, derived})) look_on({period, derived}, *key, end);
    }
  }
  unfinished_ = lookups_.size();
  if (unfinished_ == 0) end();
}

void RevocationNotes::look_on(const wire::RingName& ring, const IdentityKey& key, const Task& end) {
  const auto& lookup = lookups_.emplace_back(std::make_unique<Lookup>(
      origin_.loop(), origin_.random(), pool_.rings(), couriers_.for_lookup(),
      Lookup::Request{.service = key.public_key(),
                      .client_key = host_reader(delegation(key, ring.period)),
                      .ring = ring,
                      .patience = origin_.patience(colour_of(identity_.key()), kToDirectory),
                      .takes_unsure = true}));
  lookup->on_hint = [this](const Fetched& hint) {
    if (hint.contents() != nullptr) take(*hint.contents());
  };
  lookup->on_done = [this, end](const LookupResult& result) {
    is_whole_ &= result.outcome == LookupResult::Outcome::kFound ||
                 result.outcome == LookupResult::Outcome::kNotFound;
    if (--unfinished_ == 0) end();
  };
}

void RevocationNotes::stop_reading() {
  lookups_.clear();
  read_end_.stop();
}

}  // namespace lh
