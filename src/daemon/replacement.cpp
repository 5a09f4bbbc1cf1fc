#include "daemon/replacement.h"

#include <fmt/core.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "base/error.h"
#include "base/log.h"
#include "base/polling.h"
#include "control/answer.h"
#include "control/ask.h"
#include "daemon/predecessors.h"

namespace lh {
namespace {

using Trial = Membership::Trial;

// For a process that has the lock to open its control socket, or for another replacement to end.
constexpr Duration kLongestTurn = 120s;
constexpr Duration kLookGap = 20ms;
constexpr Duration kFeedGap = 500ms;
// For one more service to catch up.
constexpr Duration kLongestStandstill = 30s;
// Once it is decided: for one more service to take over, while the lender still serves it.
constexpr Duration kLongestOverlap = 5s;

// Why this host cannot stand in for the lender, for one service, whatever the network does.
std::optional<std::string> defect(const Json& before, const Json& now) {
  // Nothing would be left running in its place.
  if (before.value("stopping", false)) return std::nullopt;
  if (now["can_sign"] != true && before["can_sign"] == true)
    return "there is no signing key for this period";
  Json doubtful = now["ailing"];
  doubtful.update(now["unjudged"]);
  for (const auto& [port, ailment] : doubtful.items()) {
    if (!before["ailing"].contains(port))
      return fmt::format("the backend of port {} {}", port, ailment.get<std::string>());
  }
  return std::nullopt;
}

std::optional<std::string> shortfall(const Json& before, const Json& now) {
  // A host may take visits though it is not sure of being published.
  const bool is_level = before["settled"] != true &&
                        (!before.value("takes_visits", false) || now["takes_visits"] == true);
  if (is_level || now["settled"] == true) return std::nullopt;
  return now.value("trouble", "it is not reachable");
}

}  // namespace

Loan borrow_folder(const Path& state, std::size_t services) {
  SystemLoop loop;
  const Time deadline = loop.now() + kLongestTurn;
  PollPauses pauses;
  for (bool told = false;; std::this_thread::sleep_for(pauses.next())) {
    if (auto lock = FolderLock::try_to_take(state)) return {std::move(*lock)};
    auto watchdog = std::make_unique<Watchdog>(kLongestStart);
    // The running host first finishes its writes.
    Question question(loop, state, {{"command", "replace"}, {"pid", getpid()}}, kDiskHungAfter);
    Json answer = question.await(loop);
    std::vector<FileDescriptor> enclosed = question.take_enclosed();
    const std::string error = answer.value("error", "");
    if (error.empty() && enclosed.size() == 2 && enclosed[0]) {
      // Such a process could not be told of a revocation.
      if (!answer.contains("host-id") || answer.contains("older"))
        throw Error("a host from before release 0.4.1 still runs there; stop it, and then start");
      const auto count = static_cast<int>(services + answer.at("added").size());
      watchdog->feed(kLongestStart + Host::kTimeForKeys * count);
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
    // A lack of clients does not count, since the new lists apply only once it has succeeded.
    if (!running.sessions().ailment()) service.erase("unwell");
    service["settled"] = running.settled();
    service["takes_visits"] = running.takes_visits();
    service["stopping"] = running.is_stopping();
    service["run"] = running.instance().start;
    service.update(access_to(host, service["name"]));
    service["passed"] = running.sessions().passed_checks();
    service["can_sign"] = running.identity().can_sign_at(running.network_time());
    service["ailing"] = service["unjudged"] = Json::object();
    for (const auto& [port, ailment] : running.sessions().ailing_ports())
      service[ailment ? "ailing" : "unjudged"][std::to_string(port)] =
          ailment.value_or("has not answered yet");
  }
  return services;
}

Replacement::Replacement(SystemLoop& loop, Host& host, Loan& loan)
    : loop_(loop),
      host_(host),
      lender_(loop.adopt(loan.lender.release())),
      watchdog_(std::move(loan.watchdog)) {
  for (const Json& service : loan.terms.at("services"))
    before_.emplace(service.at("address"), service);
  for (const Json& now : standing_of(host)) {
    const auto before = before_.find(now["address"].get<std::string>());
    const std::string name = now["name"];
    Service& own = host.require(name);
    own.hold_back(true);
    if (before == before_.end()) {
      held_back_.insert(name);
      continue;
    }
    const Json& was = before->second;
    try {
      check_generation(name, was.at("generation"), now["generation"]);
    } catch (const UsageError& error) {
      throw Error(error.what());
    }
    own.note_replaced(was.at("run"));
    own.sessions().take_word(was.at("passed").get<std::vector<std::string>>());
    // Its descriptor would shut the lender or its visitors out, or let strangers in.
    const bool changes_access = supersedes(now, was) || was.at("private") != now["private"] ||
                                was.contains("any_key") != now.contains("any_key");
    changes_access_ |= changes_access;
    // A lender that is unwell would give way even to one on trial.
    (changes_access || was.contains("unwell") ? held_back_ : unchecked_).insert(name);
    own.set_trial(was.at("reachable") == true ? Trial::kPublishing : Trial::kStandingBy);
  }
  lender_.on_answer = [this](const Json& answer) {
    if (answer.contains("leaving")) note_lender_left();
  };
  lender_.on_ended = [this] { note_lender_left(); };
  next_look_.start(0s, [this] { look(); });
  tick();
}

void Replacement::tick() {
  if (!watchdog_) return;
  watchdog_->feed(kLongestFreeze);
  next_tick_.start(kFeedGap, [this] { tick(); });
}

void Replacement::look() {
  const Time began = loop_.now();
  std::size_t behind = 0;
  bool has_defect = false;
  std::string why;
  for (const Json& service : standing_of(host_)) {
    const auto before = before_.find(service["address"].get<std::string>());
    if (before == before_.end()) continue;
    const auto own = defect(before->second, service);
    const auto lack = own ? own : shortfall(before->second, service);
    if (lack && (++behind == 1 || (own && !has_defect)))
      why = fmt::format("service '{}': {}", service.value("name", ""), *lack);
    has_defect |= own.has_value();
  }
  // One that is bound to fail need not trouble the network.
  if (!has_defect && !unchecked_.empty()) {
    release(unchecked_);
    fewest_behind_ = SIZE_MAX;
    return next_look_.start(kLookGap, [this] { look(); });
  }
  if (!watchdog_ && (behind == 0 || began >= deadline_)) {
    lender_.send({{"command", "leave"}});
    return on_dismissed();
  }
  if (behind == 0) {
    deadline_ = began + kLongestOverlap;
    fewest_behind_ = SIZE_MAX;
    if (!commit()) return;
    return next_look_.start(0s, [this] { look(); });
  }
  if (behind < fewest_behind_ && (watchdog_ || !changes_access_)) {
    fewest_behind_ = behind;
    deadline_ = began + (watchdog_ ? kLongestStandstill : kLongestOverlap);
  }
  if (began >= deadline_) return on_failed(why);
  // With thousands of services a look takes a while, and must leave the loop most of its time.
  next_look_.start(kLookGap + 10 * (loop_.now() - began), [this] { look(); });
}

void Replacement::release(std::set<std::string>& names) {
  for (const std::string& name : std::exchange(names, {})) {
    if (Service* service = host_.find(name)) service->hold_back(false);
  }
}

bool Replacement::commit() {
  if (!watchdog_) return true;
  try {
    on_succeeded();
  } catch (const Error& error) {
    on_failed(error.what());
    return false;
  }
  watchdog_.reset();
  for (const std::string& name : host_.names()) host_.require(name).set_trial(Trial::kNone);
  release(unchecked_);
  release(held_back_);
  return true;
}

void Replacement::note_lender_left() {
  next_look_.stop();
  if (!std::exchange(lender_left_, true) && commit()) on_lender_left();
}

}  // namespace lh
