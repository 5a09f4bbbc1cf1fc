#include "backend/backend_use.h"

#include "backend/http_turns.h"

namespace lh {
namespace {

// Time for a request that is on its way to arrive.
constexpr Duration kLeastIdle = 1s;
// Time for a backend to give a worker to a request that it had before the probe.
constexpr Duration kDispatch = 500ms;
// Any number of probes share a survey. Progress shows only against one that is recent.
constexpr Duration kSurveyGap = 200ms;
constexpr Duration kStaleSurvey = 1s;

using State = HttpTurns::State;

// Whether that is one whole ping or pong from a WebSocket's client. See RFC 6455, 5.2.
bool is_ping(ByteSpan bytes) {
  constexpr std::size_t kHeaderAndMask = 6;
  return bytes.size() >= kHeaderAndMask && (bytes[0] == 0x89 || bytes[0] == 0x8a) &&
         bytes.size() == kHeaderAndMask + (bytes[1] & 0x7fU);
}

}  // namespace

class BackendUse::Connection final : public Pipe {
 public:
  Connection(std::shared_ptr<BackendUse> use, std::unique_ptr<Pipe> pipe,
             std::optional<std::size_t> preamble)
      : use_(std::move(use)),
        place_(use_->connections_.insert(use_->connections_.end(), this)),
        pipe_(std::move(pipe)),
        preamble_(preamble.value_or(0)),
        tell_(use_->scheduler_) {
    if (!preamble) turns_.give_up();
  }
  ~Connection() override { use_->connections_.erase(place_); }

  Transfer read(MutableBytes into) override {
    if (!pipe_) return {is_cut() ? Transfer::kFailed : Transfer::kEnded};
    const Transfer got = pipe_->read(into);
    if (got.status == Transfer::kDone) {
      carried_ = now();
      // What waited in a buffer says nothing of the program.
      if (drained_) use_->record_->occupied = sent_ = carried_;
      behind_probe_.reset();
      overtook_.reset();
      use_->newest_served_ = std::max(use_->newest_served_, made_);
      if (!is(State::kUpgraded)) {
        turns_.take_response(ByteSpan(into).first(got.size));
        if (is(State::kUpgraded)) asked_ = carried_;
      }
    }
    backend_ended_ = got.status == Transfer::kEnded || got.status == Transfer::kFailed;
    drained_ = got.size < into.size();
    return got;
  }

  Transfer write(ByteSpan bytes) override {
    if (!pipe_) {
      reset();
      return {};
    }
    const Transfer sent = pipe_->write(bytes);
    written_ += static_cast<std::int64_t>(sent.size);
    if (sent.size > 0 && is(State::kIdle)) {
      awaited_ = behind_probe_ != use_->answers_ && std::max(asked_, sent_) > use_->cleared_;
      overtook_ = awaited_ ? std::nullopt : late_probe();
    }
    // A WebSocket has a worker from its start or never. Any byte of a request may take one.
    if (sent.size > 0 && !is(State::kUpgraded)) asked_ = now();
    if (sent.size > 0 && !is_ping(bytes)) carried_ = now();
    const std::size_t skipped = std::min(preamble_, sent.size);
    preamble_ -= skipped;
    turns_.take_request(bytes.first(sent.size).subspan(skipped));
    return sent;
  }

  void when_readable(Task task) override {
    on_readable_ = std::move(task);
    if (!pipe_) return wake_all();
    pipe_->when_readable([this] { std::exchange(on_readable_, nullptr)(); });
  }
  void when_writable(Task task) override {
    on_writable_ = std::move(task);
    if (!pipe_) return wake_all();
    pipe_->when_writable([this] { std::exchange(on_writable_, nullptr)(); });
  }
  void when_reset(Task task) override {
    on_reset_ = std::move(task);
    if (!pipe_) return wake_all();
    pipe_->when_reset([this] { std::exchange(on_reset_, nullptr)(); });
  }

  void shut_down_writing() override {
    ended_ = true;
    if (pipe_) pipe_->shut_down_writing();
  }
  void finish() override {
    if (pipe_) pipe_->finish();
  }
  void ask(std::uint64_t offset) override {
    if (pipe_) pipe_->ask(offset);
  }
  Delivery delivery() const override {
    return pipe_ ? pipe_->delivery() : delivery_of(last_reading_);
  }
  ReadState reading() override { return pipe_ ? pipe_->reading() : last_reading_; }
  Unread left_unread() override { return pipe_ ? pipe_->left_unread() : Unread(); }

  enum class Finding : std::uint8_t { kNothing, kIdleHolder, kQuietHolder, kOccupied };

  // It came after the probe, and has been read whole. Its worker has not let go of it.
  bool is_stuck_past_probe() const {
    return overtook_ == use_->answers_ && is(State::kAnswering) && seen_ && taken_ == written_;
  }

  // Whether it is a download that began between those times, and waits for its visitor.
  bool is_held_up_download(Time first, Time last) const {
    const auto is_between = [&](Time time) { return first < time && time <= last; };
    return pipe_ && !backend_ended_ && !on_readable_ && sent_ > first &&
           (is_between(made_) || is_between(asked_));
  }

  // With `has_workers`, the program is known to read new requests without one being freed.
  Finding survey(bool has_baseline, bool has_workers = false) {
    if (!pipe_) return Finding::kNothing;
    // Nothing is read from the backend while the visitor has no room for it.
    const bool held_up = !on_readable_ && !backend_ended_ && !is(State::kIdle);
    if (held_up && std::max(asked_, sent_) > use_->cleared_) return Finding::kOccupied;
    // Once all has been seen to be read, the kernel has no more to tell.
    const Unread unread = taken_ < written_ ? pipe_->left_unread() : Unread{.seen = seen_};
    const std::int64_t taken = written_ - static_cast<std::int64_t>(unread.bytes);
    const bool moved = taken > taken_ && has_baseline;
    taken_ = std::max(taken_, taken);
    seen_ = unread.seen;
    // A program that has hung with workers to spare still reads each whole request at once.
    const bool was_behind = std::exchange(behind_, unread.bytes > 0);
    if (has_workers && overtook_ == use_->answers_) return Finding::kNothing;
    if (moved && seen_ && (std::exchange(awaited_, false) || was_behind || !is(State::kAnswering)))
      return Finding::kOccupied;

    const Time began = is(State::kIdle) ? std::max(asked_, sent_) : asked_;
    if (began <= use_->cleared_ || is(State::kAnswering)) return Finding::kNothing;
    // On another machine, an upload that is taken at all may be being read.
    const bool may_await_visitor = unread.bytes == 0 ? !ended_ && !backend_ended_ : moved;
    if (!may_await_visitor) return Finding::kNothing;
    const bool quiet = is(State::kUpgraded) && now() - carried_ >= kQuietUpgrade;
    if (quiet) return Finding::kQuietHolder;
    if (is_between_requests()) return Finding::kIdleHolder;
    return is(State::kIdle) ? Finding::kNothing : Finding::kOccupied;
  }

  // A backend may answer first, and read the request's body afterwards.
  bool is_between_requests() const {
    return is(State::kIdle) && !ended_ && now() - carried_ >= kLeastIdle &&
           (taken_ == written_ || pipe_->left_unread().bytes == 0);
  }

  // Between requests it ends as a server would end it, since the last answer may be on its way yet.
  void close() {
    last_reading_ = is(State::kIdle) ? std::min(reading(), ReadState::kUnseen) : ReadState::kLost;
    pipe_.reset();
    wake_all();
  }

 private:
  void reset() {
    last_reading_ = ReadState::kLost;
    wake_all();
  }
  bool is_cut() const { return last_reading_ == ReadState::kLost; }
  // While a probe is late: how many have been answered.
  std::optional<std::uint64_t> late_probe() const {
    return now() < use_->surveyed_ + kStaleSurvey ? std::optional(use_->answers_) : std::nullopt;
  }
  Time now() const { return use_->scheduler_.now(); }
  bool is(State state) const { return pipe_ && turns_.state() == state; }

  // As a socket that its peer has closed: whatever waits for it is woken.
  void wake_all() {
    tell_.start(0s, [this] {
      for (Task* task : {&on_reset_, &on_readable_, &on_writable_}) {
        if (!*task || (task == &on_reset_ && !is_cut())) continue;
        wake_all();
        return std::exchange(*task, nullptr)();
      }
    });
  }

  std::shared_ptr<BackendUse> use_;
  std::list<Connection*>::iterator place_;
  // Null once it has been closed. The next then stands for it.
  std::unique_ptr<Pipe> pipe_;
  ReadState last_reading_ = ReadState::kLost;
  std::size_t preamble_;
  HttpTurns turns_;
  const Time made_ = now();
  // When the visitor last began something that may take a worker, and when the program last sent.
  Time asked_ = now();
  Time sent_ = Time::min();
  // When it last carried anything that is worth keeping.
  Time carried_ = now();
  std::int64_t written_ = 0;
  // The most of that which a survey has found taken, and whether by the program itself.
  std::int64_t taken_ = 0;
  bool seen_ = false;
  bool behind_ = false;
  // One that is made while a probe is late gets a worker only after that probe.
  std::optional<std::uint64_t> behind_probe_ = late_probe();
  // The same for its present request, if no worker was waiting for that, and none has answered it.
  std::optional<std::uint64_t> overtook_;
  // The last worker may have been waiting for the present request.
  bool awaited_ = false;
  // The last read left nothing in the kernel.
  bool drained_ = true;
  bool ended_ = false;
  bool backend_ended_ = false;
  Task on_readable_;
  Task on_writable_;
  Task on_reset_;
  Timer tell_;
};

void BackendUse::note_connection(Pipe& pipe) {
  ++record_->connected, ++record_->open;
  pipe.keep({nullptr, [record = record_](void* /*none*/) { --record->open; }});
}

std::unique_ptr<Pipe> BackendUse::follow(std::shared_ptr<BackendUse> use,
                                         std::unique_ptr<Pipe> pipe,
                                         std::optional<std::size_t> preamble) {
  return std::make_unique<Connection>(std::move(use), std::move(pipe), preamble);
}

void BackendUse::note_answer(Time sent) {
  ++answers_;
  cleared_ = std::max(cleared_, sent - kDispatch);
  // Until another is late, a new connection may get a worker at once.
  surveyed_ = Time::min();
}

void BackendUse::survey() {
  const Time now = scheduler_.now();
  if (now < surveyed_ + kSurveyGap) return;
  const bool has_baseline = now < std::exchange(surveyed_, now) + kStaleSurvey;
  const bool has_workers = std::ranges::any_of(connections_, &Connection::is_stuck_past_probe);
  for (Connection* connection : connections_) {
    const Connection::Finding found = connection->survey(has_baseline, has_workers);
    if (found == Connection::Finding::kOccupied) record_->occupied = now;
    if (found == Connection::Finding::kQuietHolder) record_->kept_quiet = now;
  }
}

void BackendUse::survey_neighbour(const BackendUse& other, Time probed) {
  const Time last = probed + kDispatch;
  // It has had a worker for a later caller, so those are not what the probe waits for.
  if (&other == this || other.newest_served_ > last) return;
  const auto may_hold = [&](const Connection* it) {
    return it->is_held_up_download(cleared_, last);
  };
  if (std::ranges::any_of(other.connections_, may_hold)) record_->occupied = scheduler_.now();
}

void BackendUse::free_workers(bool quiet_too) {
  using enum Connection::Finding;
  for (Connection* connection : connections_) {
    const Connection::Finding found = connection->survey(false);
    if (found == kIdleHolder || (quiet_too && found == kQuietHolder)) connection->close();
  }
}

void BackendUse::close_idle() {
  for (Connection* connection : connections_) {
    if (connection->is_between_requests()) connection->close();
  }
}

}  // namespace lh
