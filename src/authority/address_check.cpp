#include "authority/address_check.h"

namespace lh {
namespace {

constexpr Duration kProbeEvery = 2s;
constexpr Duration kAnswerLasts = 8s;

}  // namespace

bool AddressCheck::answers(const AuthorityCard& card) {
  const Time now = scheduler_.now();
  std::erase_if(cards_, [&](const auto& held) { return held.second.asked + kAnswerLasts < now; });
  Seen& seen = cards_[card];
  if (now >= seen.asked + kProbeEvery) {
    seen.asked = now;
    for (const Endpoint& address : card.addresses) {
      probe_(card.id, address, lifetime_.guard([this, card](bool reachable) {
        if (reachable) cards_[card].answered = scheduler_.now();
      }));
    }
  }
  return now < seen.answered + kAnswerLasts;
}

}  // namespace lh
