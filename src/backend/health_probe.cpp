#include "backend/health_probe.h"

#include <fmt/core.h>

namespace lh {
namespace {

constexpr Duration kTick = 250ms;
constexpr int kProbeGap = 1s / kTick;
// After a bad answer or none, and for a dial that a full backlog may have dropped.
constexpr int kRetryGap = 500ms / kTick;
// Visitors' connections are surveyed after the first, new ones wait and idle ones go after the
// second, and it has hung after the third.
constexpr int kLate = 1s / kTick;
constexpr int kOverdue = 3s / kTick;
constexpr int kHung = 5s / kTick;
constexpr int kLongestFailing = 2s / kTick;
// A backend that serves visitors and never the probe is not kept from new ones for longer.
constexpr int kLongestHold = 10s / kTick;
// Longer than proxies commonly wait before they answer 504.
constexpr int kLongestProbe = 75s / kTick;
constexpr int kPassesToRecover = 3;

// 429 says that it lives, and that somebody has used up a limit.
bool is_good(unsigned status) { return status < 400 || status == 429; }

}  // namespace

std::string health_request(std::string_view path, std::string_view host) {
  return fmt::format(
      "GET {} HTTP/1.1\r\nHost: {}\r\nUser-Agent: lanternhouse-health\r\nConnection: close\r\n\r\n",
      path, host);
}

HealthProbe::HealthProbe(Loop& loop, const Backend& backend, std::function<BackendUse&()> use,
                         std::string request)
    : loop_(loop), backend_(backend), use_(std::move(use)), request_(std::move(request)) {
  since_dial_ = kProbeGap;
  tick_.start(0s, [this] { tick(); });
}

bool HealthProbe::wants_room() const {
  if (failure_) return false;
  if (silent_ >= kOverdue) return true;
  if (failing_) return *failing_ < kLongestHold;
  return unanswered_ >= kOverdue && unanswered_ < kLongestHold;
}

void HealthProbe::tick() {
  tick_.start(kTick, [this] { tick(); });
  // Its name may not have been looked up yet.
  if (!judged_ && !backend_.was_up()) return;
  ++since_dial_;
  if (failing_) ++*failing_;
  if (unanswered_) judge_silence();
  const int gap = response_ ? kLongestProbe : (unanswered_ || failing_ ? kRetryGap : kProbeGap);
  if (since_dial_ >= gap) dial();
  report();
}

void HealthProbe::judge_silence() {
  ++*unanswered_;
  ++silent_;
  BackendUse& use = use_();
  if (unanswered_ >= kLate) {
    use.survey();
    for (const BackendUse* other : neighbours()) use.survey_neighbour(*other, unanswered_since_);
  }
  const BackendRecord& record = use.record();
  if (record.occupied.load() > explained_ ||
      (record.kept_quiet.load() > explained_ && (failure_ || !could_yield()))) {
    if (vouched_ && !judged_ && unanswered_ >= kOverdue) judge(std::nullopt);
    return restart_silence();
  }
  if (silent_ >= kHung) {
    judge("does not answer");
    unanswered_.reset();
    silent_ = 0;
    return dial();
  }
  if (silent_ >= kOverdue && !failure_) use.free_workers(could_yield());
}

void HealthProbe::restart_silence() {
  silent_ = 0;
  explained_ = loop_.now();
}

void HealthProbe::dial() {
  since_dial_ = 0;
  response_.reset();
  if (!unanswered_) {
    unanswered_ = 0;
    unanswered_since_ = loop_.now();
    restart_silence();
  }
  socket_ = Socket::connect(loop_, backend_.address(), [this](std::error_code error) {
    connected(error);
    report();
  });
}

void HealthProbe::connected(std::error_code error) {
  if (means_down(error)) return fail("cannot be connected to: " + error.message());
  // A full backlog is the backend's silence. Any other shortage is this machine's.
  if (error && means_no_room(error) && error.value() != EAGAIN) restart_silence();
  if (error) return;
  connected_at_ = loop_.now();
  sent_ = 0;
  response_.emplace(HttpMessage::Kind::kResponse);
  write();
}

void HealthProbe::write() {
  const Transfer sent = socket_->write(bytes_of(request_).subspan(sent_));
  sent_ += sent.size;
  if (sent_ < request_.size() && sent.status != Transfer::kFailed) {
    return socket_->when_writable([this] { write(); });
  }
  socket_->when_readable([this] { read(); });
}

// The body is read and dropped until the next probe, so that the server logs no broken connection.
void HealthProbe::read() {
  ByteArray<4096> block{};
  const Transfer got = socket_->read(block);
  if (got.status == Transfer::kEnded || got.status == Transfer::kFailed) {
    // A server that is full may hang up without a word, so that is only silence.
    response_.reset();
    return socket_.reset();
  }
  socket_->when_readable([this] { read(); });
  for (ByteSpan rest = ByteSpan(block).first(got.size); response_ && !rest.empty();) {
    rest = rest.subspan(response_->take(rest));
    if (response_->stage() == HttpMessage::Stage::kMalformed) {
      fail("does not answer in HTTP/1");
    } else if (response_->stage() != HttpMessage::Stage::kHead) {
      take_answer(response_->status());
    }
  }
  report();
}

void HealthProbe::take_answer(unsigned status) {
  if (status < 200) {
    response_.emplace(HttpMessage::Kind::kResponse);
    return;
  }
  use_().note_answer(connected_at_);
  is_good(status) ? pass() : fail(fmt::format("answers {}", status));
}

void HealthProbe::pass() {
  response_.reset();
  unanswered_.reset();
  failing_.reset();
  silent_ = 0;
  if (!failure_ || ++passes_ >= kPassesToRecover) judge(std::nullopt);
}

void HealthProbe::fail(std::string how) {
  response_.reset();
  unanswered_.reset();
  silent_ = 0;
  if (failure_ || !judged_ || failing_ >= kLongestFailing) return judge(std::move(how));
  // One bad answer disturbs nobody.
  if (failing_) return use_().close_idle();
  failing_ = 0;
}

void HealthProbe::judge(std::optional<std::string> failure) {
  judged_ = true;
  passes_ = 0;
  failing_.reset();
  failure_ = std::move(failure);
}

void HealthProbe::report() {
  const auto now = std::make_tuple(wants_room(), judged_, failure_);
  if (std::exchange(reported_, now) != now) on_change();
}

}  // namespace lh
