#pragma once

#include "base/random.h"
#include "directory/descriptor.h"
#include "service/desk.h"

namespace lh {

// Spaces out a host's dials, so that thousands of services that start together, or lose a guard
// together, ask for circuits at a steady pace.
class DialPace {
 public:
  // A time, `earliest` or later, that no other caller has been given.
  Time reserve(Time earliest) { return last_ = std::max(earliest, last_ + kGap); }

 private:
  static constexpr Duration kGap = 3ms;
  Time last_{};
};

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

// One introduction point: a relay, a token and a key. It registers again whenever its circuit
// breaks, which needs no new descriptor: at once the first time, and then ever more slowly.
class Point {
 public:
  Point(const PointContext& context, const NodeId& relay);

  const NodeId& relay() const { return relay_; }
  ListedPoint listing() const { return {relay_, key_->token, key_->key.public_key()}; }
  bool registered() const { return desk_ != nullptr; }
  bool ever_registered() const { return ever_registered_; }
  // The relay cannot be reached, or keeps dropping the registration.
  bool failing() const { return !registered() && strikes_ >= kFailing; }
  // Its key should be replaced, because its replay memory is filling.
  bool worn() const { return key_->replays.nearly_full(); }
  bool spent() const { return key_->replays.full(); }
  bool pressed() const { return desk_ && desk_->pressed(); }

  // The host's network is back: try again without waiting.
  void wake();
  // Gives the point the present early key, or takes it back if the receiver wants no early data.
  void offer_early_key();

  // Any of the above may have changed.
  Callback<> on_change;
  // That many introductions have come.
  Callback<std::size_t> on_introductions;

 private:
  // A circuit that breaks early is one strike, and one that cannot be made is two.
  static constexpr int kFailing = 3;

  void dial_soon();
  void dial();
  void hear(ByteSpan message);
  void lose();

  const PointContext& context_;
  NodeId relay_;
  Secret secret_;
  std::shared_ptr<EarlyKeys> early_keys_;
  std::shared_ptr<PointKey> key_;
  std::unique_ptr<PointCircuit> circuit_;
  std::shared_ptr<Desk> desk_;
  bool ever_registered_ = false;
  Time registered_at_{};
  int strikes_ = 0;
  Timer timer_;
};

}  // namespace lh
