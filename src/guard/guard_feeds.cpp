#include "guard/guard_feeds.h"

#include "base/error.h"
#include "roster/rulings.h"

namespace lh {
namespace {

// For a guard that restarts, or a machine whose network is just coming up.
constexpr Duration kLeastWait = 2s;
// A client that has heard nothing for longer was off or asleep, and so is not one of a crowd.
constexpr Duration kLately = 5min;
// Less than a command waits for its answer.
constexpr Duration kLongestRejoin = 50s;

}  // namespace

GuardFeeds::GuardFeeds(Scheduler& scheduler, Links& links, Random& random, RosterView& roster,
                       const GuardWatch& guards, const Pins& pins, Options options)
    : scheduler_(scheduler),
      links_(links),
      random_(random),
      options_(std::move(options)),
      roster_(roster),
      guards_(guards),
      pins_(pins),
      amber_(scheduler, links, roster, random,
             {.lazy = options_.lazy,
              .hosting = !options_.lazy,
              .sources = [this] { return sources(Colour::kAmber); },
              .not_before = [this] { return guards_.resting_until(Colour::kAmber); },
              .reserves = [this] { return stored(Colour::kAmber); },
              .has_guards = [this] { return has_guards(); },
              .covered = [this] { return blue_.served(); },
              .fallbacks = options_.fallbacks}),
      blue_(scheduler, links, roster, random,
            {.lazy = options_.lazy,
             .hosting = !options_.lazy,
             .sources = [this] { return sources(Colour::kBlue); },
             .not_before = [this] { return guards_.resting_until(Colour::kBlue); },
             .reserves = [this] { return stored(Colour::kBlue); },
             .only_guards = true}),
      amber_lookups_(
          scheduler, links, random, roster, [this] { return in_use(Colour::kAmber); },
          options_.chain),
      blue_lookups_(
          scheduler, links, random, roster, [this] { return in_use(Colour::kBlue); },
          options_.chain),
      search_(scheduler, links, roster, random,
              {.guards = [this] { return all_stored(); },
               .outsiders = [this](std::size_t most) { return outsiders(most); },
               .seclusion = options_.seclusion,
               .seclusion_file = options_.seclusion_file}) {
  if (guards.restarted()) last_answer_ = scheduler.now();
  for (Follower* follower : {&amber_, &blue_}) {
    follower->on_failed = [this] { search_if_all_fail(); };
    follower->on_answer = [this] {
      last_answer_ = scheduler_.now();
      search_.end();
      note_found(RosterSearch::Source::kGuard);
      on_answer();
    };
  }
  search_.on_found = [this](RosterSearch::Source source) { note_found(source); };
  search_.on_answer = [this] {
    last_answer_ = scheduler_.now();
    on_answer();
  };
}

void GuardFeeds::note_found(RosterSearch::Source source) {
  guard_answered_ |= source == RosterSearch::Source::kGuard;
  end_rejoin(source);
}

// A rest at the start counts as silence, or a visit behind the other colour would wait for its end.
// The search dials every guard before any outsider.
bool GuardFeeds::is_unheard(Colour colour) {
  const Follower& follower = follower_of(colour);
  return follower.failing() ||
         (!follower.answered() && guards_.resting_until(colour) > scheduler_.now());
}

void GuardFeeds::search_if_all_fail() {
  if (!is_unheard(Colour::kAmber) || !is_unheard(Colour::kBlue)) return;
  if (!has_guards() || guards_.choice().uses_bridges()) return;
  if (roster_.chain().outdated()) return;
  if (options_.seclusion > 0s && (guard_answered_ || !options_.new_addresses))
    return search_.begin_after_seclusion();
  // When all relays restart, all clients lose their guards together. Idle ones dial them again
  // within the spread.
  const bool in_crowd = last_answer_ && scheduler_.now() < *last_answer_ + kLately;
  const Duration least = kLeastWait + (in_crowd ? idle_spread(*roster_.current()) : 0s);
  // One that has rested since its start has done part of that wait.
  const Duration rested = in_crowd && !has_heard() ? scheduler_.now() - *last_answer_ : 0s;
  search_.begin_after(std::max(random_.between(least, least * 3 / 2) - rested, kLeastWait));
}

void GuardFeeds::rejoin(Rejoined done) {
  if (guards_.choice().uses_bridges()) throw Error("this host uses bridges, and asks nobody else");
  if (!has_guards()) throw Error("this host has no guards yet, and is asking other relays already");
  rejoining_.push_back(std::move(done));
  if (rejoin_limit_.running()) return;
  rejoin_limit_.start(kLongestRejoin, [this] { end_rejoin(std::nullopt); });
  search_.skip_seclusion(kLongestRejoin);
}

void GuardFeeds::end_rejoin(std::optional<RosterSearch::Source> source) {
  rejoin_limit_.stop();
  for (const Rejoined& done : std::exchange(rejoining_, {})) done(source);
}

std::optional<std::string> GuardFeeds::trouble() const {
  const bool no_bridge = guards_.choice().uses_bridges() && amber_.failing() && blue_.failing();
  return amber_.trouble(no_bridge ? "no bridge answers" : search_.trouble());
}

void GuardFeeds::refresh() {
  amber_.refresh();
  blue_.refresh();
}

void GuardFeeds::review() {
  amber_.review();
  blue_.review();
}

void GuardFeeds::hurry(Colour colour) {
  if (!has_heard()) follower_of(has_guards() ? colour : Colour::kAmber).refresh();
  if (guards_.choice().none_answers(colour)) search_.hurry();
}

void GuardFeeds::end_pause(Colour colour) {
  Follower& follower = follower_of(colour);
  if (!follower.served()) follower.refresh();
}

std::vector<Peer> GuardFeeds::in_use(Colour colour) const {
  const RelayInfo* guard = guards_.choice().current(colour);
  return guard != nullptr ? std::vector{peer_of(*guard)} : std::vector<Peer>();
}

// It takes a roster to find out that a bridge leads nowhere, so each is asked for the first one.
std::vector<Peer> GuardFeeds::sources(Colour colour) const {
  return guards_.choice().uses_bridges() && roster_->height() == 0 ? stored(colour)
                                                                   : in_use(colour);
}

std::vector<Peer> GuardFeeds::stored(Colour colour) const {
  std::vector<Peer> peers;
  for (const PinnedRelays::Pin& pin : guards_.choice().pinned(colour).pins) {
    if (is_banned(*roster_.current(), pin.id) || pins_.shuns(pin.id)) continue;
    if (!pin.addresses.empty()) {
      peers.push_back(peer_of(pin));
    } else if (const RelayInfo* relay = roster_->find(pin.id)) {
      peers.push_back(peer_of(*relay));
    }
  }
  return peers;
}

std::vector<Peer> GuardFeeds::all_stored() const {
  std::vector<Peer> peers = stored(Colour::kAmber);
  std::ranges::move(stored(Colour::kBlue), std::back_inserter(peers));
  return peers;
}

std::vector<Peer> GuardFeeds::outsiders(std::size_t most) const {
  std::vector<Peer> peers;
  for (const RelayInfo* relay : pins_.outsiders(*roster_.current()))
    peers.push_back(peer_of(*relay));
  if (roster_->height() == 0) {
    for (const AuthorityCard& card : options_.fallbacks) {
      if (!pins_.vanguards.contains(card.id)) peers.push_back(peer_of(card));
    }
    std::ranges::sort(peers, {}, [this](const Peer& peer) { return pins_.outsider_key(peer.id); });
  }
  std::erase_if(peers, [this](const Peer& peer) { return !links_.may_dial(peer); });
  peers.resize(std::min(peers.size(), most));
  return peers;
}

// Release 0.1.0 stored no addresses. With no roster either, no wait could bring such a guard back.
bool GuardFeeds::has_guards() const {
  const auto can_be_found = [this](const PinnedRelays::Pin& pin) {
    return !pin.addresses.empty() || roster_->height() > 0;
  };
  return !all_stored().empty() || std::ranges::any_of(pins_.guards, [&](const PinnedRelays& list) {
    return std::ranges::any_of(list.pins, can_be_found);
  });
}

}  // namespace lh
