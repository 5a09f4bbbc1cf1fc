#pragma once

#include <map>

#include "circuit/circuit.h"
#include "circuit/purse.h"
#include "roster/roster.h"

namespace lh {

// A secret agreed with one pinned hop, from which circuits take their keys for that hop. It is a
// circuit of its own that ends there, so nothing that happens to its forks touches it.
class Trunk : public std::enable_shared_from_this<Trunk> {
 public:
  // For so long, one echo serves all that would ask for another.
  static constexpr Duration kEchoServes = 1s;

  // `before` has a trunk for each earlier hop.
  Trunk(CircuitContext& context, const TrunkPath& before, const RelayInfo& relay);

  const Peer& guard() const { return circuit_->guard(); }
  const std::vector<NodeId>& path() const { return circuit_->path(); }
  bool ready() const { return chain_.has_value(); }
  bool ended() const { return ended_; }
  // A guard's: it closed the channel on a live link, and neither answered nor pleaded overload. So
  // it lacks the key that the roster lists for it.
  bool rejected() const { return rejected_; }
  // It has ended, or is near its end, so no new circuit should start from it.
  bool retired() const { return retired_; }
  Callback<> on_retired;

  // While it is being built. Runs once, when it is ready, has ended or has been refused.
  using Waiter = std::function<void(std::optional<std::size_t> refuser)>;
  void await(Waiter then) { waiting_.push_back(std::move(then)); }
  void set_rank(Rank rank) { circuit_->set_rank(rank); }
  // Once it is ready. Takes the next step, so the fork must be queued before any other is made.
  std::pair<wire::ForkStep, ForkKeys> take_step();

  // A fork's reply comes from further on, and says little of this hop's own delay. These send an
  // echo to learn that: now, or with a share of the forks.
  void measure();
  void measure_with_forks() { measured_ = true; }
  // Sends an echo behind all that is queued for the guard, once it is ready. If the answer comes,
  // `then` is told how much later that was than distance explains. False if the guard has long
  // owed an echo and sent nothing at all, which no queue explains.
  bool time_queue(std::function<void(Duration)> then);
  // Once it is ready. Sends that many echoes at once, and says how long the last one took. That
  // time is no sample of its usual pace.
  void time_burst(int echoes, std::function<void(Duration)> then);
  bool owes_echo() const { return !echoes_.empty(); }
  // How long the oldest echo has been unanswered.
  Duration owed_for() const {
    return echoes_.empty() ? 0s : context_.loop.now() - echoes_.front().sent;
  }
  // When the newest of the echoes left that have been owed for that long.
  std::optional<Time> newest_owed_for(Duration wait) const;
  // For one that ends at a vanguard: when a cell last came through that, on any circuit.
  Time vanguard_heard() const { return context_.vanguards[{path()[0], path()[1]}].heard; }

  // Once it is ready.
  Purse& purse() { return purse_.value(); }
  // Its hop has refused a fork, perhaps for want of a pass.
  void note_refusal();

  // As of the newest echo.
  const wire::Terms& terms() const { return terms_; }
  Time told_at() const { return told_at_; }
  bool is_just_told() const { return context_.loop.now() < told_at_ + kEchoServes; }
  // Whether its hop has lately named a price, which any lottery has too.
  bool rations() const;
  // Whether a visit may begin ahead of its terms: none is expected, and its question can leave.
  bool lets_visit_begin() const;
  // Whether it is turning visits away, or work waits for a pass.
  bool holds_back() const;
  // Whether a visit has begun whose terms have yet to come.
  bool holds_forks() const { return holds_forks_; }
  // Calls back with the next echo, and never if the trunk ends first. With `begun`, the first step
  // of a visit that has that luck follows, and forks wait for the answer.
  void ask_for_terms(std::optional<wire::Luck> begun, Task then);

 private:
  bool is_entrance() const { return path().size() == context_.entrance + 1; }
  void send_echo(Time begun, ByteSpan message, std::function<void(Duration)> then = {});
  void hear_echo(ByteSpan message);
  void learn_from(const wire::Echo& echo, Time begun, Time sent);
  void tell(std::optional<std::size_t> refuser);
  void retire();
  void end();

  CircuitContext& context_;
  const std::unique_ptr<Circuit> circuit_;
  std::optional<ForkChain> chain_;
  std::optional<Purse> purse_;
  std::vector<Waiter> waiting_;
  wire::Terms terms_;
  Time told_at_ = Time::min();
  // By its hop's last word, however old, a visit may be turned away.
  bool warned_ = false;
  std::vector<Task> askers_;
  bool holds_forks_ = false;
  struct SentEcho {
    Time begun;
    Time sent;
    std::function<void(Duration)> then;
    // For a burst, how many of its answers are still to come.
    int burst = 0;
  };
  std::list<SentEcho> echoes_;
  Time next_echo_ = Time::min();
  bool measured_ = false;
  bool retired_ = false;
  bool ended_ = false;
  // It was asked under a listed key, and has neither been refused nor run out of time.
  bool may_be_rejected_ = context_.has_listed_keys();
  bool rejected_ = false;
  Timer timer_;
  Lifetime lifetime_;
};

// The trunks that all of an origin's circuits of one colour may use.
class SharedTrunks {
 public:
  explicit SharedTrunks(CircuitContext& context) : context_(context) {}

  // One for each of these hops, from the guard on. Those that are missing are started.
  TrunkPath through(const std::vector<const RelayInfo*>& pins);
  // Null if there is none.
  std::shared_ptr<Trunk> find(const NodeId& guard) const { return find(std::vector{guard}); }
  std::shared_ptr<Trunk> find(const std::vector<NodeId>& path) const;

 private:
  CircuitContext& context_;
  std::map<std::vector<NodeId>, std::shared_ptr<Trunk>> trunks_;
};

}  // namespace lh
