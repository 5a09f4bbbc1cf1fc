#pragma once

#include "client/visit.h"

namespace lh {

// Finds out when the signing keys behind a session, or a cached descriptor, have been superseded.
// A thief would not say, so it asks the directories. See docs/protocol/keys.md.
//
// Generations compare only within a period. So it asks about the period of the descriptor that it
// has, and goes on to a later one only if that lists the session's instance.
//
// Silence confirms nothing, and ends nothing: new connections then wait, and open streams go on.
class KeyWatch {
 public:
  // The directories' word holds for this long from when they were asked.
  static constexpr Duration kLife = 2min;

  struct Network {
    // Visits::port_for_lookups.
    std::function<std::unique_ptr<VisitPort>(std::optional<Period>)> port;
    std::function<Period()> present;
    std::function<bool(const Fetched&)> has_expired;
  };

  KeyWatch(Scheduler& scheduler, Random& random, Network network);

  // While this holds it goes on asking. An idle session costs nothing.
  std::function<bool()> in_use = [] { return false; };
  // `confirmed` or `superseded` may have changed. It must not destroy the watch.
  Callback<> on_change;

  // The descriptor in use, and the instance once it has been met.
  void follow(const Fetched& descriptor, std::optional<InstanceId> instance);
  // A descriptor that any lookup has found.
  void consider(const Fetched& found);
  // It is in use again.
  void wake();

  // Whether a new connection's bytes may go to the host.
  bool confirmed() const;
  // The same for whichever host that descriptor leads to. A ride may have none yet.
  bool confirms(const std::optional<Fetched>& descriptor) const;
  // The directories have been asked again and again, in vain.
  bool unanswered() const { return failures_ > 1; }
  // The host's keys have been superseded, or have run out.
  bool superseded() const { return superseded_; }

 private:
  void begin();
  void renew();
  void rest();
  void retry();
  bool has_keys_of(const Fetched& descriptor) const;
  bool lists_instance(const Fetched& descriptor) const;
  void ask(std::optional<Period> period);
  void answered(std::optional<Period> period, LookupResult::Outcome outcome);
  void end();

  Scheduler& scheduler_;
  Random& random_;
  const Network network_;
  std::optional<Fetched> descriptor_;
  std::optional<InstanceId> instance_;
  // When the last question was asked that has had its answer, and the last of all.
  std::optional<Time> confirmed_at_;
  Time asked_at_{};
  // Since the last answer, idle spell or change of keys.
  int failures_ = 0;
  bool superseded_ = false;
  // While it asks, and the newest that it has been shown.
  std::unique_ptr<VisitPort> port_;
  std::optional<Fetched> shown_;
  Timer next_;
};

}  // namespace lh
