#include "capi/stream.h"

namespace lh::capi {
namespace {

// Each way. The session's own windows hold the rest, within its budget.
constexpr std::size_t kBuffer = 256 << 10;
constexpr std::size_t kBufferUntilAccepted = 16 << 10;
// A peer must not be able to keep the buffer of a stream that the application has closed. Credit
// shows a slow reader's progress only in steps of 128 KiB or more.
constexpr Duration kLinger = 10min;

int again() { return report({LH_AGAIN, "the time ran out"}); }

}  // namespace

class Stream::OwnPipe final : public Pipe {
 public:
  OwnPipe(Scheduler& scheduler, std::shared_ptr<Stream> stream, std::shared_ptr<void> kept)
      : stream_(std::move(stream)), kept_(std::move(kept)), linger_(scheduler) {
    stream_->on_change = [this] { follow(); };
  }
  ~OwnPipe() override {
    stream_->on_change = nullptr;
    stream_->fail({LH_RESET, "the stream was cut"});
  }

  Transfer read(MutableBytes into) override {
    const Lock lock(stream_->mutex_);
    const bool was_full = stream_->out_.size() > kBuffer / 2;
    const std::size_t size = stream_->out_.take(into);
    if (was_full && stream_->out_.size() <= kBuffer / 2) stream_->announce(lock);
    if (size > 0 && linger_.running()) linger();
    if (size > 0) return {Transfer::kDone, size};
    if (stream_->cut_) return {Transfer::kFailed};
    return {stream_->wrote_end_ ? Transfer::kEnded : Transfer::kWouldBlock};
  }

  Transfer write(ByteSpan bytes) override {
    const Lock lock(stream_->mutex_);
    if (stream_->is_closed(lock)) stream_->refuse_unread(lock);
    if (stream_->cut_) return {Transfer::kFailed};
    const std::size_t limit = stream_->has_handle(lock) ? kBuffer : kBufferUntilAccepted;
    if (stream_->in_.empty()) stream_->announce(lock);
    if (const std::size_t size = stream_->in_.put(bytes, limit)) return {Transfer::kDone, size};
    // The peer may read nothing until it has written all.
    if (stream_->is_closed(lock)) return {Transfer::kDone, bytes.size()};
    stream_->awaited_level_ = limit / 2;
    return {Transfer::kWouldBlock};
  }

  void shut_down_writing() override {
    const Lock lock(stream_->mutex_);
    stream_->got_end_ = true;
    stream_->announce(lock);
  }
  void finish() override {}

  void when_readable(Task task) override { readable_ = std::move(task); }
  void when_writable(Task task) override { writable_ = std::move(task); }
  void when_reset(Task task) override { reset_ = std::move(task); }

  bool is_spent() const override {
    const Lock lock(stream_->mutex_);
    return stream_->cut_ && stream_->out_.empty();
  }
  Delivery delivery() const override {
    const Lock lock(stream_->mutex_);
    if (stream_->cut_) return Delivery::kLost;
    return stream_->has_left_unread(lock) ? Delivery::kPending : Delivery::kDone;
  }
  ReadState reading() override {
    const Lock lock(stream_->mutex_);
    if (stream_->in_.empty() && stream_->marked_ >= stream_->taken_) return ReadState::kRead;
    if (!stream_->awaited_level_) stream_->awaited_level_ = 0;
    if (stream_->cut_) return ReadState::kLost;
    if (!stream_->in_.empty()) return ReadState::kPending;
    // What it has read ahead is still in its buffer, and it can no longer say what became of that.
    return stream_->is_closed(lock) ? ReadState::kUnseen : ReadState::kPending;
  }

  std::uint64_t question() const override {
    const Lock lock(stream_->mutex_);
    return stream_->question_;
  }
  // No question may follow the end, and a flush or the node's close may yet need the answer.
  bool wants_receipt() const override { return true; }
  void take_receipt(const Confirmed& confirmed) override {
    const Lock lock(stream_->mutex_);
    const Confirmed before = std::exchange(stream_->confirmed_, confirmed);
    for (const std::uint64_t offset : {stream_->question_, stream_->written_ + 1}) {
      if (before.is_pending(offset) && !confirmed.is_pending(offset)) stream_->announce(lock);
    }
    stream_->ask(lock);
    if (stream_->has_left_unread(lock)) stream_->refuse_unread(lock);
    stream_->count_delivery(lock);
  }

 private:
  void follow() {
    Lock lock(stream_->mutex_);
    const bool is_cut = stream_->cut_;
    if (stream_->is_closed(lock) && !linger_.running()) linger();
    lock.unlock();
    const auto alive = lifetime_.watch();
    for (Task* waiting : {&reset_, &readable_, &writable_}) {
      if (waiting == &reset_ && !is_cut) continue;
      if (const Task task = std::exchange(*waiting, nullptr)) task();
      if (alive.expired()) return;
    }
    on_news();
  }

  void linger() {
    linger_.start(kLinger, [this] {
      const Lock lock(stream_->mutex_);
      if (!stream_->out_.empty()) return stream_->give_up(lock);
      // Nor may a peer keep it by never ending its own side, once it has confirmed the end.
      stream_->confirmed_.is_pending(stream_->last_offset()) ? linger() : stream_->cut(lock);
    });
  }

  const std::shared_ptr<Stream> stream_;
  const std::shared_ptr<void> kept_;
  Task readable_;
  Task writable_;
  Task reset_;
  Timer linger_;
  Lifetime lifetime_;
};

int Stream::await_open(const Deadline& deadline) {
  Lock lock(mutex_);
  if (!open_) wake_loop(lock);
  if (!await(lock, deadline, [this] { return open_ || problem_; })) return again();
  return open_ ? LH_OK : report_problem(lock);
}

std::ptrdiff_t Stream::read(MutableBytes into, const Deadline& deadline) {
  Lock lock(mutex_);
  if (!open_) wake_loop(lock);
  const auto has_more = [this] { return !in_.empty() || got_end_ || problem_; };
  if (!await(lock, deadline, has_more)) return again();
  if (in_.empty()) return got_end_ ? 0 : report_problem(lock);
  const std::size_t size = in_.take(into);
  taken_ += size;
  if (awaited_level_ && in_.size() <= *awaited_level_) {
    awaited_level_.reset();
    wake_loop(lock);
  }
  if (has_more()) announce(lock);
  return static_cast<std::ptrdiff_t>(size);
}

std::ptrdiff_t Stream::write(ByteSpan bytes, const Deadline& deadline) {
  Lock lock(mutex_);
  require_open(lock);
  std::size_t done = 0;
  do {
    // What it has taken goes out ahead of an end that another thread gave meanwhile.
    if (wrote_end_ && done > 0) break;
    if (wrote_end_) return report({LH_MISUSE, "nothing can be written after lh_shutdown"});
    if (problem_) return report_problem(lock);
    if (out_.empty()) wake_loop(lock);
    const std::size_t size = out_.put(bytes.subspan(done), kBuffer);
    written_ += size;
    done += size;
  } while (done < bytes.size() && await(lock, deadline, [this] {
             return out_.size() < kBuffer || wrote_end_ || problem_;
           }));
  return done > 0 || bytes.empty() ? static_cast<std::ptrdiff_t>(done) : again();
}

void Stream::shut_down() {
  const Lock lock(mutex_);
  if (problem_ && !wrote_end_) {
    knows_problem_ = true;
    throw Problem(*problem_);
  }
  wrote_end_ = true;
  wake_loop(lock);
  announce(lock);
}

int Stream::flush(const Deadline& deadline) {
  Lock lock(mutex_);
  if (of_service_ && !wrote_end_)
    return report(
        {LH_MISUSE, "a visitor confirms only the end, so a service must give that first"});
  const std::uint64_t bytes = written_;
  const std::uint64_t offset = last_offset();
  flushing_ = offset;
  ask(lock);
  if (!await(lock, deadline, [&] { return !confirmed_.is_pending(offset) || problem_; }))
    return again();
  if (fate_of(receipts(), offset) == Fate::kLost) return report_problem(lock);
  // An end is not read, so it need only have arrived.
  return fate_of(receipts(), bytes) == Fate::kRead ? LH_OK : report({LH_IN_DOUBT, kUnseenReading});
}

int Stream::report_problem(const Lock& /*lock*/) {
  knows_problem_ = true;
  return report(problem_.value_or(Problem(LH_RESET, "the peer left bytes unread")));
}

// A visitor confirms only arrival, so for a service that is all there is to know.
Confirmed Stream::receipts() const {
  Confirmed all = confirmed_;
  if (of_service_) all.note(ReadState::kRead, all.unseen);
  return all;
}

// One at a time. A question that kept ahead of a steady writer would never be reached.
void Stream::ask(const Lock& lock) {
  if (wrote_end_ || flushing_ <= question_ || confirmed_.is_pending(question_)) return;
  question_ = flushing_;
  wake_loop(lock);
}

std::uint64_t Stream::bytes_up_to(Fate fate) const {
  const Lock lock(mutex_);
  const Confirmed known = receipts();
  const std::uint64_t furthest = std::max(known.read, known.unseen);
  return std::min(written_, fate_of(known, furthest) <= fate ? furthest : known.read);
}

void Stream::mark_read(std::uint64_t bytes) {
  const Lock lock(mutex_);
  marked_ = bytes;
  if (awaited_level_ && in_.empty() && marked_ >= taken_) wake_loop(lock);
}

void Stream::close() {
  const Lock lock(mutex_);
  mark_closed(lock);
  wrote_end_ = true;
  if (!in_.empty()) refuse_unread(lock);
  wake_loop(lock);
  count_delivery(lock);
}

void Stream::refuse_unread(const Lock& lock) {
  if (!closed_by_node_ || !confirmed_.is_pending(last_offset())) cut(lock);
}

void Stream::reset() {
  const Lock lock(mutex_);
  mark_closed(lock);
  knows_problem_ = true;
  give_up(lock);
}

void Stream::give_up(const Lock& lock) {
  out_ = {};
  problem_.emplace(LH_RESET, "the stream was reset");
  cut(lock);
  count_delivery(lock);
}

void Stream::abandon() {
  Lock lock(mutex_);
  const bool has_ended = wrote_end_;
  closed_by_node_ = true;
  lock.unlock();
  has_ended ? close() : reset();
}

Bytes Stream::unsent(std::size_t most) const {
  const Lock lock(mutex_);
  return copy_of(out_.front(most));
}

std::unique_ptr<Pipe> Stream::open_pipe(Scheduler& scheduler, std::size_t sent_early,
                                        std::shared_ptr<void> kept) {
  const Lock lock(mutex_);
  out_.drop(sent_early);
  open_ = true;
  announce(lock);
  if (is_closed(lock)) wake_loop(lock);
  return std::make_unique<OwnPipe>(scheduler, shared_from_this(), std::move(kept));
}

void Stream::fail(const Problem& problem) {
  const Lock lock(mutex_);
  if (!problem_) problem_ = problem;
  announce(lock);
  count_delivery(lock);
}

bool Stream::was_reset() const {
  const Lock lock(mutex_);
  return cut_;
}

void Stream::cut(const Lock& lock) {
  cut_ = true;
  wake_loop(lock);
}

void Stream::wake_loop(const Lock& /*lock*/) {
  if (std::exchange(waking_, true)) return;
  hub()->post([self = shared_from_this()] {
    Lock lock(self->mutex_);
    self->waking_ = false;
    lock.unlock();
    self->on_change();
  });
}

void Stream::count_delivery(const Lock& lock) {
  const bool counts = is_closed(lock) && !problem_ && confirmed_.is_pending(last_offset());
  if (is_closed(lock) && !counts && !knows_problem_)
    hub()->note_fate(fate_of(receipts(), written_));
  if (std::exchange(counts_as_undelivered_, counts) == counts) return;
  counts ? ++hub()->undelivered : --hub()->undelivered;
}

}  // namespace lh::capi
