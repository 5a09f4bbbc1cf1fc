#include "session/stream.h"

namespace lh::session {
namespace {

// How long a reader may stand still while bytes wait for its receipt, if its reads are seen or not.
constexpr Duration kFirstPause = 500ms;
constexpr Duration kFirstBlindPause = 8s;
constexpr Duration kLongestPause = 32s;
constexpr int kFlowPerPause = 16;
// More than the handshakes of TLS, HTTP/2 or ssh make.
constexpr std::uint8_t kConversation = 16;

}  // namespace

Stream::Stream(wire::StreamId id, Owner& owner, Scheduler& scheduler, Line& line,
               SessionBudget& budget, Side side)
    : id_(id),
      owner_(owner),
      line_(line),
      side_(side),
      inbox_(budget, [this] { reset(); }),
      splice_(
          scheduler, [this] { want_delivery(); },
          of_host() ? Splice::KeepsEnd(kFar) : std::nullopt) {
  splice_.attach(kFar, *this);
}

void Stream::want_delivery() {
  if (!std::exchange(delivery_wanted_, true)) owner_.wants_to_deliver(id_);
}

void Stream::want_collection(Lane lane) {
  if (!pipe_ || !splice_.receiving(kNear).has_more()) return;
  if (!std::exchange(collection_wanted_, true)) owner_.wants_to_collect(id_, lane);
}

void Stream::attach(std::unique_ptr<Pipe> pipe, ByteSpan to_pipe) {
  pipe_ = std::move(pipe);
  splice_.attach(kNear, *pipe_,
                 of_host() ? Splice::Confirms::kReading : Splice::Confirms::kArrival);
  // A backend may read and reset before any question has come.
  if (of_host()) pipe_->ask(0);
  splice_.look(kNear);
  pipe_->when_reset([this] {
    splice_.notice_reset(kNear);
    want_delivery();
  });
  inbox_.add_in_front(to_pipe);
  mind_budget();
  want_delivery();
  want_collection(Lane::kQuiet);
}

void Stream::send_early(ByteSpan data) {
  if (data.size() > credit_) return reset();
  credit_ -= data.size();
  if (is_cut()) return;
  splice_.moved(kNear, data.size());
  const bool fits = unsent_.empty() && line_.room(Lane::kQuiet) > 0;
  fits ? line_.send_data(id_, data) : append(unsent_, data);
}

void Stream::send_now(ByteSpan data) {
  credit_ -= data.size();
  splice_.moved(kNear, data.size());
  line_.send_data(id_, data);
  last_queued_ = line_.queued();
  longest_flight_ = std::max(longest_flight_, last_queued_ - line_.acknowledged());
}

void Stream::mind_budget() {
  if (expects_data() && inbox_.starts_holding_back()) line_.send(wire::frame::Credit{id_, 0});
}

bool Stream::take_data(ByteSpan data) {
  if (!expects_data()) return false;
  received_ += data.size();
  if (splice_.is_broken(kNear)) {
    splice_.dropped(kFar, data.size());
    return true;
  }
  if (!pipe_full_) want_delivery();
  if (pipe_) mind_budget();
  return inbox_.add(data);
}

bool Stream::take_fin(bool wants_receipt) {
  if (!expects_data()) return false;
  if (wants_receipt) their_question_ = received_ + 1;
  splice_.take_end(kFar);
  want_delivery();
  return true;
}

bool Stream::take_question(std::uint64_t offset) {
  if (!expects_data() || offset <= their_question_ || offset > received_) return false;
  their_question_ = offset;
  want_delivery();
  return true;
}

bool Stream::take_reading(ReadState reading, std::uint64_t offset) {
  const Confirmed before = heard_;
  if (offset <= splice_.passed(kNear)) heard_.note(reading, offset);
  // Now, so that it stays ahead of the bytes that follow it.
  if (pipe_) splice_.look(kNear);
  want_delivery();
  return heard_ != before;
}

bool Stream::take_credit(std::uint32_t bytes) {
  if (usable_credit() == 0) want_collection();
  if (bytes == 0) held_back_ = kHeldBack;
  credit_ += bytes;
  return credit_ <= kMostWindow;
}

void Stream::cut(bool expects_reader) {
  if (attached() || expects_reader) {
    splice_.take_reset(kFar);
  } else {
    over_ = true;
  }
  want_delivery();
}

void Stream::reset() {
  if (!std::exchange(over_, true) && !is_cut()) {
    if (of_host()) send_receipt(splice_.confirmed(kFar));
    line_.send(wire::frame::Reset{id_});
  }
  want_delivery();
}

// Reading shows only when the pipe is empty, which behind a steady writer it never is. So later
// bytes wait while the reader catches up. One that stands still may want more before it reads any,
// so they then flow for a long time, before a more patient try.
bool Stream::pauses_for_receipt(Time now) {
  if (splice_.awaits_receipt(kFar) && !inbox_.empty()) splice_.look(kFar);
  if (!splice_.awaits_receipt(kFar) || is_cut()) {
    pause_.reset();
    return false;
  }
  if (inbox_.empty() || (pause_ && now < pause_->since)) return false;
  const Unread unread = pipe_->left_unread();
  if (!pause_) pause_ = Pause{now, unread.seen ? kFirstPause : kFirstBlindPause, SIZE_MAX};
  if (unread.bytes < std::exchange(pause_->unread, unread.bytes)) pause_->since = now;
  if (now < pause_->since + pause_->length) return true;
  pause_ = Pause{now + (kFlowPerPause * pause_->length),
                 std::min(2 * pause_->length, kLongestPause), SIZE_MAX};
  return false;
}

void Stream::write_out() {
  if (is_cut()) pipe_->note_sender_gone();
  while (!inbox_.empty() && !pipe_full_ && !splice_.is_broken(kNear)) {
    const Transfer written = pipe_->write(inbox_.front());
    if (written.status == Transfer::kDone) {
      splice_.moved(kFar, inbox_.consume(written.size));
    } else if (written.status == Transfer::kWouldBlock) {
      pipe_full_ = true;
      pipe_->when_writable([this] {
        pipe_full_ = false;
        want_delivery();
      });
    } else {
      splice_.take_reset(kNear);
    }
  }
}

void Stream::deliver(Time now) {
  delivery_wanted_ = false;
  if (over() || !pipe_) return;
  if (!pauses_for_receipt(now)) write_out();
  if (expects_data() && !is_cut() && !splice_.is_broken(kNear)) {
    if (const std::uint32_t credit =
            inbox_.grant(now, line_.round_trip().least(), line_.is_legacy())) {
      volunteer_receipt();
      line_.send(wire::frame::Credit{id_, credit}, kBusyAckDelay);
    }
  }
  settle();
  if (is_cut() && !over()) drop_input();
}

// Enough to learn whether the application is a writer. More would let it think that all had left.
void Stream::drop_input() {
  ByteArray<4096> block{};
  while (splice_.receiving(kNear).has_more() && !splice_.writes_in_vain(kNear)) {
    const Transfer read = read_pipe(block);
    if (read.status != Transfer::kDone) return take_read_failure(read.status);
    splice_.dropped(kNear, read.size);
    heard_.lost = true;
  }
}

void Stream::collect(MutableBytes scratch) {
  collection_wanted_ = false;
  if (over() || is_cut() || !splice_.receiving(kNear).has_more()) return;
  if (!unsent_.empty()) {
    line_.send_data(id_, std::exchange(unsent_, {}));
    if (our_question_ > 0) ask(our_question_);
    return want_collection();
  }
  if (usable_credit() > 0) read_once(scratch.first(std::min(scratch.size(), usable_credit())));
  settle();
}

bool Stream::waits_for_path() const {
  if (!pipe_ || over() || is_cut() || !splice_.receiving(kNear).has_more()) return false;
  const bool has_some_in_flight =
      line_.queued() - last_queued_ < line_.queued() - line_.acknowledged();
  return usable_credit() > 0 ? collection_wanted_ : has_some_in_flight;
}

void Stream::read_ahead(SessionBudget& budget, std::size_t most) {
  if (!ahead_) ahead_ = std::make_unique<ReadAhead>(budget);
  const std::size_t bound = std::max(kBaseWindow, longest_flight_ * wire::kRecordSize);
  ahead_->fill(*pipe_, std::min(most, bound - ahead_->size()));
}

Transfer Stream::read_pipe(MutableBytes into) {
  return ahead_ ? ahead_->read(*pipe_, into) : pipe_->read(into);
}

bool Stream::is_conversation() const { return short_reads_ == kConversation; }

void Stream::read_once(MutableBytes scratch) {
  const Transfer read = read_pipe(scratch);
  if (read.status == Transfer::kDone) {
    volunteer_receipt();
    send_now(scratch.first(read.size));
    // A legacy line knows no conversations, and puts every stream that it has read last.
    const bool has_drained = read.size < scratch.size() && !line_.is_legacy();
    if (read.size >= wire::kRecordSize) {
      short_reads_ = 0;
    } else if (has_drained && short_reads_ < kConversation) {
      ++short_reads_;
    }
    // Even after a short read, so that an end that is already there shares the last cell.
    want_collection(has_drained && read.size < kQuietRead ? Lane::kQuiet : Lane::kBulk);
  } else {
    take_read_failure(read.status);
  }
}

void Stream::take_read_failure(Transfer::Status status) {
  if (status == Transfer::kEnded) {
    splice_.take_end(kNear);
    splice_.drain(kNear);
  } else if (status == Transfer::kFailed || (splice_.is_broken(kNear) && !pipe_->is_gated())) {
    splice_.take_cut(kNear);
  } else {
    pipe_->when_readable([this] { want_collection(Lane::kQuiet); });
  }
}

void Stream::settle() {
  const bool is_broken = splice_.is_broken(kNear);
  if (is_broken) splice_.dropped(kFar, inbox_.clear());
  const bool holds_none = unsent_.empty() && (!ahead_ || ahead_->size() == 0);
  if (is_broken && holds_none && pipe_->is_spent()) splice_.take_cut(kNear);
  if (inbox_.empty()) {
    is_cut() && expects_data() ? splice_.take_cut(kFar) : splice_.drain(kFar);
  }
  // To wait for the line, or at a gate, is not to wait for the reader.
  const bool may_send = is_broken && splice_.receiving(kNear).has_more() && usable_credit() > 0;
  if (may_send) splice_.moved(kNear, 0);
  // A visitor that has left needs no receipt, and its backend may never read.
  if (!of_host() || splice_.writes_in_vain(kFar)) splice_.limit_receipt_wait(kNear, 0s);
  // An application that is in a flush will not read until that has failed.
  if (is_cut() && pipe_full_ && heard_.is_pending(our_question_)) heard_.lost = true;

  const Splice::Outcome outcome = splice_.settle();
  if (outcome == Splice::Outcome::kReset) return reset();
  if (outcome == Splice::Outcome::kClean) over_ = true;
  if (splice_.is_broken(kNear) && usable_credit() > 0 && !pipe_->is_gated()) want_collection();
  if (pause_ && !splice_.awaits_receipt(kFar)) want_delivery();
  if (!is_cut() && told_.is_pending(their_question_)) answer_question();
}

void Stream::answer_question() {
  // The reset would say so, but it waits for a visitor who may in turn be waiting for this.
  const bool is_last_word = of_host() && splice_.is_broken(kNear);
  if (is_last_word && splice_.dropped(kFar) > 0) splice_.tell_loss(kNear);
  const Confirmed& confirmed = splice_.confirmed(kFar);
  const ReadState reading = confirmed.up_to(their_question_);
  if (reading == ReadState::kPending || (reading == ReadState::kLost && !is_last_word)) return;
  // Every client says the same, or a service could tell how its visitor's machine is set up.
  send_receipt(of_host() ? confirmed : Confirmed{.unseen = their_question_});
}

// It shares the cell of the frame that follows, so that a later break costs the visitor nothing.
void Stream::volunteer_receipt() {
  if (!of_host()) return;
  splice_.look(kFar);
  send_receipt(splice_.confirmed(kFar), kAckDelay);
}

void Stream::send_receipt(const Confirmed& confirmed, Duration delay) {
  confirmed.news_since(std::exchange(told_, confirmed),
                       [&](ReadState reading, std::uint64_t offset) {
                         line_.send(wire::frame::Receipt{id_, reading, offset}, delay);
                       });
}

void Stream::ask(std::uint64_t offset) {
  our_question_ = offset;
  // A Fin asks about itself.
  if (offset > splice_.passed(kNear) || !unsent_.empty() || is_cut()) return;
  line_.send(wire::frame::Question{id_, offset});
}

void Stream::shut_down_writing() {
  volunteer_receipt();
  line_.send(wire::frame::Fin{id_, our_question_ > splice_.passed(kNear)});
}

Delivery Stream::delivery() const { return delivery_of(heard_.up_to(our_question_)); }

bool Stream::complete() const {
  return splice_.receiving(kNear).is<receiving::Done>() && !expects_data() &&
         delivery() == Delivery::kDone;
}

}  // namespace lh::session
