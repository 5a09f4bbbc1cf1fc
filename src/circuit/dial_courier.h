#pragma once

#include "circuit/dial.h"

namespace lh {

// Sends each request on a circuit of its own, whose last hop is the directory.
class DialCourier final : public Courier {
 public:
  DialCourier(Origin& origin, Colour colour) : origin_(origin), colour_(colour) {}

  void ask(const NodeId& directory, Bytes request, Answered done) override {
    const auto dial = dials_.emplace(dials_.end(), origin_, colour_, directory,
                                     wire::ToDirectory{std::move(request)}, kAttempts);
    const auto finish = [this, dial, done = std::move(done)](std::optional<Bytes> answer) {
      dials_.erase(dial);
      done(std::move(answer));
    };
    dial->on_reply = [finish](std::unique_ptr<Circuit> /*circuit*/, ByteSpan reply) {
      finish(copy_of(reply));
    };
    dial->on_failed = [finish] { finish(std::nullopt); };
  }

 private:
  static constexpr int kAttempts = 3;

  Origin& origin_;
  Colour colour_;
  std::list<Dial> dials_;
};

}  // namespace lh
