#include "session/stream.h"

namespace lh::session {
namespace {

// An answer is passed on ahead of its reset unless it stands still for this long. Credit and the
// kernel both show a reader's progress only in steps of 128 KiB or more.
constexpr Duration kAnswerPatience = 10s;

}  // namespace

Stream::Stream(wire::StreamId id, Owner& owner, Scheduler& scheduler, Line& line,
               SessionBudget& budget, bool of_host)
    : id_(id),
      owner_(owner),
      line_(line),
      of_host_(of_host),
      inbox_(budget,
             [this] {
               evicted_ = true;
               want_delivery();
             }),
      patience_(scheduler),
      end_timer_(scheduler) {}

void Stream::want_delivery() {
  if (!std::exchange(delivery_wanted_, true)) owner_.wants_to_deliver(id_);
}

void Stream::want_collection(bool was_quiet) {
  if (!pipe_ || sent_fin_) return;
  if (!std::exchange(collection_wanted_, true)) owner_.wants_to_collect(id_, was_quiet);
}

void Stream::attach(std::unique_ptr<Pipe> pipe, ByteSpan to_pipe) {
  pipe_ = std::move(pipe);
  // After a clean end only a loss counts: a socket that was closed long ago answers our end so.
  pipe_->when_reset([this] { finished_ ? want_delivery() : pipe_failed(); });
  inbox_.add_in_front(to_pipe);
  mind_budget();
  want_delivery();
  want_collection(true);
}

void Stream::send_early(ByteSpan data) {
  if (data.size() > credit_) return reset();
  credit_ -= data.size();
  if (cut_) return;
  unsent_.empty() && line_.has_room() ? line_.send_data(id_, data) : append(unsent_, data);
}

void Stream::mind_budget() {
  if (!got_fin_ && !cut_ && inbox_.starts_holding_back()) line_.send(wire::frame::Credit{id_, 0});
}

bool Stream::take_data(ByteSpan data) {
  if (got_fin_) return false;
  if (failed_ || evicted_) return true;
  if (!pipe_full_) want_delivery();
  if (pipe_) mind_budget();
  return inbox_.add(data);
}

bool Stream::take_fin(bool wants_receipt) {
  want_delivery();
  return !std::exchange(owes_receipt_, wants_receipt) && !std::exchange(got_fin_, true);
}

bool Stream::take_question() {
  want_delivery();
  return !got_fin_ && !std::exchange(owes_receipt_, true);
}

bool Stream::take_receipt() {
  if (!std::exchange(awaits_receipt_, false)) return false;
  pipe_->take_receipt();
  want_collection();
  want_delivery();
  return true;
}

bool Stream::take_credit(std::uint32_t bytes) {
  if (usable_credit() == 0) want_collection();
  if (bytes == 0) held_back_ = kHeldBack;
  credit_ += bytes;
  return credit_ <= kMostWindow;
}

void Stream::take_reset() {
  if (pipe_ && !evicted_) write_out();
  over_ = true;
  want_delivery();
}

void Stream::reset_after_delivery() {
  cut_ = true;
  want_delivery();
}

void Stream::reset() {
  if (!std::exchange(over_, true) && !cut_) line_.send(wire::frame::Reset{id_});
  want_delivery();
}

void Stream::pipe_failed() {
  failed_ = true;
  inbox_.clear();
  if (sent_fin_ || cut_) return reset();
  want_collection();
}

// Whether the pipe took anything.
bool Stream::write_out() {
  bool moved = false;
  while (!inbox_.empty() && !pipe_full_) {
    const Transfer written = pipe_->write(inbox_.front());
    if (written.status == Transfer::kDone) {
      inbox_.consume(written.size);
      moved = true;
    } else if (written.status == Transfer::kWouldBlock) {
      pipe_full_ = true;
      pipe_->when_writable([this] {
        pipe_full_ = false;
        want_delivery();
      });
    } else {
      pipe_failed();
    }
  }
  return moved;
}

Delivery Stream::watch_delivery() {
  const Delivery delivery = pipe_->delivery();
  if (delivery == Delivery::kPending) pipe_->when_settled([this] { want_delivery(); });
  return delivery;
}

// A reset discards what the kernel has not yet sent, so it waits for that too.
void Stream::deliver_last_bytes() {
  if (write_out() || !patience_.running()) patience_.start(kAnswerPatience, [this] { reset(); });
  if (failed_ || (inbox_.empty() && watch_delivery() != Delivery::kPending)) over_ = true;
}

void Stream::deliver(Time now) {
  delivery_wanted_ = false;
  if (evicted_ && !over_) reset();
  if (over_ || !pipe_) return;
  if (cut_) return deliver_last_bytes();
  write_out();
  if (failed_) return;
  if (!got_fin_) {
    const std::uint32_t credit = inbox_.grant(now, line_.round_trip().least());
    if (credit > 0) line_.send(wire::frame::Credit{id_, credit}, kBusyAckDelay);
    if (owes_receipt_ && inbox_.empty()) answer_question();
  } else if (inbox_.empty() && !shut_down_) {
    pass_end();
  }
  settle();
}

void Stream::collect(MutableBytes scratch) {
  collection_wanted_ = false;
  if (over_ || sent_fin_ || cut_) return;
  if (!unsent_.empty()) {
    line_.send_data(id_, std::exchange(unsent_, {}));
    return want_collection();
  }
  if (usable_credit() == 0 || awaits_receipt_) {
    if (failed_ && !of_host_) return reset();
    if (failed_ && !patience_.running()) patience_.start(kAnswerPatience, [this] { reset(); });
    return;
  }
  patience_.stop();
  const Transfer read = pipe_->read(scratch.first(std::min(scratch.size(), usable_credit())));
  if (read.status == Transfer::kDone) {
    credit_ -= read.size;
    line_.send_data(id_, scratch.first(read.size));
    // Even after a short read, so that an end that is already there shares the last cell.
    want_collection();
  } else if (failed_ || read.status == Transfer::kFailed) {
    reset();
  } else if (read.status == Transfer::kWouldBlock) {
    pipe_->when_readable([this] { want_collection(true); });
    awaits_receipt_ = pipe_->take_question();
    if (awaits_receipt_) line_.send(wire::frame::Question{id_});
  } else {
    sent_fin_ = true;
    awaits_receipt_ = pipe_->wants_receipt();
    line_.send(wire::frame::Fin{id_, awaits_receipt_});
    settle();
  }
}

void Stream::answer_question() {
  pipe_->await_reading(true);
  const Delivery delivery = watch_delivery();
  if (delivery == Delivery::kLost) return pipe_failed();
  if (delivery == Delivery::kPending) return;
  pipe_->await_reading(false);
  owes_receipt_ = false;
  line_.send(wire::frame::Receipt{id_});
}

// With a receipt owed, the end waits for the bytes before it. Once both directions had ended, an
// application that dropped them could no longer say so. But one that has not ended its own
// direction may be waiting for this end before it reads.
void Stream::pass_end() {
  if (owes_receipt_) {
    pipe_->await_reading(true);
    const Delivery delivery = watch_delivery();
    if (delivery == Delivery::kLost) return pipe_failed();
    if (delivery == Delivery::kPending && (sent_fin_ || !end_overdue_)) {
      if (end_timer_.running() || end_overdue_) return;
      return end_timer_.start(kLastBytesPatience, [this] {
        end_overdue_ = true;
        want_delivery();
      });
    }
  }
  shut_down_ = true;
  pipe_->shut_down_writing();
}

// The receipt and the close both wait until the application's system has every byte.
void Stream::settle() {
  if (!shut_down_ || failed_) return;
  if (complete() && !std::exchange(finished_, true)) pipe_->finish();
  if (!owes_receipt_ && !finished_) return;
  const Delivery delivery = watch_delivery();
  if (delivery == Delivery::kLost) return pipe_failed();
  if (delivery == Delivery::kPending) return;
  if (std::exchange(owes_receipt_, false)) line_.send(wire::frame::Receipt{id_});
  over_ = finished_;
}

}  // namespace lh::session
