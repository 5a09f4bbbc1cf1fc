#include "cli/splice.h"

#include <utility>

namespace lh {
namespace {

constexpr std::size_t kBlock = std::size_t{64} << 10;
constexpr Duration kReceiptPatience = 5s;
// Many protocols sign off with a few bytes that nobody waits for, which brings a reset from either
// side. What a kernel drops unsent at such a close is never behind so few.
constexpr std::uint64_t kLongestFarewell = 4096;

}  // namespace

Splice::Splice(Scheduler& scheduler, std::unique_ptr<Pipe> near, std::unique_ptr<Pipe> far,
               Inward inward)
    : near_(std::move(near)), far_(std::move(far)), patience_(scheduler) {
  if (inward == Inward::kFramed) deframer_.emplace();
  near_->when_reset([this] {
    // A socket that was closed long ago answers our end with a reset. Reading tells if it was cut.
    if (!inward_.shut || near_->delivery() != Delivery::kDone) near_failed();
  });
  far_->when_writable([this] { pump(*near_, *far_, outward_); });
}

void Splice::open() {
  open_ = true;
  far_->when_reset([this] { far_failed(); });
  near_->when_writable([this] { pump(*far_, *near_, inward_); });
  if (far_failed_) await_last_reads();
  if (outward_.drained) pass_end(*far_, outward_);
}

Sending Splice::wind_up(From side) {
  const bool outward = side == From::kNear;
  const Flow& flow = outward ? outward_ : inward_;
  Pipe& to = outward ? *far_ : *near_;
  if (near_failed_) return Sending::kAwaitsReader;
  if (flow.awaits_writer) return Sending::kAwaitsWriter;
  const bool delivered = outward && deframer_ ? has_receipt() : to.delivery() == Delivery::kDone;
  if (!flow.ended || !delivered) return Sending::kAwaitsReader;
  to.finish();
  return Sending::kDelivered;
}

bool Splice::unanswered() const {
  // For a near side that reset, `abandoned` tells.
  if (has_receipt() || (near_failed_ && !outward_.ended)) return false;
  if (answered_ == 0 || was_only_greeted()) return outward_.taken > 0;
  return std::max(outward_.taken - answered_, outward_.held.size()) > kLongestFarewell;
}

// If one short reply is all that followed a long upload, and the application went away with it
// unread, it may be a greeting that crossed the upload.
bool Splice::was_only_greeted() const {
  return near_failed_ && replies_ == 1 && inward_.taken <= kLongestFarewell &&
         answered_ > kLongestFarewell && answered_ == outward_.taken;
}

// One block for each turn of the loop, so that no stream starves another.
void Splice::pump(Pipe& from, Pipe& to, Flow& flow) {
  const auto again = [this, &from, &to, &flow] { pump(from, to, flow); };
  const bool inward = &flow == &inward_;
  if (near_failed_) return inward ? await_receipt() : void();
  const bool framed = deframer_ && inward;
  if (flow.held.empty()) {
    if (framed && deframer_->ended() && !std::exchange(flow.shut, true)) to.shut_down_writing();
    ByteArray<kBlock> block;
    const Transfer got = from.read(block);
    flow.awaits_writer = got.status == Transfer::kWouldBlock;
    if (flow.awaits_writer) return from.when_readable(again);
    if (got.status == Transfer::kFailed) return inward ? pass_reset() : near_failed();
    if (got.status == Transfer::kEnded) return pass_end(to, flow);
    const ByteSpan bytes = ByteSpan(block).first(got.size);
    framed ? deframer_->take(bytes, flow.held) : append(flow.held, bytes);
    flow.taken += flow.held.size();
  }
  if (flow.held.empty()) return to.when_writable(again);
  const Transfer sent = to.write(flow.held);
  if (sent.status == Transfer::kFailed) {
    if (inward) return near_failed();
    await_last_reads();
    return far_failed();
  }
  if (inward && sent.size > 0) {
    if (!outward_.drained) {
      answered_ = outward_.taken;
      ++replies_;
    }
    if (patience_.running()) await_last_reads();
  }
  flow.held.erase(flow.held.begin(), flow.held.begin() + static_cast<std::ptrdiff_t>(sent.size));
  to.when_writable(again);
}

void Splice::pass_end(Pipe& to, Flow& flow) {
  // A write that met the reset has used it up, and the next read then looks like a clean end.
  if (far_failed_ && &flow == &inward_) return pass_reset();
  flow.drained = true;
  // A client takes an end that comes before its answer for a hang-up.
  if (!open_) return;
  flow.ended = true;
  if (!std::exchange(flow.shut, true)) to.shut_down_writing();
  if (!inward_.ended || !outward_.ended) return;
  near_->finish();
  far_->finish();
  settle();
}

void Splice::settle() {
  for (Pipe* pipe : {near_.get(), far_.get()}) {
    const Delivery delivery = pipe->delivery();
    if (delivery == Delivery::kPending) return pipe->when_settled([this] { settle(); });
    if (delivery == Delivery::kLost) return on_ended(false);
  }
  on_ended(true);
}

// An application that wrote and closed answers whatever comes with a reset. That must not overtake
// its message.
void Splice::near_failed() {
  if (!deframer_ || !open_ || has_receipt()) return on_ended(false);
  if (std::exchange(near_failed_, true)) return;
  if (!outward_.ended) return pass_last_bytes();
  patience_.start(kReceiptPatience, [this] { unanswered() ? abandon() : on_ended(false); });
  await_receipt();
}

// There is no receipt without an end, so this waits only until the client has taken them.
void Splice::pass_last_bytes() {
  ByteArray<kBlock> block;
  const std::size_t size = near_->read(block).size;
  outward_.taken += size;
  Bytes& held = outward_.held;
  append(held, ByteSpan(block).first(size));
  if (outward_.taken - answered_ > kLongestFarewell || was_only_greeted()) return abandon();
  if (!held.empty()) {
    const Transfer sent = far_->write(held);
    if (sent.status != Transfer::kFailed && sent.size < held.size()) return abandon();
  }
  far_->await_reading(true);
  if (far_->delivery() != Delivery::kPending) return on_ended(false);
  patience_.start(kLastBytesPatience, [this] { abandon(); });
  far_->when_settled([this] { on_ended(false); });
}

void Splice::await_receipt() {
  ByteArray<kBlock> block;
  const Transfer got = far_->read(block);
  Bytes dropped;
  if (deframer_) deframer_->take(ByteSpan(block).first(got.size), dropped);
  if (got.status < Transfer::kEnded && !has_receipt()) {
    return far_->when_readable([this] { await_receipt(); });
  }
  got.status != Transfer::kEnded&& unanswered() ? abandon() : on_ended(false);
}

void Splice::abandon() {
  abandoned_ = true;
  on_ended(false);
}

// What came before the reset is still passed on.
void Splice::far_failed() {
  far_failed_ = true;
  if (inward_.ended) on_ended(false);
}

// An application that only reads finds the reset in its turn, but one that writes may never read.
void Splice::await_last_reads() {
  if (open_) patience_.start(kLastBytesPatience, [this] { on_ended(false); });
}

// A reset discards what the kernel has not yet sent, so it waits for that, unless that would pass
// on a clean end.
void Splice::pass_reset() {
  if (inward_.shut || near_->delivery() != Delivery::kPending) return on_ended(false);
  near_->when_settled([this] { on_ended(false); });
}

}  // namespace lh
