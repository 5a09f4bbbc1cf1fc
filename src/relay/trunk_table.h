#pragma once

#include <list>

#include "base/expiring.h"
#include "base/random.h"
#include "base/rate.h"
#include "relay/account.h"
#include "relay/last_hop.h"
#include "wire/fork.h"

namespace lh {

// The trunks that end at this relay. Each lasts as long as its own channel, and takes forks only
// from the neighbour that it came by. So nobody further along a circuit can end one.
class TrunkTable {
 public:
  // How long a new circuit at that position, on that channel's link, would wait for its turn.
  using Queue = std::function<Duration(std::size_t position, const Channel&)>;
  // For a trunk that came by that channel.
  using Terms = std::function<TermsInForce(const Channel&)>;
  TrunkTable(Scheduler& scheduler, Queue queue, Terms terms)
      : scheduler_(scheduler), queue_(std::move(queue)), terms_(std::move(terms)) {}

  // Answers the hop's handshake with `reply`.
  void add(std::unique_ptr<LastHop> hop, ByteSpan reply, bool wants_warning = false);
  // Call it about once a second or more, while there is a lottery. It tells some of the clients
  // that have not heard of it, so that their next visits ask before they use a stem.
  void warn_of_lottery(wire::Luck least);

  // Call it as the fork's first cell arrives, since only those keep their order. A step that is
  // spent, or too far ahead, ends the trunk.
  [[nodiscard]] std::optional<ForkKeys> take_step(const wire::ForkStep& head, const Channel& from);
  // With the keys that `take_step` gave. A failure ends the trunk.
  [[nodiscard]] std::optional<wire::ForkRequest> open(const wire::CircuitFork& fork,
                                                      const ForkKeys& keys, const Channel& from);

  // Takes a fork's price from its trunk. False if that has not been paid. A false pass ends the
  // trunk.
  [[nodiscard]] bool charge(const TrunkId& id, const std::optional<wire::Pass>& pass);
  // A stem that forked from that trunk is being used. True if its visit has been turned away.
  [[nodiscard]] bool turns_away(const TrunkId& id);

  std::size_t size() const { return trunks_.size(); }

 private:
  using Unwarned = std::list<TrunkId>;
  struct Entry {
    Entry(TrunkTable& owner, std::unique_ptr<LastHop> end, const Secret& seed);
    Entry(const Entry&) = delete;
    Entry& operator=(const Entry&) = delete;
    ~Entry() { set_warned(true); }
    void set_warned(bool warned);
    TrunkTable& table;
    std::unique_ptr<LastHop> hop;
    ForkChain chain;
    Timer pulse;
    Account account{chain.id()};
    Time turns_away_until = Time::min();
    bool wants_warning = false;
    std::optional<Unwarned::iterator> unwarned;
  };

  Entry* find(const TrunkId& id, const Channel& from);
  [[nodiscard]] bool hear(Entry& trunk, ByteSpan message);
  void echo(Entry& trunk);
  void pulse(Entry& trunk);

  Scheduler& scheduler_;
  const Queue queue_;
  const Terms terms_;
  Random random_;
  Unwarned unwarned_;
  Time warned_at_{};
  Rate lately_losing_{20s};
  Expiring<TrunkId, std::unique_ptr<Entry>> trunks_{scheduler_, SIZE_MAX};
};

}  // namespace lh
