#include "authority/draft.h"

#include <fmt/core.h>

#include "base/error.h"

namespace lh {

Recovery draft_without_loss(const Drafter& drafter, const Bytes& parent, bool force) {
  const auto& [view, council, branches, reception] = drafter;
  const Chain& own = view.chain();
  if (own.forked() && !parent.empty() &&
      !own.trusts(parent_of({parent}, own.network_file()).signed_head())) {
    throw Error(fmt::format(
        "that file lacks the last change of authorities; to keep its branch, {}", kForgetHandover));
  }
  Recovery recovery = council.draft_recovery(parent);
  Chain chosen = parent_of(recovery, own.network_file());
  if (view.forked()) {
    // A node's file can be minutes behind it, so that names only the branch.
    chosen = branches.most_followed(parent.empty() ? std::nullopt : std::optional(chosen));
    recovery = council.draft_recovery(chosen.update_from(0));
  }
  const Height height = chosen.roster()->height();
  // Relays that have no roster cannot show that no other has one.
  if (!force && height == 0) {
    throw Error(
        "this authority has no roster, so the entry would found the network anew, without its "
        "relays, rulings and descriptors; wait for a relay to bring one, or give --force if the "
        "network has never had one or every copy is lost");
  }
  const std::size_t far = view.forked() && !parent.empty() ? branches.far_past(chosen) : 0;
  if (!force && far > 0) {
    throw Error(fmt::format(
        "newer entries could be lost: {} relays are too far past entry {} to tell whether they "
        "follow it; give --from a newer file, or --force if they are on a branch to be dropped",
        far, height));
  }
  const std::size_t dropped = branches.without_handover();
  if (!force && dropped > 0) {
    throw Error(fmt::format(
        "{} relays follow a branch that lacks the last change of authorities; to keep theirs, {}; "
        "or give --force to drop it",
        dropped, kForgetHandover));
  }
  const std::size_t up = chosen.roster()->count(Purpose::kAny);
  const std::size_t heard = reception.heard(*chosen.roster());
  const std::size_t ahead = reception.ahead().size() + (view.forked() ? branches.unread() : 0);
  if (!force && (2 * heard <= up || ahead > 0)) {
    throw Error(fmt::format(
        "a newer entry could be lost: {} of {} relays have been heard, and {} claim a newer one; "
        "wait a little, or give --force if they are gone or lying",
        heard, up, ahead));
  }
  return recovery;
}

}  // namespace lh
