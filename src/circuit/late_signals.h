#pragma once

#include <bitset>

#include "wire/cell.h"

namespace lh {

// Which hops of a circuit may send the late signal now. Each may once, if it was asked to, and only
// while the origin is waiting, so that it is no way to mark a circuit that lies idle.
class LateSignals {
 public:
  // A hop that passes the circuit on may say so of the next hop, from when the origin sends
  // something until any answer. A point may say so of its host at any time.
  void ask_forwarder(std::size_t position) { forwarders_.set(position); }
  void ask_point(std::size_t position) { points_.set(position); }
  void note_sent() { waiting_ = true; }
  void note_answer() { waiting_ = false; }
  bool waiting() const { return waiting_; }
  // Once any hop has been called late, the circuit's times are no sample of the usual ones.
  void note_late() { late_ = true; }
  bool was_late() const { return late_; }

  // False if that hop may not send it now.
  [[nodiscard]] bool take(std::size_t position) {
    const bool legal = points_[position] || (waiting_ && forwarders_[position]);
    forwarders_.reset(position);
    points_.reset(position);
    return legal;
  }

 private:
  std::bitset<kMostHops> forwarders_;
  std::bitset<kMostHops> points_;
  bool waiting_ = false;
  bool late_ = false;
};

}  // namespace lh
