#pragma once

#include <optional>
#include <variant>

#include "base/time.h"

// How a stream ends at one side of a splice. An event that a state does not list changes nothing.
namespace lh {

template <class... States>
class StateMachine {
 public:
  template <class... Some>
  bool is() const {
    return (std::holds_alternative<Some>(state_) || ...);
  }

 protected:
  std::variant<States...> state_;
};

namespace receiving {
struct Open {};
// The end has come, behind bytes that are still to be passed on.
struct Ending {};
// Only the end is left to pass on.
struct Ended {};
struct Done {};
// A reset has come, behind bytes that are still to be passed on.
struct Draining {};
struct Cut {};
}  // namespace receiving

// What comes from one side.
class Receiving : public StateMachine<receiving::Open, receiving::Ending, receiving::Ended,
                                      receiving::Done, receiving::Draining, receiving::Cut> {
 public:
  void take_end() {
    if (is<receiving::Open>()) state_ = receiving::Ending{};
  }
  void take_reset() {
    if (is<receiving::Open, receiving::Ending>()) state_ = receiving::Draining{};
    if (is<receiving::Ended>()) state_ = receiving::Cut{};
  }
  // Every byte that has come has been passed on.
  void drain() {
    if (is<receiving::Ending>()) state_ = receiving::Ended{};
    if (is<receiving::Draining>()) state_ = receiving::Cut{};
  }
  void pass_end() {
    if (is<receiving::Ended>()) state_ = receiving::Done{};
  }

  bool has_more() const { return is<receiving::Open, receiving::Ending, receiving::Draining>(); }
};

namespace sending {
struct Open {};
// The end waits until the bytes before it have been read.
struct Holding {
  Time since;
};
struct Ended {};
// Both directions have ended, so closing the side no longer resets it.
struct Finished {};
// The side has been reset, and the other will be.
struct Broken {
  // Only while that reset waits for something that has a time limit.
  std::optional<Time> waiting_since;
};
}  // namespace sending

// What goes to one side.
class Sending : public StateMachine<sending::Open, sending::Holding, sending::Ended,
                                    sending::Finished, sending::Broken> {
 public:
  void hold_end(Time now) {
    if (is<sending::Open>()) state_ = sending::Holding{now};
  }
  void end() {
    if (is<sending::Open, sending::Holding>()) state_ = sending::Ended{};
  }
  void finish() {
    if (is<sending::Ended>()) state_ = sending::Finished{};
  }
  void take_reset() {
    if (!is<sending::Broken>()) state_ = sending::Broken{};
  }
  void stop_waiting() {
    if (is<sending::Broken>()) state_ = sending::Broken{};
  }
  // How long the end or the reset has waited. For a reset, the first call starts the clock.
  Duration waited(Time now) {
    if (const auto* holding = std::get_if<sending::Holding>(&state_)) return now - holding->since;
    auto* broken = std::get_if<sending::Broken>(&state_);
    if (broken == nullptr) return {};
    const Time since = broken->waiting_since.value_or(now);
    broken->waiting_since = since;
    return now - since;
  }

  bool has_ended() const { return is<sending::Ended, sending::Finished>(); }
};

}  // namespace lh
