#pragma once

#include "link/conversation.h"
#include "link/links.h"
#include "roster/view.h"
#include "wire/feed.h"

namespace lh {

// For a RelayInfo or an AuthorityCard.
template <class Listed>
Peer peer_of(const Listed& listed) {
  return {listed.id, listed.addresses};
}

// Those that may be dialled, shuffled.
std::vector<Peer> dialable_at_random(const std::vector<AuthorityCard>& cards, const Links& links,
                                     Random& random);

constexpr Duration kLongestRetryDelay = 2s;
// The pause before trying a peer again, from 0.1 s up.
Duration retry_delay(unsigned failures, Random& random, Duration longest = kLongestRetryDelay);

// Over how long idle clients spread what they would all do at one moment, such as dialling after an
// outage. It grows with the network, which has hundreds of them for each relay.
Duration idle_spread(const Roster& roster);
// With this spread, clients are so many that replacing their stock after a loss of relays would
// take more packets than all visits do in a minute.
constexpr Duration kCrowdedSpread = 15s;
// Between a client's tries of guards that have failed. It grows more slowly than the spread.
Duration longest_pause(const Roster& roster);
// Even the first pause after a failure is this part of it, or the doubling would take minutes.
constexpr int kFirstPauseInSpread = 8;

// Between a guard's answers to a host. It is a client's longest if the network is large and settles
// late enough, and otherwise nothing. It never depends on visits, which the guard of the other
// colour could then tell from the roster's age.
Duration hosts_rest(const Roster& roster);

// Keeps a RosterView up to date from one source at a time. It moves on from a source that fails,
// stays silent, sends what does not verify, or has only old entries.
class Follower {
 public:
  struct Options {
    // Rests between updates, for longer in a larger network: up to 45 s.
    bool lazy = false;
    // Rests for `hosts_rest`, and does not pause for long after a failure as a lazy one does.
    bool hosting = false;
    // A client's or a host's guards in use, best first. Unset, for a relay: the authorities in
    // turn, and other relays when those fail.
    std::function<std::vector<Peer>()> sources;
    // It turns to no source until then.
    std::function<Time()> not_before = [] { return Time::min(); };
    // Its stored guards. While there are any, nobody else is asked: see RosterSearch.
    std::function<std::vector<Peer>()> reserves = [] { return std::vector<Peer>(); };
    // Whether it has stored any, even if none may be dialled.
    std::function<bool()> has_guards = [] { return false; };
    // Asks nobody but `sources` and `reserves`, even with no guards.
    bool only_guards = false;
    // Whether another follower of the view is being served. Then only guards are asked.
    std::function<bool()> covered = [] { return false; };
    // Never asked.
    std::optional<NodeId> self;
    // The network file's. An origin with no guards prefers them to the authorities, and a relay
    // turns to them when those fail.
    std::vector<AuthorityCard> fallbacks;
  };

  Follower(Scheduler& scheduler, Links& links, RosterView& view, Random& random, Options options);

  // There is reason to think that newer entries exist, or the sources have changed. Cheap to call
  // often.
  void refresh();
  // Stops waiting on a source that is no longer one of `sources`, or for its first guard.
  void review();
  // Whether a source has answered since the start. Until then a stored roster may be very old.
  bool answered() const { return answered_; }
  // Whether one has answered since all last failed.
  bool served() const { return answered_ && failures_ == 0; }
  bool failing() const { return failures_ > 0; }
  // Every source that it knows has failed twice over.
  bool reaches_nobody() const { return failures_ > 1; }
  // All its sources have failed, and it pauses before it tries again.
  Callback<> on_failed;
  // A source has answered, with or without news.
  Callback<> on_answer;
  // For a relay: another relay has taken it from this chain to a head in the same epoch, whose
  // headers do not reach back that far.
  Callback<const Chain&> on_leap;
  // Why the roster is missing or may be out of date. `silence` is said if no source answers.
  std::optional<std::string> trouble(const std::optional<std::string>& silence = {}) const;

 private:
  std::vector<Peer> preferred() const;
  bool keeps_to_guards() const { return options_.only_guards || options_.covered(); }
  bool should_switch() const;
  void plan();
  void plan_for_relay(bool failing);
  void plan_for_origin();
  std::vector<Peer> some_fallbacks();
  std::vector<Peer> authorities();
  void connect();
  void open();
  void ask();
  std::optional<wire::Resumption> resumption(Height from);
  void await_news();
  void ask_afresh();
  Duration rest() const;
  void receive(ByteSpan message);
  Adoption adopt(ByteSpan update);
  void finish();
  void start_over();
  void fail();
  void move_on(Duration pause);

  Scheduler& scheduler_;
  Links& links_;
  RosterView& view_;
  Random& random_;
  Options options_;
  // The sources still to try in this pass, last first.
  std::vector<Peer> untried_;
  bool planned_without_guards_ = false;
  Peer source_;
  std::unique_ptr<Conversation> talk_;
  // The parts so far. They outlast a failure, until another source is asked.
  Bytes update_;
  Height asked_from_ = 0;
  enum class State { kIdle, kResting, kAsking } state_ = State::kIdle;
  bool source_answered_ = false;
  bool pass_answered_ = true;
  bool answered_ = false;
  bool refused_ = false;
  bool hurried_ = false;
  // The source sends news without being asked again.
  bool standing_ = false;
  bool second_opinion_ = false;
  unsigned failures_ = 0;
  Time connected_at_{};
  Time asked_at_{};
  Duration ordered_rest_{};
  // The source may be holding news back for longer than `refresh` would wait.
  bool held_back_ = false;
  Timer timer_;
};

}  // namespace lh
