#pragma once

#include "erratic_peer.h"
#include "session/early.h"

namespace lh::sim {

// Sends a real host hellos that begin, resume and claim sessions, early data, rides and knocks.
class ErraticVisitor final : public ErraticPeer {
 public:
  ErraticVisitor(Loop& loop, const Options& options)
      : ErraticPeer(loop, options, Origin::Kind::kClient) {}

 private:
  struct Try;

  void step() override;
  void look_up();
  void greet();
  void ride();
  void knock();
  std::shared_ptr<Try> await_greeting(ClientHandshake::Request& request);
  void hear_point(Try& attempt, ByteSpan message);

  // Of the newest descriptor.
  std::vector<Instance> instances_;
  std::vector<wire::Claim> claims_;
};

}  // namespace lh::sim
