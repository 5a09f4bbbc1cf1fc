#include "session/session.h"

#include <algorithm>
#include <limits>

namespace lh::session {
namespace {

constexpr std::size_t kMostRead = 64 << 10;
constexpr Duration kQuickRead = 10ms;
constexpr int kReadsInATurn = 16;

// An application that has just been answered writes within this, and its bytes share the cell.
constexpr Duration kOpenDelay = 1ms;

constexpr Duration kSlowReportGap = 1s;
// A first visit takes less than this.
constexpr Duration kBacklog = 1500ms;

}  // namespace

Session::Session(Side side, Scheduler& scheduler, SessionBudget& budget, Duration round_trip)
    : side_(side),
      scheduler_(scheduler),
      budget_(&budget),
      line_(scheduler, budget_, *this, round_trip),
      watchdog_(side, scheduler.now()),
      timer_(scheduler) {}

Session::Session(Side side, Scheduler& scheduler, SessionBudget& budget,
                 std::unique_ptr<Carrier> carrier, CipherPair ciphers, Duration round_trip)
    : Session(side, scheduler, budget, round_trip) {
  start(std::move(carrier), std::move(ciphers));
  watch();
}

Session::Session(Scheduler& scheduler, SessionBudget& budget, Duration round_trip)
    : Session(Side::kHost, scheduler, budget, round_trip) {
  watch();
}

void Session::start(std::unique_ptr<Carrier> carrier, CipherPair ciphers) {
  if (!ended_) line_.start(std::move(carrier), std::move(ciphers));
}

void Session::greeted(std::unique_ptr<Carrier> carrier, Established established,
                      std::shared_ptr<const HostHandshake> handshake,
                      std::weak_ptr<const EarlyKeys> keys) {
  if (handshake->hello().claim) {
    carrier->sift = [this, handshake = std::move(handshake),
                     keys = std::move(keys)](ByteSpan payload) {
      const wire::Hello& hello = handshake->hello();
      if (!EarlyKeys::marks(payload, hello.claim->id)) return false;
      const auto held = keys.lock();
      if (const auto data = held ? held->open(payload, *handshake) : std::nullopt)
        take_early(hello.port, *data);
      return true;
    };
  }
  CipherPair& ciphers = established.transport.ciphers;
  if (established.follows) return resume(std::move(carrier), std::move(ciphers));
  start(std::move(carrier), std::move(ciphers));
}

Session::~Session() { line_.close(); }

void Session::later(Task task) {
  scheduler_.defer(lifetime_.guard([this, task = std::move(task)] {
    if (!end_reported_) task();
  }));
}

Stream* Session::find(wire::StreamId id) {
  const auto found = streams_.find(id);
  return found == streams_.end() || found->second.over() ? nullptr : &found->second;
}

Stream& Session::add_stream(Request request) {
  const wire::StreamId id{opened_++};
  busy_ = true;
  requests_.emplace(id, std::move(request));
  Stream::Owner& owner = *this;
  return streams_.try_emplace(id, id, owner, scheduler_, line_, budget_, side_).first->second;
}

bool Session::accepts_streams() const {
  return !line_.over() && !draining_ && !dismissed_ && streams_.size() < kMostClientStreams &&
         opened_ < std::numeric_limits<std::uint32_t>::max() && (line_.connected() || !idle()) &&
         !watchdog_.long_lost(scheduler_.now());
}

// A path that is silent is the watchdog's to judge.
bool Session::is_backlogged() const {
  return !line_.is_legacy() && line_.overdue() > kBacklog &&
         last_heard() > scheduler_.now() - kBacklog;
}

wire::StreamId Session::open(std::uint16_t port, ByteSpan already_read, OpenDone done) {
  const wire::StreamId id{opened_};
  const bool awaited = done != nullptr;
  Stream& stream = add_stream({awaited, std::move(done)});
  watchdog_.opened();
  line_.send(wire::frame::Open{id, port, awaited}, awaited ? 0ms : kOpenDelay);
  stream.send_early(already_read);
  // An early request's record holds nothing more, and such a stream is attached at once.
  if (awaited) stream.mind_budget();
  return id;
}

wire::StreamId Session::open_early(std::uint16_t port, ByteSpan sent) {
  const wire::StreamId id = open(port);
  // The host may have these bytes as record 0. In any other record they would arrive twice.
  streams_.at(id).send_now(sent);
  line_.count_as_sent();
  return id;
}

void Session::ask(std::uint16_t port) {
  busy_ = true;
  ++asks_;
  watchdog_.opened();
  line_.send(wire::frame::Ask{port, true});
}

void Session::send_skippable(const wire::UnknownKind& frame) {
  if (ended_) return;
  // A client's owner waits for `on_idle` while this is unacknowledged.
  if (side_ == Side::kClient) busy_ = true;
  line_.send(frame);
}

void Session::answer(wire::StreamId id, OpenOutcome outcome) {
  auto request = requests_.extract(id);
  if (!request || !request.mapped().done) return;
  answered_.insert(id);
  later([this, id, outcome, done = std::move(request.mapped().done)] {
    if (answered_.erase(id) == 1) done(outcome);
  });
}

void Session::attach(wire::StreamId id, std::unique_ptr<Pipe> pipe, ByteSpan to_pipe,
                     ByteSpan already_read) {
  Stream* stream = find(id);
  if (const auto request = requests_.find(id); side_ == Side::kHost && request != requests_.end()) {
    if (stream != nullptr && !stream->is_cut()) {
      line_.send(wire::frame::Opened{id}, request->second.awaited ? 0ms : kAckDelay);
    }
    requests_.erase(request);
  }
  if (stream == nullptr || stream->attached()) return;
  stream->send_early(already_read);
  stream->attach(std::move(pipe), to_pipe);
}

void Session::refuse(wire::StreamId id, bool busy) {
  Stream* stream = find(id);
  if (stream == nullptr || !requests_.contains(id)) return reset(id);
  line_.send(wire::frame::Refused{id, busy});
  requests_.erase(id);
  stream->cut(false);
}

bool Session::is_awaited(wire::StreamId id) const {
  const auto request = requests_.find(id);
  return request != requests_.end() && request->second.awaited;
}

void Session::reset(wire::StreamId id) {
  requests_.erase(id);
  answered_.erase(id);
  if (Stream* stream = find(id)) stream->reset();
}

bool Session::may_resume() {
  watchdog_.asked_to_resume(scheduler_.now());
  return !line_.over();
}

void Session::resume(std::unique_ptr<Carrier> carrier, CipherPair ciphers) {
  if (side_ == Side::kHost) return line_.offer(std::move(carrier), std::move(ciphers));
  if (line_.take_heard()) watchdog_.heard(scheduler_.now());
  watchdog_.moved(scheduler_.now());
  line_.move_to(std::move(carrier), std::move(ciphers));
}

void Session::dismiss() {
  if (!std::exchange(dismissed_, true)) line_.send(wire::frame::Drain{});
}

void Session::drain() {
  if (std::exchange(draining_, true)) return;
  if (side_ == Side::kHost && !idle()) dismiss();
  wake();
}

// An application that has been told of success is owed what it sent, or was sent.
bool Session::expects_reader(wire::StreamId id, const Stream& stream) const {
  return side_ == Side::kClient ? !requests_.contains(id)
                                : !is_awaited(id) && stream.has_received();
}

void Session::end() {
  line_.close();
  timer_.stop();
  for (auto& [id, stream] : streams_) {
    if (!stream.over() && !stream.outlives_line()) stream.cut(expects_reader(id, stream));
  }
  while (!requests_.empty()) answer(requests_.begin()->first, OpenOutcome::kLost);
  if (std::exchange(ended_, true)) return;
  later([this] { on_closed(); });
  wake();
}

void Session::wake() {
  if (std::exchange(awake_, true)) return;
  scheduler_.defer(lifetime_.guard([this] { turn(); }));
}

void Session::wants_to_deliver(wire::StreamId id) {
  to_deliver_.push_back(id);
  wake();
}

void Session::wants_to_collect(wire::StreamId id, Lane lane) {
  if (line_.is_legacy() && lane == Lane::kQuiet) {
    bulk_.push_front(id);
  } else {
    (lane == Lane::kQuiet ? quiet_ : bulk_).push_back(id);
  }
  wake();
}

void Session::turn() {
  if (side_ == Side::kHost) asks_ = 0;
  deliver();
  collect();
  read_ahead();
  if (!line_.over()) watch_speed();
  if (!line_.over()) watch();
  line_.transmit();
  // Only the client knows that no request is on its way.
  const bool leaving = draining_ || (dismissed_ && side_ == Side::kClient);
  if (line_.over() || (leaving && idle())) end();
  report();
  awake_ = false;
  // Whatever adds to a buffer also brings a turn, so this is the one place that need evict.
  budget_.evict_excess();
  if (!to_deliver_.empty() || next_lane()) wake();
}

void Session::deliver() {
  const Time now = scheduler_.now();
  for (const wire::StreamId id : std::exchange(to_deliver_, {})) {
    const auto found = streams_.find(id);
    if (found == streams_.end()) continue;
    found->second.deliver(now);
    if (!found->second.over()) continue;
    streams_.erase(found);
    quiet_.remove(id);
    bulk_.remove(id);
    note_conversation(id, false);
    if (side_ == Side::kClient) answer(id, OpenOutcome::kLost);
  }
}

std::optional<Lane> Session::next_lane() {
  if (quiet_.empty() && bulk_.empty()) return std::nullopt;
  const Lane lane = quiet_.empty() ? Lane::kBulk : Lane::kQuiet;
  return line_.wants_data(lane) ? std::optional(lane) : std::nullopt;
}

void Session::collect() {
  line_.transmit(true);
  // Filled before it is read. The compiler would otherwise zero it on every turn.
  ByteArray<kMostRead> scratch __attribute__((uninitialized));  // NOLINT(*-member-init)
  std::optional<Lane> lane;
  for (int i = 0; i < kReadsInATurn && (lane = next_lane()); ++i) {
    const Time now = scheduler_.now();
    const bool quick = now - std::exchange(last_read_, now) < kQuickRead;
    read_size_ =
        std::clamp(quick ? read_size_ + kLeastRead : read_size_ / 4, kLeastRead, kMostRead);

    std::list<wire::StreamId>& waiting = lane == Lane::kQuiet ? quiet_ : bulk_;
    const wire::StreamId id = waiting.front();
    waiting.pop_front();
    Stream* stream = find(id);
    if (stream == nullptr) continue;
    const std::size_t most =
        std::max(line_.room(Lane::kBulk), lane == Lane::kQuiet ? kQuietRead : 0);
    stream->collect(MutableBytes(scratch).first(std::min(most, read_size_)));
    note_conversation(id, stream->is_conversation());
    if (stream->over()) wants_to_deliver(id);
    watchdog_.saw_data();
    line_.transmit(true);
  }
}

void Session::read_ahead() {
  const std::size_t arrived = read_ahead_.end_round(scheduler_.now(), line_.crossed());
  if (arrived == 0) return;
  std::vector<Stream*> waiting;
  for (auto& [id, stream] : streams_) {
    if (stream.waits_for_path()) waiting.push_back(&stream);
  }
  const std::size_t bytes = ReadAheadPace::bytes_for(arrived, line_.has_two_circuits());
  for (Stream* stream : waiting)
    stream->read_ahead(budget_, ReadAheadPace::share(bytes, waiting.size()));
}

void Session::note_conversation(wire::StreamId id, bool is_one) {
  const bool changed = is_one ? conversations_.insert(id).second : conversations_.erase(id) == 1;
  if (changed) line_.set_gentle(!conversations_.empty());
}

// A host acknowledges whatever its backend does, so only the path can make a request overdue.
// Behind a transfer it would be the session's own queue.
std::optional<Duration> Session::request_overdue() const {
  const bool awaits = asks_ > 0 || std::ranges::any_of(streams_, [](const auto& entry) {
                        return !entry.second.has_received();
                      });
  if (side_ == Side::kHost || !awaits || streams_.size() > 1 || !line_.is_owed_little()) return {};
  return line_.round_trip().overdue();
}

void Session::watch() {
  using Action = Watchdog::Action;
  const Time now = scheduler_.now();
  if (line_.take_heard()) watchdog_.heard(now);
  // The far side may be idle, and so silent, while a slow reader takes a stream's last bytes.
  const bool has_streams =
      std::ranges::any_of(streams_, [](const auto& entry) { return entry.second.needs_line(); });
  for (;;) {
    const Action action =
        watchdog_.poll(now, {line_.connected(), has_streams, line_.owed_an_answer(),
                             line_.round_trip().longest(), request_overdue()});
    if (action == Action::kWait) break;
    if (action == Action::kGiveUp || line_.over()) return end();
    if (action == Action::kDismiss) dismiss();
    if (action == Action::kHangUp) line_.hang_up();
    if (action == Action::kPing) line_.send(wire::frame::Ping{});
    if (action == Action::kReportOverdue) later([this] { on_overdue(); });
    if (action == Action::kStopAsking) later([this] { on_recovered(); });
    if (action == Action::kAskForCircuit) {
      line_.suspect();
      later([this] { on_needs_circuit(); });
    }
  }
  // While it is busy, a deadline that has moved back costs one empty turn, not a new timer for
  // every cell.
  const Time deadline = watchdog_.deadline();
  if (idle()) timer_.stop();
  if (deadline < timer_.deadline()) timer_.start_at(deadline, [this] { wake(); });
}

void Session::watch_speed() {
  if (side_ == Side::kHost) return;
  // Later ones are timed by their credit.
  if (!streams_.empty() && line_.needs_timing() && !std::exchange(has_timed_transfer_, true))
    line_.send(wire::frame::Ping{}, kAckDelay);
  if (wasted_ == kMuchWasted && is_backlogged() && scheduler_.now() >= next_clog_report_) {
    next_clog_report_ = scheduler_.now() + kResumeGap;
    later([this] { on_clogged(); });
  }
  if (!line_.is_slow() || scheduler_.now() < next_slow_report_) return;
  next_slow_report_ = scheduler_.now() + kSlowReportGap;
  later([this] { on_slow(); });
}

void Session::report() {
  if (ended_) {
    if (!streams_.empty()) return;
    later([this] {
      end_reported_ = true;
      on_ended();
    });
  } else if (idle()) {
    if (side_ == Side::kClient) line_.keep_quicker();
    line_.rest();
    if (!std::exchange(busy_, false)) return;
    later([this] {
      if (idle() && !ended_) on_idle();
    });
  }
}

}  // namespace lh::session
