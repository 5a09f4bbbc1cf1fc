#include "circuit/pin_trial.h"

#include <cmath>

namespace lh {
namespace {

// For a dial, a handshake and the first echo.
constexpr Duration kFirstAnswer = 3s;
// For TCP's slow start, and for a busy processor.
constexpr int kRoundTripsInBurst = 5;
constexpr Duration kSlack = 150ms;
// A burst that fills a thin line would stall the link that is in use, so bursts grow in steps.
constexpr int kGrowth = 8;

}  // namespace

PinTrial::PinTrial(Scheduler& scheduler, std::shared_ptr<Trunk> trunk, Demands demands,
                   std::function<void(bool)> done)
    : timer_(scheduler),
      trunk_(std::move(trunk)),
      demands_(std::move(demands)),
      done_(std::move(done)) {
  finish_after(kFirstAnswer, false);
  if (trunk_->ready()) {
    send(1);
  } else {
    trunk_->await(lifetime_.guard([this](bool /*refused*/) { send(1); }));
  }
}

void PinTrial::send(int echoes) {
  if (!trunk_->ready()) return finish_after(0s, false);
  if (echoes > 1) finish_after(window_, false);
  trunk_->time_burst(echoes, lifetime_.guard(std::bind_front(&PinTrial::hear, this, echoes)));
}

void PinTrial::hear(int echoes, Duration taken) {
  if (trunk_->rations()) return finish_after(0s, false);
  if (echoes == 1) {
    if (!demands_.is_prompt(taken)) return finish_after(0s, false);
    window_ = kRoundTripsInBurst * taken + kSlack;
  }
  if (echoes >= demands_.rate * in_seconds(taken)) return finish_after(0s, true);
  const auto enough = static_cast<int>(std::ceil(demands_.rate * in_seconds(window_)));
  echoes < enough ? send(std::min(kGrowth * echoes, enough)) : finish_after(0s, false);
}

void PinTrial::finish_after(Duration wait, bool passed) {
  if (wait == 0s) lifetime_.renew();
  timer_.start(wait, [done = done_, passed] { done(passed); });
}

}  // namespace lh
