#include "sandbox/program_streams.h"

#include <linux/netlink.h>
#include <sys/socket.h>

#include "base/error.h"
#include "linux/system_socket.h"
#include "sandbox/furnishing.h"
#include "sandbox/redirection.h"
#include "session/fate.h"
#include "session/stream_states.h"

namespace lh {
namespace {

// An alert waits for the receipt of what precedes it, but only so long if the program has ended.
constexpr Duration kLongestAlertHold = 30s;
constexpr std::size_t kMostCrossed = 256;
constexpr std::size_t kMostCompared = 16 << 10;
constexpr Duration kNoticePatience = 5s;
constexpr std::uint8_t kHandshake = 22;
constexpr std::uint8_t kData = 23;

constexpr std::string_view kUnreadAlert =
    "a service read everything but a last, tiny TLS record. That is almost always the notice with "
    "which TLS closes, and harmless, but it could be two bytes of data";
constexpr std::string_view kRepeatedRequest =
    "a request was lost as its service closed the connection, and the program seems to have sent "
    "it again. That is harmless if it was a retry";
constexpr std::string_view kUnconfirmedEnd =
    "a service read every byte, but the connection broke and it may have missed the end";
constexpr std::string_view kMissedNotice =
    "the program closed a connection with an answer unread, and the kernel did not say whether it "
    "had sent everything";
constexpr std::string_view kAbortAfterWrite =
    "the program closed a connection with SO_LINGER 0, and its kernel may have dropped bytes that "
    "it had not yet sent";

constexpr std::string_view kToldLoss =
    "a connection was reset with bytes unconfirmed, while the program had it open. That is "
    "harmless if the program noticed, and sent them again";
constexpr std::string_view kEarlierLoss =
    "not all that the program sent before it was told to stop is known to have been read";

bool begins_record(ByteSpan bytes, std::uint8_t type) {
  return bytes.size() > 2 && bytes[0] == type && bytes[1] == 3;
}

// The size of the TLS alert record with which those bytes end, or zero. TLS 1.3 labels it as data,
// but with the size of just two bytes.
std::size_t final_alert(ByteSpan bytes) {
  constexpr std::size_t kHeader = 5;
  constexpr std::size_t kLongest = 80;
  constexpr std::size_t kDisguised = 19;
  constexpr std::uint8_t kAlert = 21;
  for (std::size_t size = kHeader + 2; size <= std::min(bytes.size(), kHeader + kLongest); ++size) {
    const ByteSpan record = bytes.last(size);
    if (record[1] != 3 || record[2] > 3 || record[3] != 0 || record[4] != size - kHeader) continue;
    if (record[0] == kAlert || (record[0] == kData && record[4] == kDisguised)) return size;
  }
  return 0;
}

}  // namespace

// What a program has written since the service last spoke with all before that confirmed. If it
// meets the service's close, the program may send it again on another connection.
struct ProgramStreams::Request {
  enum class State { kOpen, kLost, kRepeated };

  void add(ByteSpan more) {
    append(start, more.first(std::min(more.size(), kMostCompared - start.size())));
    size += more.size();
    // A repeat stands only for what had been written by then.
    state = State::kOpen;
  }
  bool is_tls(std::uint8_t type) const { return begins_record(start, type); }
  bool repeats(const Request& lost) const {
    if (meant != lost.meant || !lost.closed || began < *lost.closed) return false;
    // TLS hides what is sent, so any new connection counts, and on an old one the same size.
    if (lost.is_tls(kData))
      return is_first ? is_tls(kHandshake) : is_tls(kData) && size == lost.size;
    return size >= lost.size && text_of(start).starts_with(text_of(lost.start));
  }

  Endpoint meant;
  Time began;
  bool is_first = false;
  // When the program was given the service's end.
  std::optional<Time> closed;
  Bytes start;
  std::uint64_t size = 0;
  State state = State::kOpen;
  // It makes up for one at most.
  bool is_repeat = false;
};

class ProgramStreams::ProgramPipe final : public Pipe {
 public:
  ProgramPipe(ProgramStreams& streams, std::unique_ptr<Socket> socket, const Endpoint& meant)
      : streams_(streams),
        caller_(original_caller(streams.tracker_.get(), *socket)),
        meant_(meant),
        socket_(pipe_of(std::move(socket))),
        alert_hold_(streams.loop_),
        notice_wait_(streams.loop_),
        stall_(streams.loop_),
        place_(streams.pipes_.emplace(key(), this)) {}
  ~ProgramPipe() override {
    streams_.pipes_.erase(place_);
    const Verdict last = last_verdict();
    if (request_ && last.losses == 0) std::erase(streams_.crossed_, request_);
    if (last.losses == 0 && last.doubts.empty()) return;
    // The program may be told. But after the service's end, it sees that end and never the reset.
    if (!sending_.has_ended() && streams_.stage_ == Stage::kRunning && is_open()) {
      streams_.past_.add(last.losses > 0 ? doubt(kToldLoss) : last);
      return;
    }
    streams_.past_.add(last);
    if (request_) request_->state = Request::State::kLost;
  }

  Transfer read(MutableBytes into) override {
    if (receiving_.is<receiving::Open>()) {
      if (const std::size_t size = read_past_alert(into)) return {Transfer::kDone, size};
    }
    if (!alert_.empty()) {
      asked_ = needed_;
      if (holds_alert()) return {Transfer::kWouldBlock};
      before_alert_ = confirmed_;
      std::ranges::copy(alert_, into.begin());
      return {Transfer::kDone, std::exchange(alert_, {}).size()};
    }
    if (receiving_.is<receiving::Open>()) return {Transfer::kWouldBlock};
    if (!was_reset()) return {Transfer::kEnded};
    // An end asks for a receipt by itself. A reset does not.
    asked_ = doubtful_;
    return {awaits_notice() ? Transfer::kWouldBlock : Transfer::kFailed};
  }
  Transfer write(ByteSpan bytes) override {
    answered_ = taken_;
    if (tls_ == Tls::kOffered && begins_record(bytes, kHandshake)) tls_ = Tls::kAgreed;
    return is_deaf() ? Transfer{Transfer::kFailed} : socket_->write(bytes);
  }
  void when_readable(Task task) override {
    reader_ = std::move(task);
    const bool open = receiving_.is<receiving::Open>();
    if (open) socket_->when_readable([this] { wake(); });
    if (alert_.empty() ? !open && !awaits_notice() : !holds_alert()) wake_soon();
  }
  void when_writable(Task task) override {
    writer_ = std::move(task);
    socket_->when_writable([this] { wake_writer(); });
    limit_stall();
  }
  void shut_down_writing() override {
    sending_.end();
    closed_ = streams_.loop_.now();
    socket_->shut_down_writing();
    review_request();
  }
  void when_reset(Task task) override { socket_->when_reset(std::move(task)); }
  void finish() override { socket_->finish(); }
  Delivery delivery() const override { return is_deaf() ? Delivery::kLost : socket_->delivery(); }

  std::uint64_t question() const override { return asked_; }
  // Not for an alert, which the service need not read.
  bool wants_receipt() const override {
    return confirmed_.is_pending(needed_) || (needed_ == taken_ && taken_ > 0);
  }
  void take_receipt(const Confirmed& confirmed) override {
    confirmed_ = confirmed;
    review_request();
    if (!alert_.empty()) wake_soon();
  }
  bool misses_nothing() override {
    return last_verdict().losses == 0 &&
           (!is_open() || (sending_.has_ended() && delivery() == Delivery::kDone));
  }

  // If it ended now.
  Verdict verdict() const {
    const bool may_have_dropped = was_reset() && abort_may_have_dropped_;
    // With no bytes either way, only SO_LINGER 0 can have reset it.
    if (taken_ == 0 && !answered_) return may_have_dropped ? doubt(kAbortAfterWrite) : Verdict{};
    const Fate data = std::min(fate_of(confirmed_, needed_), fate_of(before_alert_, needed_));
    // A socket that is closed with bytes unread, or gets more, drops what it has not yet sent.
    if (data == Fate::kLost || (was_reset() && written_ > taken_)) {
      const bool repeated = request_ && request_->state == Request::State::kRepeated;
      return repeated ? doubt(kRepeatedRequest) : Verdict{.losses = 1};
    }
    if (data == Fate::kInDoubt) return doubt(kUnseenReading);
    if (was_reset() && !written_) return doubt(kMissedNotice);
    if (may_have_dropped) return doubt(kAbortAfterWrite);
    if (confirmed_.up_to(doubtful_) != ReadState::kRead) return doubt(kUnreadAlert);
    // A service that never gets the end may throw away all that it has read.
    const bool end_is_missing = receiving_.is<receiving::Ending>() && wants_receipt() &&
                                !sending_.has_ended() && confirmed_.is_pending(taken_ + 1);
    return end_is_missing ? doubt(kUnconfirmedEnd) : Verdict{};
  }

  bool is_owed_notice() const { return !written_ && !is_open(); }
  void take_notice(const ClosedSocket& closed) {
    abort_may_have_dropped_ = closed.is_wiped() && !closed.had_sent_all;
    written_ = closed.is_wiped() ? 0 : closed.written;
    if (was_reset()) wake_soon();
  }
  // A receipt waits behind whatever a leftover process does not read.
  void limit_stall() {
    if (streams_.stage_ == Stage::kRunning || !writer_) return;
    stall_.start(kLongestQuiet, [this] {
      sending_.take_reset();
      wake_soon();
      wake_writer();
    });
  }
  void wake_soon() {
    streams_.loop_.defer(lifetime_.guard([this] { wake(); }));
  }

 private:
  static Verdict doubt(std::string_view why) { return {.doubts = {why}}; }

  Key key() const {
    return {caller_.port, load<std::uint32_t>(ByteSpan(meant_.ip).last(4)), meant_.port};
  }

  bool is_open() const { return is_held(streams_.diagnostics_.get(), caller_, meant_); }
  bool is_deaf() const { return sending_.is<sending::Broken>(); }
  bool was_reset() const { return receiving_.is<receiving::Draining>(); }
  bool awaits_notice() const { return !written_ && notice_wait_.running(); }
  bool holds_alert() const { return alert_hold_.running() && confirmed_.is_pending(needed_); }

  // A host sees only whether its backend has read everything, and a backend may hang up with an
  // alert unread. So an alert at the end is kept back until what precedes it has its receipt.
  std::size_t read_past_alert(MutableBytes into) {
    const Transfer got = socket_->read(into.subspan(alert_.size()));
    if (got.status != Transfer::kDone) {
      note_ending(got.status);
      return 0;
    }
    std::ranges::copy(alert_, into.begin());
    const ByteSpan bytes = into.first(alert_.size() + got.size);
    // Plain bytes may come just before it, as they do in MySQL's protocol.
    if (tls_ == Tls::kNone && text_of(bytes).find("\x16\x03") != std::string_view::npos)
      tls_ = Tls::kOffered;
    alert_ = copy_of(bytes.last(tls_ == Tls::kAgreed ? final_alert(bytes) : 0));
    if (bytes.size() > alert_.size()) note_request(bytes.first(bytes.size() - alert_.size()));
    taken_ += got.size;
    // If more follows an alert, it was data.
    needed_ = taken_ - alert_.size();
    review_request();
    doubtful_ = !alert_.empty() && alert_[0] == kData ? taken_ : needed_;
    if (!alert_.empty()) alert_hold_.start(kLastBytesPatience, [this] { wake(); });
    return bytes.size() - alert_.size();
  }

  void note_ending(Transfer::Status status) {
    if (status == Transfer::kWouldBlock) {
      if (streams_.stage_ != Stage::kCutOff && !is_deaf()) return;
      written_ = 0;
    }
    status == Transfer::kEnded ? receiving_.take_end() : receiving_.take_reset();
    if (was_reset()) notice_wait_.start(kNoticePatience, [this] { wake(); });
    if (!alert_.empty()) alert_hold_.start(kLongestAlertHold, [this] { wake(); });
  }

  void note_request(ByteSpan bytes) {
    if (!request_ || (answered_ == taken_ && confirmed_.up_to(taken_) <= ReadState::kUnseen)) {
      request_ = std::make_shared<Request>(Request{meant_, streams_.loop_.now(), taken_ == 0});
    }
    request_->add(bytes);
  }
  void review_request() {
    if (!request_) return;
    auto& crossed = streams_.crossed_;
    const ReadState reading = confirmed_.up_to(needed_);
    if (reading <= ReadState::kUnseen && !request_->is_repeat) {
      request_->is_repeat = streams_.note_repeat(*request_);
    }
    if (reading == ReadState::kRead || (reading == ReadState::kUnseen && answered_ == taken_)) {
      if (std::exchange(request_->closed, {})) std::erase(crossed, request_);
    } else if (closed_ && !request_->is_first && !std::exchange(request_->closed, closed_)) {
      crossed.push_back(request_);
      if (crossed.size() > kMostCrossed) crossed.pop_front();
    }
  }

  // Counts what is still in the socket too.
  Verdict last_verdict() {
    ByteArray<256> rest{};
    if (receiving_.is<receiving::Open>()) read_past_alert(rest);
    return verdict();
  }

  void wake_writer() {
    stall_.stop();
    if (const Task writer = std::exchange(writer_, nullptr)) writer();
  }
  void wake() {
    if (const Task reader = std::exchange(reader_, nullptr)) reader();
  }

  ProgramStreams& streams_;
  const Endpoint caller_;
  const Endpoint meant_;
  std::unique_ptr<Pipe> socket_;
  // Of the socket. The splice hears of an ending later, behind the alert.
  Receiving receiving_;
  Sending sending_;
  // How much had been taken when the service last sent something, and when it ended.
  std::optional<std::uint64_t> answered_;
  std::optional<Time> closed_;
  // Offsets in what the program wrote: how far it has been read, is surely data, may be data, and
  // has been asked about.
  std::uint64_t taken_ = 0;
  std::uint64_t needed_ = 0;
  std::uint64_t doubtful_ = 0;
  std::uint64_t asked_ = 0;
  Confirmed confirmed_;
  // A backend that has closed answers an alert with a reset, which says nothing of earlier bytes.
  Confirmed before_alert_;
  std::optional<std::uint64_t> written_;
  // It closed with SO_LINGER 0, which wipes that count.
  bool abort_may_have_dropped_ = false;
  // The program begins a TLS handshake, and the service joins in.
  enum class Tls : std::uint8_t { kNone, kOffered, kAgreed } tls_ = Tls::kNone;
  Bytes alert_;
  std::shared_ptr<Request> request_;
  Task reader_;
  Task writer_;
  Timer alert_hold_;
  Timer notice_wait_;
  Timer stall_;
  const decltype(pipes_)::iterator place_;
  Lifetime lifetime_;
};

ProgramStreams::ProgramStreams(SystemLoop& loop, const Enclosure& enclosure)
    : loop_(loop),
      diagnostics_(enclosure.open_diagnostics()),
      tracker_(enclosure.open_socket(AF_NETLINK, SOCK_DGRAM, NETLINK_NETFILTER)) {
  for (std::uint32_t part = 0, parts = 1; part < parts; ++part) {
    auto notices = CloseNotices::open(loop, enclosure.open_diagnostics());
    if (!notices) {
      throw Error("cannot watch the program's sockets: " + std::generic_category().message(errno));
    }
    parts = notices->parts_needed();
    notices->narrow_to_part(part, parts);
    notices->on_closed = [this](const ClosedSocket& closed) { take_notice(closed); };
    notices_.push_back(std::move(notices));
  }
}

std::unique_ptr<Pipe> ProgramStreams::watch(std::unique_ptr<Socket> socket, const Endpoint& meant) {
  socket->keep_alive(kRedirectionRefresh);
  return std::make_unique<ProgramPipe>(*this, std::move(socket), meant);
}

void ProgramStreams::Verdict::add(const Verdict& other) {
  losses += other.losses;
  doubts.insert(other.doubts.begin(), other.doubts.end());
}

ProgramStreams::Verdict ProgramStreams::verdict() const {
  Verdict all = past_;
  for (const auto& [key, pipe] : pipes_) all.add(pipe->verdict());
  return all;
}

void ProgramStreams::soften_past() {
  if (std::exchange(past_.losses, 0) > 0) past_.doubts.insert(kEarlierLoss);
  crossed_.clear();
}

// It may also be a second request that only looks the same, so the loss becomes a doubt.
bool ProgramStreams::note_repeat(const Request& repeat) {
  const auto found = std::ranges::find_if(
      crossed_, [&](const auto& lost) { return lost.get() != &repeat && repeat.repeats(*lost); });
  if (found == crossed_.end()) return false;
  if (std::exchange((*found)->state, Request::State::kRepeated) == Request::State::kLost) {
    --past_.losses;
    past_.doubts.insert(kRepeatedRequest);
  }
  crossed_.erase(found);
  return true;
}

void ProgramStreams::program_ended() {
  stage_ = Stage::kProgramEnded;
  for (const auto& [key, pipe] : pipes_) pipe->limit_stall();
}

void ProgramStreams::cut_off() {
  stage_ = Stage::kCutOff;
  for (const auto& [key, pipe] : pipes_) pipe->wake_soon();
}

void ProgramStreams::take_notice(const ClosedSocket& closed) {
  const bool given_up = closed.is_wiped();
  Key key{closed.own_port, closed.peer_address, closed.peer_port};
  const auto first = pipes_.lower_bound(key);
  if (given_up) std::get<2>(key) = UINT16_MAX;
  if (!closed.written) return;
  // An older one with that key has had its own notice. A wiped notice does not say which of the
  // service's ports it is about.
  for (auto place = pipes_.upper_bound(key); place != first;) {
    ProgramPipe& pipe = *(--place)->second;
    if (!given_up || pipe.is_owed_notice()) return pipe.take_notice(closed);
  }
}

}  // namespace lh
