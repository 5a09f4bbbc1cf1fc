#include "sandbox/program_streams.h"

#include "base/error.h"
#include "runtime/system_socket.h"
#include "sandbox/furnishing.h"

namespace lh {
namespace {

// For more bytes, which show that a record was no alert, or for the close that follows one.
constexpr Duration kAlertPatience = 200ms;
constexpr Duration kNoticePatience = 5s;
constexpr std::uint8_t kData = 23;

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

class ProgramStreams::ProgramPipe final : public Pipe {
 public:
  ProgramPipe(ProgramStreams& streams, std::unique_ptr<Socket> socket, const Endpoint& meant)
      : streams_(streams),
        caller_(caller_of(*socket)),
        meant_(meant),
        socket_(pipe_of(std::move(socket))),
        patience_(streams.loop_),
        soon_(streams.loop_),
        stall_(streams.loop_),
        place_(streams.pipes_.emplace(key(), this)) {}
  ~ProgramPipe() override {
    streams_.pipes_.erase(place_);
    if (is_confirmed()) return;
    // After the service's end, a reader sees that end and never the reset.
    if (!shut_ && !streams_.program_ended_ && is_open()) return;
    ++streams_.lost_;
  }

  Transfer read(MutableBytes into) override {
    if (!ending_ && !asks_) {
      const Transfer got = read_past_alert(into);
      if (got.status == Transfer::kDone) return got;
      if (got.status != Transfer::kWouldBlock) {
        begin_ending(got.status);
        if (got.status == Transfer::kFailed) note_reset();
      } else if (streams_.cut_off_ || deaf_) {
        begin_ending(Transfer::kFailed);
        written_ = 0;
      } else if (alert_is_due()) {
        asks_ = asked_ < needed_;
      }
    }
    if (asks_) return {Transfer::kWouldBlock};
    if (alert_is_due() || (ending_ && !alert_.empty())) {
      std::ranges::copy(alert_, into.begin());
      return {Transfer::kDone, std::exchange(alert_, {}).size()};
    }
    if (!ending_ || awaits_receipt() || awaits_notice()) return {Transfer::kWouldBlock};
    if (ending_ == Transfer::kEnded) asked_ = taken_;
    return {*ending_};
  }
  Transfer write(ByteSpan bytes) override {
    addressed_ = true;
    doubtful_ = false;
    return deaf_ ? Transfer{Transfer::kFailed} : socket_->write(bytes);
  }
  void when_readable(Task task) override {
    reader_ = std::move(task);
    if (!ending_ && !asks_) socket_->when_readable([this] { wake(); });
  }
  void when_writable(Task task) override {
    writer_ = std::move(task);
    socket_->when_writable([this] { wake_writer(); });
    limit_stall();
  }
  void shut_down_writing() override {
    shut_ = true;
    doubtful_ = false;
    socket_->shut_down_writing();
  }
  void when_reset(Task task) override {
    on_reset_ = std::move(task);
    socket_->when_reset([this] { on_reset_(); });
  }
  void finish() override { socket_->finish(); }
  Delivery delivery() const override { return socket_->delivery(); }
  void when_settled(Task task) override { socket_->when_settled(std::move(task)); }

  bool wants_receipt() const override { return confirmed_ < owed(); }
  bool take_question() override {
    if (!std::exchange(asks_, false)) return false;
    asked_ = passed();
    wake_soon();
    return true;
  }
  void take_receipt() override {
    confirmed_ = asked_;
    wake_soon();
  }
  bool misses_nothing() override {
    return is_confirmed() && (!is_open() || (shut_ && delivery() == Delivery::kDone));
  }

  // A program that closes with SO_LINGER 0 gives up what it has not sent, and so owes nothing more.
  void take_notice(std::uint64_t written) {
    written_ = written;
    if (ending_) wake_soon();
  }
  // A receipt waits behind whatever a leftover process does not read.
  void limit_stall() {
    if (!streams_.program_ended_ || !writer_) return;
    stall_.start(kLongestQuiet, [this] {
      deaf_ = true;
      wake_writer();
    });
  }
  void wake_soon() {
    streams_.loop_.defer(lifetime_.guard([this] { wake(); }));
  }

 private:
  Key key() const {
    return {caller_.port, load<std::uint32_t>(ByteSpan(meant_.ip).last(4)), meant_.port};
  }

  bool is_open() const { return is_held(streams_.diagnostics_.get(), caller_, meant_); }
  std::uint64_t passed() const { return taken_ - alert_.size(); }
  std::uint64_t owed() const { return doubtful_ ? passed() : needed_; }
  bool alert_is_due() const { return !alert_.empty() && !patience_.running(); }

  // A service may hang up as soon as it has read what precedes an alert. With the alert unread that
  // would be a reset, which gives no receipt. So an alert at the end is kept back, to follow a
  // question.
  Transfer read_past_alert(MutableBytes into) {
    const Transfer got = socket_->read(into.subspan(alert_.size()));
    if (got.status != Transfer::kDone) return got;
    taken_ += got.size;
    std::ranges::copy(alert_, into.begin());
    const ByteSpan bytes = into.first(alert_.size() + got.size);
    alert_ = copy_of(bytes.last(final_alert(bytes)));
    // If more follows an alert, it was data.
    needed_ = passed();
    doubtful_ = !alert_.empty() && alert_[0] == kData && !shut_;
    if (!alert_.empty()) patience_.start(kAlertPatience, [this] { wake(); });
    if (alert_.size() == bytes.size()) return {Transfer::kWouldBlock};
    return {Transfer::kDone, bytes.size() - alert_.size()};
  }

  // A clean end asks for a receipt by itself, but too late for an alert. A reset asks for none.
  void begin_ending(Transfer::Status ending) {
    ending_ = ending;
    doubtful_ &= alert_.empty();
    asks_ = asked_ < owed() && (ending == Transfer::kFailed || !alert_.empty());
    patience_.stop();
  }
  // A reset would overtake the receipt, and an end's own may never come after an alert.
  bool awaits_receipt() const {
    return confirmed_ < asked_ && (ending_ == Transfer::kFailed || needed_ < taken_);
  }
  // The read has used it up.
  void note_reset() {
    patience_.start(kNoticePatience, [this] { wake(); });
    soon_.start(0s, [this] { on_reset_(); });
  }

  // A socket that is closed with bytes unread, or gets more, drops what it has not yet sent.
  bool awaits_notice() const {
    return ending_ == Transfer::kFailed && !written_ && patience_.running();
  }

  bool is_confirmed() {
    if (!ending_) {
      ByteArray<256> rest{};
      if (read_past_alert(rest).status == Transfer::kFailed) ending_ = Transfer::kFailed;
    }
    // With no bytes either way, only SO_LINGER 0 can have reset it.
    if (taken_ == 0 && !addressed_) return true;
    return !wants_receipt() && (ending_ != Transfer::kFailed || (written_ && *written_ <= taken_));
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
  // Places in what the program wrote: how far it has been read, needs a receipt, has been asked
  // about, and has a receipt.
  std::uint64_t taken_ = 0;
  std::uint64_t needed_ = 0;
  std::uint64_t asked_ = 0;
  std::uint64_t confirmed_ = 0;
  std::optional<std::uint64_t> written_;
  Bytes alert_;
  // The alert may be two bytes of data. It needs a receipt, unless the program closes at once or
  // the service goes on to speak or to end.
  bool doubtful_ = false;
  // How the socket's reading ended.
  std::optional<Transfer::Status> ending_;
  bool asks_ = false;
  // The service has sent something; has ended its direction.
  bool addressed_ = false;
  bool shut_ = false;
  bool deaf_ = false;
  Task reader_;
  Task writer_;
  Callback<> on_reset_;
  Timer patience_;
  Timer soon_;
  Timer stall_;
  const decltype(pipes_)::iterator place_;
  Lifetime lifetime_;
};

ProgramStreams::ProgramStreams(SystemLoop& loop, const Enclosure& enclosure)
    : loop_(loop),
      diagnostics_(enclosure.open_diagnostics()),
      notices_(CloseNotices::open(loop, enclosure.open_diagnostics())) {
  if (!notices_) {
    throw Error("cannot watch the program's sockets: " + std::generic_category().message(errno));
  }
  notices_->on_closed = [this](const ClosedSocket& closed) { take_notice(closed); };
}

std::unique_ptr<Pipe> ProgramStreams::watch(std::unique_ptr<Socket> socket, const Endpoint& meant) {
  socket->keep_alive(kRedirectionRefresh);
  return std::make_unique<ProgramPipe>(*this, std::move(socket), meant);
}

bool ProgramStreams::all_confirmed() const {
  return std::ranges::none_of(pipes_,
                              [](const auto& entry) { return entry.second->wants_receipt(); });
}

void ProgramStreams::program_ended() {
  program_ended_ = true;
  for (const auto& [key, pipe] : pipes_) pipe->limit_stall();
}

void ProgramStreams::cut_off() {
  cut_off_ = true;
  for (const auto& [key, pipe] : pipes_) pipe->wake_soon();
}

void ProgramStreams::take_notice(const ClosedSocket& closed) {
  const bool given_up = closed.peer_port == 0;
  Key key{closed.own_port, closed.peer_address, closed.peer_port};
  const auto first = pipes_.lower_bound(key);
  if (given_up) std::get<2>(key) = UINT16_MAX;
  const auto last = pipes_.upper_bound(key);
  // An older one with that key has had its own notice.
  if (first == last || !closed.written) return;
  std::prev(last)->second->take_notice(given_up ? 0 : *closed.written);
}

}  // namespace lh
