#include "door/splice.h"

#include <utility>

namespace lh {
namespace {

constexpr std::size_t kBlock = std::size_t{64} << 10;
// For the last bytes of an application that has gone, while the service may be sending without end.
constexpr Duration kReceiptPatience = 5s;
// The same, from the last progress, where an exit status depends on them. On a thin line the
// receipt can be a whole window behind. A service that sends less than this may take any time.
constexpr Duration kWantedReceiptPatience = 30s;
constexpr std::uint64_t kMostDropped = std::uint64_t{1} << 20;

}  // namespace

Splice::Splice(Scheduler& scheduler, std::unique_ptr<Pipe> near, std::unique_ptr<Pipe> far,
               Far kind)
    : near_(std::move(near)),
      far_(std::move(far)),
      through_door_(kind == Far::kDoorPipe),
      patience_(scheduler) {
  near_->when_reset([this] {
    // A socket that was closed long ago answers our end with a reset. Reading tells if it was cut.
    if (!inward_.ended || near_->delivery() != Delivery::kDone) near_failed();
  });
  far_->when_writable([this] { pump(outward_); });
}

void Splice::open() {
  open_ = true;
  far_->when_reset([this] { far_failed(); });
  near_->when_writable([this] { pump(inward_); });
  if (far_failed_) await_last_reads();
  // A client takes no mark before its answer.
  far_->when_writable([this] { pump(outward_); });
}

Sending Splice::wind_up(From side) {
  const Flow& flow = side == From::kNear ? outward_ : inward_;
  // Only an alert, which the service may never read, stands before the end.
  if (flow.asked && !flow.from.wants_receipt() && !patience_.running()) await_receipt();
  if (near_failed_ || flow.asked) return Sending::kAwaitsReader;
  if (flow.to.delivery() != Delivery::kDone) return Sending::kAwaitsReader;
  if (!flow.ended) return flow.awaits_writer ? Sending::kAwaitsWriter : Sending::kAwaitsReader;
  flow.to.finish();
  return Sending::kDelivered;
}

// One block for each turn of the loop, so that no stream starves another.
void Splice::pump(Flow& flow) {
  const auto again = [this, &flow] { pump(flow); };
  const bool inward = &flow == &inward_;
  if (flow.ended || (flow.held.empty() && !fill(flow))) return;
  if (inward && near_failed_) {
    dropped_ += std::exchange(flow.held, {}).size();
    if (dropped_ > kMostDropped && !patience_.running()) return cut();
    return far_->when_readable(again);
  }
  const Transfer sent = flow.to.write(flow.held);
  flow.held.erase(flow.held.begin(), flow.held.begin() + static_cast<std::ptrdiff_t>(sent.size));
  if (sent.status == Transfer::kFailed) {
    if (!inward) await_last_reads();
    return inward ? near_failed() : far_failed();
  }
  if (sent.size > 0 && inward && patience_.running()) await_last_reads();
  if (sent.size > 0 && near_failed_ && near_->wants_receipt()) await_receipt();
  flow.to.when_writable(again);
}

bool Splice::fill(Flow& flow) {
  ByteArray<kBlock> block;
  const Transfer got = flow.drained ? Transfer{Transfer::kEnded} : flow.from.read(block);
  flow.awaits_writer = got.status == Transfer::kWouldBlock;
  if (got.status == Transfer::kDone) {
    append(flow.held, ByteSpan(block).first(got.size));
    flow.taken += got.size;
    return true;
  }
  if (got.status == Transfer::kFailed) {
    &flow == &inward_ ? pass_far_reset() : pass_near_reset();
    return false;
  }
  flow.drained = got.status == Transfer::kEnded;
  if (!flow.drained) flow.from.when_readable([this, &flow] { pump(flow); });
  if (!open_) return false;
  if (flow.from.take_question()) {
    flow.asked = true;
    flow.to.await_reading(true);
  }
  if (flow.drained) {
    pass_end(flow);
  } else if (flow.asked) {
    settle();
  }
  return false;
}

void Splice::pass_end(Flow& flow) {
  if (far_failed_ && &flow == &inward_) return pass_far_reset();
  flow.ended = true;
  flow.asked |= through_door_ && &flow == &outward_;
  flow.to.shut_down_writing();
  settle();
}

// Gives the receipt that is owed, if it is true.
Delivery Splice::answer(Flow& flow) {
  if (!flow.asked) return Delivery::kDone;
  const Delivery delivery = flow.to.delivery();
  if (delivery == Delivery::kPending) flow.to.when_settled([this] { settle(); });
  if (delivery != Delivery::kDone) return delivery;
  flow.asked = false;
  flow.to.await_reading(false);
  flow.from.take_receipt();
  if (near_failed_) await_receipt();
  return delivery;
}

void Splice::settle() {
  const Delivery outward = answer(outward_);
  if (outward == Delivery::kLost) return far_failed();
  if (!near_failed_ && answer(inward_) == Delivery::kLost) return near_failed();
  if (!outward_.ended || outward_.asked) return;
  if (near_failed_) return cut();
  if (!inward_.ended || inward_.asked) return;
  near_->finish();
  far_->finish();
  for (Pipe* pipe : {near_.get(), far_.get()}) {
    const Delivery delivery = pipe->delivery();
    if (delivery == Delivery::kPending) return pipe->when_settled([this] { settle(); });
    if (delivery == Delivery::kLost) return cut();
  }
  on_ended(true);
}

// An application that wrote and closed answers whatever comes with a reset. That must not overtake
// its message, so only the inward bytes are dropped for now.
void Splice::near_failed() {
  if (!through_door_ || !open_ || (outward_.ended && !outward_.asked)) return cut();
  if (!std::exchange(near_failed_, true)) await_receipt();
  if (!inward_.ended) far_->when_readable([this] { pump(inward_); });
  far_->when_writable([this] { pump(outward_); });
}

void Splice::await_receipt() {
  if (near_->wants_receipt()) return patience_.start(kWantedReceiptPatience, [] {});
  patience_.start(kReceiptPatience, [this] { cut(); });
}

// A reset discards what the kernel has not yet sent, so these two wait for that.
void Splice::pass_near_reset() {
  if (!through_door_ || !open_ || far_->delivery() != Delivery::kPending) return cut();
  near_failed_ = true;
  await_last_reads();
  far_->when_settled([this] { cut(); });
}

void Splice::pass_far_reset() {
  if (near_->delivery() != Delivery::kPending) return cut();
  near_->when_settled([this] { cut(); });
}

// What came before the reset is still passed on.
void Splice::far_failed() {
  far_failed_ = true;
  if (inward_.ended) cut();
}

// An application that only reads finds the reset in its turn, but one that writes may never read.
void Splice::await_last_reads() {
  if (open_) patience_.start(kLastBytesPatience, [this] { cut(); });
}

// A receipt may have come just ahead of the failure.
void Splice::cut() {
  answer(outward_);
  on_ended(near_->misses_nothing());
}

}  // namespace lh
