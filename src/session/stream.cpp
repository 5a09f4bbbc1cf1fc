#include "session/stream.h"

namespace lh::session {

Stream::Stream(wire::StreamId id, Owner& owner, Line& line, SessionBudget& budget)
    : id_(id), owner_(owner), line_(line), inbox_(budget, [this] {
        evicted_ = true;
        want_delivery();
      }) {}

void Stream::want_delivery() {
  if (!std::exchange(delivery_wanted_, true)) owner_.wants_to_deliver(id_);
}

void Stream::want_collection(bool was_quiet) {
  if (!pipe_ || sent_fin_) return;
  if (!std::exchange(collection_wanted_, true)) owner_.wants_to_collect(id_, was_quiet);
}

void Stream::attach(std::unique_ptr<Pipe> pipe, ByteSpan to_pipe) {
  pipe_ = std::move(pipe);
  pipe_->when_reset([this] { pipe_failed(); });
  inbox_.add_in_front(to_pipe);
  want_delivery();
  want_collection(true);
}

void Stream::send_early(ByteSpan data) {
  if (data.size() > credit_) return reset();
  credit_ -= data.size();
  line_.send_data(id_, data);
}

bool Stream::take_data(ByteSpan data) {
  if (got_fin_) return false;
  if (failed_ || evicted_) return true;
  if (!pipe_full_) want_delivery();
  return inbox_.add(data);
}

bool Stream::take_fin(bool wants_receipt) {
  want_delivery();
  owes_receipt_ = wants_receipt;
  return !std::exchange(got_fin_, true);
}

bool Stream::take_receipt() {
  want_delivery();
  return std::exchange(awaits_receipt_, false);
}

bool Stream::take_credit(std::uint32_t bytes) {
  if (credit_ == 0) want_collection();
  credit_ += bytes;
  return credit_ <= kMostWindow;
}

void Stream::take_reset() {
  if (pipe_ && !evicted_) write_out();
  over_ = true;
  want_delivery();
}

void Stream::reset() {
  if (!std::exchange(over_, true)) line_.send(wire::frame::Reset{id_});
  want_delivery();
}

void Stream::pipe_failed() {
  failed_ = true;
  inbox_.clear();
  if (sent_fin_) return reset();
  want_collection();
}

void Stream::write_out() {
  while (!inbox_.empty() && !pipe_full_) {
    const Transfer written = pipe_->write(inbox_.front());
    if (written.status == Transfer::kDone) {
      inbox_.consume(written.size);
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
}

void Stream::deliver(Time now) {
  delivery_wanted_ = false;
  if (evicted_ && !over_) reset();
  if (over_ || !pipe_) return;
  write_out();
  if (failed_) return;
  if (!got_fin_) {
    const std::uint32_t credit = inbox_.grant(now, line_.round_trip().least());
    if (credit > 0) line_.send(wire::frame::Credit{id_, credit}, kBusyAckDelay);
  } else if (inbox_.empty() && !std::exchange(shut_down_, true)) {
    // A write to an application that has gone succeeds once, and only then brings a reset.
    if (owes_receipt_ && pipe_->was_reset()) return pipe_failed();
    if (owes_receipt_) line_.send(wire::frame::Receipt{id_});
    pipe_->shut_down_writing();
  }
  finish_if_done();
}

void Stream::collect(MutableBytes scratch) {
  collection_wanted_ = false;
  if (over_ || sent_fin_) return;
  if (credit_ == 0) {
    if (failed_) reset();
    return;
  }
  const Transfer read = pipe_->read(scratch.first(std::min(scratch.size(), credit_)));
  if (read.status == Transfer::kDone) {
    credit_ -= read.size;
    line_.send_data(id_, scratch.first(read.size));
    // Even after a short read, so that an end that is already there shares the last cell.
    want_collection();
  } else if (failed_ || read.status == Transfer::kFailed) {
    reset();
  } else if (read.status == Transfer::kWouldBlock) {
    pipe_->when_readable([this] { want_collection(true); });
  } else {
    sent_fin_ = true;
    awaits_receipt_ = pipe_->wants_receipt();
    line_.send(wire::frame::Fin{id_, awaits_receipt_});
    finish_if_done();
  }
}

void Stream::finish_if_done() {
  if (!sent_fin_ || !shut_down_ || awaits_receipt_) return;
  pipe_->finish();
  over_ = true;
}

}  // namespace lh::session
