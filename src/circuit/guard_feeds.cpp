#include "circuit/guard_feeds.h"

#include "roster/rulings.h"

namespace lh {

GuardFeeds::GuardFeeds(Scheduler& scheduler, Links& links, Random& random, RosterView& roster,
                       const GuardWatch& guards, const Pins& pins, Options options)
    : roster_(roster),
      guards_(guards),
      pins_(pins),
      amber_(scheduler, links, roster, random,
             {.lazy = options.lazy,
              .sources = [this] { return in_use(Colour::kAmber); },
              .reserves = [this] { return stored(Colour::kAmber); },
              .all_guards = [this] { return all_stored(); },
              .has_guards = [this] { return has_guards(); },
              .seclusion = options.first_seclusion,
              .seclusion_file = options.seclusion_file,
              .covered = [this] { return blue_.served(); },
              .fallbacks = std::move(options.fallbacks)}),
      blue_(scheduler, links, roster, random,
            {.lazy = options.lazy,
             .sources = [this] { return in_use(Colour::kBlue); },
             .reserves = [this] { return stored(Colour::kBlue); },
             .only_guards = true}),
      amber_lookups_(
          scheduler, links, random, roster, [this] { return in_use(Colour::kAmber); },
          options.chain),
      blue_lookups_(
          scheduler, links, random, roster, [this] { return in_use(Colour::kBlue); },
          options.chain) {
  for (Follower* follower : {&amber_, &blue_}) {
    follower->on_answer = [this, seclusion = options.seclusion] {
      amber_.seclusion().set_least(seclusion);
      amber_.seclusion().set_failing(false);
      on_answer();
    };
  }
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
}

void GuardFeeds::end_pause(Colour colour) {
  Follower& follower = follower_of(colour);
  if (!follower.served()) follower.refresh();
}

std::vector<Peer> GuardFeeds::in_use(Colour colour) const {
  const RelayInfo* guard = guards_.current(colour);
  return guard != nullptr ? std::vector{peer_of(*guard)} : std::vector<Peer>();
}

std::vector<Peer> GuardFeeds::stored(Colour colour) const {
  std::vector<Peer> peers;
  for (const PinnedRelays::Pin& pin : guards_.pinned(colour).pins) {
    if (is_banned(*roster_.current(), pin.id)) continue;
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
