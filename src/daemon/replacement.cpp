#include "daemon/replacement.h"

#include <fmt/core.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "base/error.h"
#include "base/log.h"
#include "control/answer.h"
#include "control/ask.h"

namespace lh {
namespace {

constexpr Duration kRetryGap = 50ms;
// For the running host to finish its writes.
constexpr Duration kLongestAnswer = 30s;
// For a process that has the lock to open its control socket, or for another replacement to end.
constexpr Duration kLongestTurn = 120s;
// To read a service's keys, or to make them.
constexpr Duration kStartForEach = 50ms;
constexpr Duration kLookGap = 20ms;
// For one more service to catch up.
constexpr Duration kLongestStandstill = 30s;
// For the requests that a leaving host's visitors had on their way.
constexpr Duration kLastStreams = Sessions::kLeastIdle + 1s;
constexpr Duration kExitGap = 250ms;

// Why this host cannot yet stand in for the lender, for one service.
std::optional<std::string> shortfall(const Json& before, const Json& now) {
  if (before["settled"] != true) return std::nullopt;
  if (!before.contains("unwell")) {
    if (now.contains("unwell")) return now["unwell"].get<std::string>();
    if (now.contains("checking")) return "its backends have not answered yet";
  }
  if (now["settled"] == true) return std::nullopt;
  return now.value("trouble", "it is not reachable");
}

}  // namespace

Loan borrow_folder(const Path& state, std::size_t services) {
  SystemLoop loop;
  const Time deadline = loop.now() + kLongestTurn;
  for (bool told = false;; std::this_thread::sleep_for(kRetryGap)) {
    if (auto lock = FolderLock::try_to_take(state)) return {std::move(*lock)};
    auto watchdog = std::make_unique<Watchdog>(kLongestStart);
    Question question(loop, state, {{"command", "replace"}, {"pid", getpid()}}, kLongestAnswer);
    Json answer = question.await(loop);
    std::vector<FileDescriptor> enclosed = question.take_enclosed();
    const std::string error = answer.value("error", "");
    if (error.empty() && enclosed.size() == 2 && enclosed[0]) {
      const auto count = static_cast<int>(services + answer.at("added").size());
      watchdog->feed(kLongestStart + kStartForEach * count);
      return {FolderLock(std::move(enclosed[0])), question.take_connection(),
              std::move(enclosed[1]), std::move(answer), std::move(watchdog)};
    }
    const std::string why = answer.value("message", "it lent no lock");
    const bool passing = error == "not_running" || error == kBeingReplaced || question.was_cut();
    if (!passing || loop.now() >= deadline) {
      throw Error(fmt::format("cannot replace the process that uses {}: {}", state.string(), why));
    }
    if (error == kBeingReplaced && !std::exchange(told, true)) log::info("waiting, since {}", why);
  }
}

Json standing_of(Host& host) {
  Json services = std::move(host.health()["services"]);
  for (Json& service : services) {
    Service& running = host.require(service["name"]);
    service["settled"] = running.settled();
    service["passed"] = running.sessions().passed_checks();
  }
  return services;
}

Replacement::Replacement(SystemLoop& loop, Host& host, Loan& loan)
    : loop_(loop),
      host_(host),
      lender_(loop.adopt(loan.lender.release())),
      watchdog_(std::move(loan.watchdog)),
      lenders_pid_(loan.terms.value("pid", 0)),
      lenders_drain_(loan.terms.value("drain_ms", std::int64_t{0}) * 1ms) {
  for (const Json& service : loan.terms.at("services")) {
    before_.emplace(service.at("address"), service);
    if (Service* own = host.find(service.at("name")))
      own->sessions().take_word(service.value("passed", std::vector<std::string>()), predecessor_);
  }
  lender_->when_readable([this] { read(); });
  next_look_.start(0s, [this] { look(); });
  keep_alive();
}

void Replacement::keep_alive() {
  watchdog_->feed(kLongestFreeze);
  next_feed_.start(1s, [this] { keep_alive(); });
}

void Replacement::look() {
  const Time began = loop_.now();
  std::size_t behind = 0;
  std::string why;
  for (const Json& service : standing_of(host_)) {
    const auto before = before_.find(service["address"].get<std::string>());
    const auto lack = before != before_.end() ? shortfall(before->second, service) : std::nullopt;
    if (lack && ++behind == 1)
      why = fmt::format("service '{}': {}", service.value("name", ""), *lack);
  }
  if (behind == 0) {
    if (!commit()) return;
    // A lender that has died is noticed by `read`.
    lender_->write(bytes_of(json_line({{"command", "leave"}}) + "\n"));
    return;
  }
  if (behind < fewest_behind_) {
    fewest_behind_ = behind;
    deadline_ = began + kLongestStandstill;
  }
  if (began >= deadline_) return on_failed(why);
  // With thousands of services a look takes a while, and must leave the loop most of its time.
  next_look_.start(kLookGap + 10 * (loop_.now() - began), [this] { look(); });
}

bool Replacement::commit() {
  if (!watchdog_) return true;
  try {
    on_succeeded();
  } catch (const Error& error) {
    on_failed(error.what());
    return false;
  }
  next_feed_.stop();
  watchdog_.reset();
  allow_for_drain();
  return true;
}

// All that can come is the answer to `leave`, or the end.
void Replacement::read() {
  ByteArray<256> block{};
  if (lender_->read(block).status == Transfer::kWouldBlock) {
    return lender_->when_readable([this] { read(); });
  }
  next_look_.stop();
  if (!commit()) return;
  allow_for_drain();
  on_lender_left();
}

void Replacement::allow_for_drain() {
  if (!predecessor_) return;
  predecessor_->opens_streams_until = loop_.now() + kLastStreams;
  await_exit(loop_.now() + lenders_drain_);
}

void Replacement::await_exit(Time latest) {
  if (loop_.now() >= latest || (kill(lenders_pid_, 0) != 0 && errno == ESRCH))
    return predecessor_.reset();
  exit_watch_.start(kExitGap, [this, latest] { await_exit(latest); });
}

}  // namespace lh
