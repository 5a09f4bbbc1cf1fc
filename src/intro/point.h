#pragma once

#include "base/random.h"
#include "directory/descriptor.h"
#include "intro/desk.h"
#include "intro/dial_pace.h"

namespace lh {

// What the points of one service work with. All of it must outlive them.
struct PointContext {
  Scheduler& scheduler;
  Random& random;
  Admission& admission;
  DialPace& pace;
  PointNetwork& network;
  Receiver& receiver;
  std::size_t replay_limit = ReplayMemory::kDefaultLimit;
};

// All that it takes to register a point again, with the same token and key.
struct PointSecrets {
  Secret registration;
  Secret signer;
  LH_FIELDS(registration, signer)
};

// One introduction point: a relay, a token and a key. It registers again whenever its circuit
// breaks, which needs no new descriptor: at once the first time, and then ever more slowly.
class Point {
 public:
  // Of a Leeway's sides.
  static constexpr Duration kMostLeeway = 120s;
  static constexpr Duration kUsualDial = 1s;

  // With `secrets`, it is one that an earlier run has registered.
  Point(const PointContext& context, const NodeId& relay,
        const std::optional<PointSecrets>& secrets);
  // At a seat of the delegation's key. No descriptor lists it.
  Point(const PointContext& context, const NodeId& relay, const Delegation& delegation,
        Revision revision);

  const NodeId& relay() const { return relay_; }
  // Not at a seat.
  PointSecrets secrets() const {
    return {std::get<wire::Register>(registration_).secret, early_keys_->signer_seed()};
  }
  ListedPoint listing() const { return {relay_, key_->token, key_->key.public_key()}; }
  bool registered() const { return desk_ != nullptr; }
  // Registered, and the relay has not said that it cannot hear the host.
  bool working() const { return registered() && heard_; }
  // Until then the relay's last word is taken to show that the circuit works.
  Time trusted_until() const { return trusted_until_; }
  bool ever_registered() const { return ever_registered_; }
  // The relay cannot be reached, or keeps dropping the registration.
  bool failing() const { return !registered() && strikes_ >= kFailing; }
  // Its key should be replaced, because its replay memory is filling.
  bool worn() const { return key_->replays.nearly_full(); }
  bool spent() const { return key_->replays.full(); }
  // The last introductions took much longer on their way than the quickest have.
  bool came_late() const { return came_late_; }
  // It works, and none has lately come late.
  bool is_prompt() const { return working() && !came_late_ && !is_held_up(); }
  // Whether any point of the service is.
  std::function<bool()> is_any_prompt = [] { return false; };
  bool pressed() const { return desk_ && desk_->pressed(); }

  // A point that needs a circuit says so by `on_change`, and dials once it is given a turn.
  // The last two are for a service that was lately visited, and one that has open streams.
  enum class Turn : std::uint8_t { kNone, kWanted, kLeisurely, kUrgent, kVisited, kInUse };
  Turn turn() const { return turn_; }
  // It does nothing unless the point is waiting, and for a later turn than this.
  void give_turn(Turn turn, Duration spread = 0s);
  // Makes a leisurely turn urgent, at a random moment.
  void hurry(Duration within);
  // Registered, or likely to be in a moment.
  bool hopeful() const;

  // Asks the relay whether a registration's circuit still works, and gives that up if no answer
  // comes. Nothing else shows a frozen relay on an idle circuit.
  void probe();
  // The same for a circuit that there is reason to doubt. It is given up as soon as the answer is
  // overdue, unless that may be the doing of the host's pins, or of introductions that fill it.
  void check();
  bool probing() const { return registered() && timer_.running(); }
  // Tells the relay that the service is stopping.
  void withdraw();
  // The host's network is back: try again without waiting.
  void wake();
  // Gives the point the present early key, or takes it back if the receiver wants no early data.
  void offer_early_key();

  // At a seat: see wire::Serving.
  void set_revision(Revision revision);

  // Any of the above may have changed.
  Callback<> on_change;
  // That many introductions have come.
  Callback<std::size_t> on_introductions;

 private:
  // A circuit that breaks early is one strike, and one that cannot be made is two.
  static constexpr int kFailing = 3;

  void begin(const wire::IntroToken& token, std::optional<Leeway> leeway);
  bool at_seat() const { return key_->leeway.has_value(); }
  bool is_held_up() const { return context_.scheduler.now() < held_up_until_; }
  void dial_soon();
  void line_up();
  void dial();
  void review_place();
  void await_echo(Time sent);
  bool await_answer();
  void end_check();
  void hear(ByteSpan message);
  void lose();

  const PointContext& context_;
  NodeId relay_;
  std::variant<wire::Register, wire::RegisterAtSeat> registration_;
  std::shared_ptr<EarlyKeys> early_keys_;
  std::shared_ptr<PointKey> key_;
  std::unique_ptr<PointCircuit> circuit_;
  std::shared_ptr<Desk> desk_;
  // The registration has left on this circuit.
  bool open_ = false;
  // The point holds an early key.
  bool offered_ = false;
  bool ever_registered_ = false;
  bool heard_ = true;
  // Its last circuit failed a check, so the next must show that the relay was not why.
  bool was_slow_ = false;
  bool came_late_ = false;
  // Some have come so late that a second try at another point would have been quicker.
  Time held_up_until_{};
  // When the point's clock read 0, going by its quickest message since a check was last passed.
  Time epoch_ = Time::max();
  bool withdrawn_ = false;
  Time trusted_until_{};
  // During a `check`: how many introductions have come since it began.
  std::optional<std::size_t> checked_under_;
  Turn turn_ = Turn::kNone;
  Time dialled_at_{};
  // Until the point has answered, when the registration left.
  Time registered_at_{};
  // The least that a registration has taken.
  std::optional<Duration> quickest_;
  Time excused_until_ = Time::max();
  int strikes_ = 0;
  // Since it was last registered, whether or not they were excused.
  int failed_dials_ = 0;
  // For a leisurely turn.
  std::optional<UpkeepGate::Ticket> ticket_;
  // For any later one, in DialPace::dials.
  std::optional<Turnstile::Turn> place_;
  Timer place_review_{context_.scheduler};
  Timer timer_;
};

}  // namespace lh
