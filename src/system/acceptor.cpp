#include "system/acceptor.h"

namespace lh {
namespace {

constexpr int kAcceptsPerTurn = 64;

}  // namespace

void Acceptor::start(Watch& listening) {
  listening.when(Watch::kReadable, started_.guard([this, &listening] { accept_some(listening); }));
}

void Acceptor::stop() {
  pause_.stop();
  started_.renew();
}

void Acceptor::accept_some(Watch& listening) {
  const auto started = started_.watch();
  const auto accept_one = accept_one_;
  for (int count = 0; count < kAcceptsPerTurn; ++count) {
    const Outcome outcome = accept_one();
    if (started.expired()) return;
    if (outcome == Outcome::kNoneLeft) break;
    if (outcome == Outcome::kFailed)
      return pause_.start(100ms, [this, &listening] { accept_some(listening); });
  }
  start(listening);
}

}  // namespace lh
