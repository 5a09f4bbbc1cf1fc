#pragma once

#include "authority/recovery.h"
#include "authority/withdrawals.h"
#include "base/json.h"
#include "roster/network_file.h"
#include "roster/view.h"
#include "runtime/loop.h"
#include "wire/agreement.h"

namespace lh {

// Makes STATE/keys/authority.key if there is none, and returns the id for the card. With a new key
// it also records that the key has never voted, so use this to found a network: an authority that
// has a key and no record must hear from all the others before it votes. Throws Error.
NodeId init_authority(const Path& state, const Secret& seed = Secret::generate());

// The authority daemon: watches relays, agrees on the roster with the others, and serves it.
class Authority {
 public:
  struct Options {
    NetworkFile network;
    Path state;
    // Empty for the ports of its card, on all addresses.
    std::vector<Endpoint> listen;
    // The address to dial from.
    std::optional<Endpoint> source;
    // Whether it measures the relays' capacities.
    bool measures = true;
  };

  // Throws UsageError if the state folder has no key, and Error if it cannot listen.
  Authority(Loop& loop, const Options& options);
  ~Authority();

  const NodeId& id() const;
  // Has "healthy", "trouble", "height", "relays_up" and "usable": whether the present period has a
  // ring with k members up, and both colours have a guard.
  Json status() const;
  // See totals_status.
  Json totals() const;
  // Good until the loop next runs.
  const Roster& roster() const { return *view().current(); }
  const RosterView& view() const;

  // Those of another authority that are not yet carried.
  std::vector<wire::Motion> motions_of(const NodeId& authority) const;
  std::string contact_of(const NodeId& relay) const;
  // Votes for a motion until a quorum has carried it, over restarts too. Throws Error.
  void support(const wire::Motion& motion);
  // `done` comes once the roster shows whether that was in time. It may be repeated.
  void withdraw(const wire::Motion& motion, Withdrawals::Done done);
  const std::vector<wire::Motion>& motions() const;
  // Why this authority holds its vote for a motion back, if it does.
  std::optional<std::string> obstacle(const wire::Motion& motion) const;

  // As RecoverySigner's. Without `force`, it drafts only if it is sure to have the newest head.
  Recovery draft_recovery(const Bytes& parent, bool force);
  void sign_recovery(Recovery& recovery);

 private:
  class Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace lh
