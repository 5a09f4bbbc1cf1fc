#include "cli/splice.h"

#include <utility>

namespace lh {
namespace {

constexpr std::size_t kBlock = std::size_t{64} << 10;

}  // namespace

Splice::Splice(std::unique_ptr<Pipe> near, std::unique_ptr<Pipe> far, Inward inward)
    : near_(std::move(near)), far_(std::move(far)) {
  if (inward == Inward::kFramed) deframer_.emplace();
  near_->when_reset([this] { on_ended(false); });
  far_->when_writable([this] { pump(*near_, *far_, outward_); });
}

void Splice::open() {
  open_ = true;
  far_->when_reset([this] { far_failed(); });
  near_->when_writable([this] { pump(*far_, *near_, inward_); });
  if (outward_.drained) pass_end(*far_, outward_);
}

// One block for each turn of the loop, so that no stream starves another.
void Splice::pump(Pipe& from, Pipe& to, Flow& flow) {
  const auto again = [this, &from, &to, &flow] { pump(from, to, flow); };
  const bool framed = deframer_ && &flow == &inward_;
  if (flow.held.empty()) {
    if (framed && deframer_->ended() && !std::exchange(flow.shut, true)) to.shut_down_writing();
    ByteArray<kBlock> block;
    const Transfer got = from.read(block);
    if (got.status == Transfer::kWouldBlock) return from.when_readable(again);
    if (got.status == Transfer::kFailed) return on_ended(false);
    if (got.status == Transfer::kEnded) return pass_end(to, flow);
    const ByteSpan bytes = ByteSpan(block).first(got.size);
    framed ? deframer_->take(bytes, flow.held) : append(flow.held, bytes);
  }
  if (flow.held.empty()) return to.when_writable(again);
  const Transfer sent = to.write(flow.held);
  if (sent.status == Transfer::kFailed) return &flow == &outward_ ? far_failed() : on_ended(false);
  flow.held.erase(flow.held.begin(), flow.held.begin() + static_cast<std::ptrdiff_t>(sent.size));
  to.when_writable(again);
}

void Splice::pass_end(Pipe& to, Flow& flow) {
  // A write that met the reset has used it up, and the next read then looks like a clean end.
  if (far_failed_ && &flow == &inward_) return on_ended(false);
  flow.drained = true;
  // A client takes an end that comes before its answer for a hang-up.
  if (!open_) return;
  flow.ended = true;
  if (!std::exchange(flow.shut, true)) to.shut_down_writing();
  if (!inward_.ended || !outward_.ended) return;
  near_->finish();
  far_->finish();
  on_ended(true);
}

// What came before the reset is still passed on.
void Splice::far_failed() {
  far_failed_ = true;
  if (inward_.ended) on_ended(false);
}

}  // namespace lh
