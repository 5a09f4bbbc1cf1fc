#pragma once

#include "base/scheduler.h"
#include "relay/hop.h"
#include "wire/codec.h"
#include "wire/intro.h"

namespace lh {

// The circuit of a visitor whose hello the host has accepted. One who meets the service leaves, and
// needs no word of that. Any other gets it after `wait`, or ahead of a refusal or the circuit's
// end.
class AcceptedHop final : public Hop {
 public:
  AcceptedHop(Scheduler& scheduler, std::unique_ptr<Hop> hop, Duration wait)
      : hop_(std::move(hop)), hold_(scheduler) {
    hop_->on_message = [this](ByteSpan message) { on_message(message); };
    hop_->on_closed = [this] {
      hold_.stop();
      on_closed();
    };
    wait > 0s ? hold_.start(wait, [this] { tell(); }) : tell();
  }
  AcceptedHop(const AcceptedHop&) = delete;
  AcceptedHop& operator=(const AcceptedHop&) = delete;
  // NOLINTNEXTLINE(bugprone-exception-escape): only a failed allocation, which ends the process.
  ~AcceptedHop() override {
    if (hold_.running()) tell();
  }

  void send(ByteSpan message) override {
    if (hold_.running()) tell();
    hop_->send(message);
  }

 private:
  void tell() {
    hold_.stop();
    hop_->send(wire::encode<wire::IntroReply>(wire::IntroAccepted{}));
  }

  std::unique_ptr<Hop> hop_;
  Timer hold_;
};

}  // namespace lh
