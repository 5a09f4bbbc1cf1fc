#pragma once

#include <list>

#include "link/route.h"

namespace lh {

// A route whose connections can all be cut at once. They must be a SystemLoop's, and it must
// outlive them.
class SwitchedRoute final : public Route {
 public:
  SwitchedRoute(Scheduler& scheduler, Route& inner) : scheduler_(scheduler), inner_(inner) {}

  // Resets every connection and makes no other. Their users see only silence, and so try nothing.
  void switch_off();
  // Those connections now fail, and the dials that were waiting begin.
  void switch_on();
  bool is_on() const override { return on_; }
  // From now on it allows no other peer.
  void keep_to(std::vector<NodeId> peers) { only_ = std::move(peers); }

  Callback<const Endpoint&> on_dial;

  Opening open(const NodeId& id, const Endpoint& address, Opened opened) override;
  bool allows(const NodeId& id, const Endpoint& address) const override {
    return (!only_ || std::ranges::count(*only_, id) > 0) && inner_.allows(id, address);
  }
  bool is_direct() const override { return inner_.is_direct(); }
  std::vector<Bridge> bridges() const override { return inner_.bridges(); }
  std::string advice() const override { return inner_.advice(); }

 private:
  class Member;
  class Attempt;
  class Connection;

  Scheduler& scheduler_;
  Route& inner_;
  bool on_ = true;
  std::optional<std::vector<NodeId>> only_;
  std::list<Member*> members_;
};

}  // namespace lh
