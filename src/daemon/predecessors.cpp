#include "daemon/predecessors.h"

#include <fmt/core.h>
#include <unistd.h>

#include "base/log.h"
#include "crypto/client_key_text.h"

namespace lh {
namespace {

constexpr std::string_view kPrefix = "replaced-";
constexpr std::string_view kSuffix = ".sock";

}  // namespace

Path socket_for_successors(const Path& state) {
  return state / fmt::format("{}{:08x}{}", kPrefix, Random()() & UINT32_MAX, kSuffix);
}

Json access_to(Host& host, const std::string& name) {
  const Identity& identity = host.require(name).identity();
  return {{"address", format_address(identity.key())},
          {"keys", to_hex(hash("key generation", {identity.terms().generation.salt}).bytes)},
          {"generation", identity.terms().generation.number},
          {"private", is_private(host.config_of(name))}};
}

bool supersedes(const Json& later, const Json& earlier) {
  return earlier.at("keys") != later.at("keys") ||
         (later.at("private") == true && earlier.at("private") != true);
}

Predecessors::Predecessors(Loop& loop, Host& host, const Path& state) : loop_(loop), host_(host) {
  for (const Path& socket : std::filesystem::directory_iterator(state)) {
    const std::string name = socket.filename();
    if (!name.starts_with(kPrefix) || !name.ends_with(kSuffix)) continue;
    const auto process = processes_.emplace(processes_.end());
    process->dial = Socket::connect(
        loop, socket, std::bind_front(&Predecessors::connected, this, process, socket));
  }
}

void Predecessors::connected(Place process, const Path& socket, std::error_code error) {
  if (error) {
    if (error == std::errc::connection_refused) {
      unlink(socket.c_str());  // Its process was killed.
    } else if (error != std::errc::no_such_file_or_directory) {
      log::warning("cannot reach the replaced process at {}: {}", socket.string(), error.message());
    }
    processes_.erase(process);
    return review_debt();
  }
  LenderLink& link = process->link.emplace(std::move(process->dial));
  link.on_answer = [this](const Json& answer) {
    for (const std::string& place : answer.value("occupied", std::vector<std::string>()))
      host_.loop_commons()->record_of(place)->occupied = loop_.now();
    review_debt();
  };
  link.on_ended = [this, process] {
    processes_.erase(process);
    review_debt();
  };
  flush();
  ask();
}

void Predecessors::take_place() {
  if (std::exchange(in_place_, true)) return;
  for (const std::string& name : host_.names()) tell_access(name);
  host_.on_installed = lifetime_.guard(std::bind_front(&Predecessors::tell_access, this));
  flush();
}

// The other compares, so that one that is frozen finds the news waiting when it wakes.
void Predecessors::tell_access(const std::string& name) {
  Json news = access_to(host_, name);
  news["command"] = "serving";
  tell(news);
  const ClientRecord& record = *host_.clients_of(name)->record();
  if (record.mode() != ClientRecord::Mode::kListed) return;
  Json keys = Json::array();
  for (const DhPublic& key : record.admitted().value_or(ClientKeys()))
    keys.push_back(format_client_key(key));
  tell({{"command", "clients"}, {"address", news["address"]}, {"keys", keys}});
}

void Predecessors::tell(const Json& news) {
  if (replaced_) return;
  for (Contact& process : processes_) {
    process.unsent.push_back(news);
    process.heeds_by = Time::max();
  }
  flush();
}

void Predecessors::flush() {
  for (Contact& process : processes_) {
    if (!in_place_ || !process.link) continue;
    for (const Json& news : std::exchange(process.unsent, {})) process.link->send(news);
  }
  review_debt();
}

void Predecessors::review_debt() {
  if (!in_place_) return;
  bool owes = false;
  for (Contact& process : processes_) {
    if (process.link && process.link->is_written()) {
      const Duration wait = process.link->is_idle() ? Duration() : LoopCommons::kLongestBacklog;
      process.heeds_by = std::min(process.heeds_by, loop_.now() + wait);
    }
    owes |= process.heeds_by > loop_.now();
  }
  host_.loop_commons()->owes_news = owes;
}

void Predecessors::await_end(Task done) {
  on_none_left_ = std::move(done);
  ask();
}

void Predecessors::ask() {
  if (processes_.empty() && on_none_left_) std::exchange(on_none_left_, nullptr)();
  review_debt();
  host_.loop_commons()->has_predecessor = !processes_.empty();
  if (!processes_.empty()) next_question_.start(kOccupiedGap, [this] { ask(); });
  for (Contact& process : processes_) {
    if (process.link && process.link->is_idle()) process.link->send({{"command", "occupied"}});
  }
}

}  // namespace lh
