#pragma once

#include "client/visit.h"

namespace lh {

// A host's signing key for one period.
struct HostKey {
  Period period{};
  PublicKey<DescriptorRole> signer;
  // See Fetched::proven_generation.
  std::optional<std::uint32_t> generation;

  static HostKey of(const Fetched& it) { return {it.period, it.signer, it.proven_generation}; }
  bool supersedes(const HostKey& other) const;
};

// Finds out when the signing keys behind a session, or a cached descriptor, have been superseded or
// have run out. See docs/protocol/keys.md.
//
// A thief would not tell of later keys, so it asks the directories. Their silence confirms nothing,
// and ends nothing: new connections then wait, and open streams go on. After a rollover the host
// must prove the new period's key, by the time that the old one expires.
class KeyWatch {
 public:
  // The directories' word holds for this long from when they were asked.
  static constexpr Duration kLife = 2min;

  struct Network {
    // Visits::port_for_lookups.
    std::function<std::unique_ptr<VisitPort>(std::optional<Period>)> port;
    std::function<Period()> present;
    std::function<bool(Period)> has_expired;
    // Asks the host to prove that period's key. False if it may not be asked.
    std::function<bool(Period)> challenge;
    // While hosts of 0.4.1 may run, a descriptor that lists the instance stands in for a proof.
    std::function<bool()> has_old_hosts;
  };

  KeyWatch(Scheduler& scheduler, Random& random, Network network)
      : scheduler_(scheduler), random_(random), network_(std::move(network)), next_(scheduler) {}

  // While this holds it goes on asking. An idle session costs nothing.
  std::function<bool()> in_use = [] { return false; };
  // `confirmed` or `superseded` may have changed. It must not destroy the watch.
  Callback<> on_change;

  // The descriptor in use, and the instance once it has been met.
  // See Visit::take_lookup for `unfinished`, which is a step ahead of any new lookup.
  void follow(const Fetched& descriptor, std::optional<InstanceId> instance,
              std::unique_ptr<VisitPort> unfinished = nullptr);
  // A descriptor that any lookup has found.
  void consider(const Fetched& found);
  bool awaits_proof(Period period) const;
  // One that it awaits. Nothing if that is false, or of earlier keys than this visitor has seen.
  void take_proof(const std::optional<HostKey>& proven);
  // It is in use again.
  void wake();

  // Whether a new connection's bytes may go to the host.
  bool confirmed() const;
  // The same for whichever host that descriptor leads to. A ride may have none yet.
  bool confirms(const std::optional<Fetched>& descriptor) const {
    return confirmed() && descriptor && key_->signer == descriptor->signer;
  }
  // Lookups that have had no answer since the last that had, an idle spell or a change of keys.
  int failures() const { return failures_; }
  // The host's keys have been superseded, or have run out.
  bool superseded() const { return superseded_; }

 private:
  bool finish_lookup(std::unique_ptr<VisitPort> unfinished);
  void begin();
  void challenge();
  void ask(std::optional<Period> period);
  void answered(std::optional<Period> period, LookupResult::Outcome outcome);
  bool lists_instance(const Fetched& descriptor) const;
  void renew();
  void rest();
  void end();

  Scheduler& scheduler_;
  Random& random_;
  const Network network_;
  std::optional<HostKey> key_;
  std::optional<InstanceId> instance_;
  // Of the first challenge that is unanswered.
  std::optional<Time> challenged_at_;
  // When the last question was asked that has had its answer, and the last of all.
  std::optional<Time> confirmed_at_;
  Time asked_at_{};
  int failures_ = 0;
  bool superseded_ = false;
  // While it asks, and the period of the descriptor that two directories have shown.
  std::unique_ptr<VisitPort> port_;
  std::optional<Period> shown_;
  // The visit's own lookup, until the key is confirmed.
  std::unique_ptr<VisitPort> unfinished_;
  Timer next_;
};

}  // namespace lh
