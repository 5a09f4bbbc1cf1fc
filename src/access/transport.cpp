#include "access/transport.h"

#include <fmt/core.h>

#include <algorithm>
#include <sstream>
#include <thread>

#include "access/transport_process.h"
#include "access/working_copy.h"
#include "base/disk.h"
#include "base/error.h"
#include "base/log.h"
#include "base/polling.h"
#include "crypto/text.h"
#include "system/this_process.h"

namespace lh {
namespace {

constexpr std::string_view kPrefix = "TOR_PT_";
constexpr Duration kLongestStart = 30s;
constexpr std::string_view kTooSlow = "did not get ready in time";
constexpr std::size_t kLongestLine = 16 << 10;

// From "ARGS:a=1,b=2", where a backslash protects the next character.
std::string arguments_in(std::string_view word) {
  std::string spaced;
  for (std::size_t at = word.find(':') + 1; at < word.size(); ++at) {
    const bool escaped = word[at] == '\\' && at + 1 < word.size();
    spaced += escaped ? word[++at] : (word[at] == ',' ? ' ' : word[at]);
  }
  return spaced;
}

}  // namespace

Transport::Transport(Scheduler& scheduler, Options options)
    : scheduler_(scheduler), options_(std::move(options)) {
  if (options_.originals) copy_ = std::make_shared<WorkingCopy>(*options_.originals, folder());
  while (!start_and_wait()) {
    stop();
    if (!copy_ || !copy_->is_on_trial()) throw Error(trouble().value_or(failure_));
    log::warning("the transport program cannot use what a crash left of its last changes");
  }
  watch();
}

bool Transport::start_and_wait() try {
  start();
  const auto deadline = std::chrono::steady_clock::now() + kLongestStart;
  while (stage_ != Stage::kReady) {
    if (std::chrono::steady_clock::now() > deadline) throw Error(std::string(kTooSlow));
    process_->await_output(kWatchEvery);
    read_output();
  }
  return true;
} catch (const Error& error) {
  failure_ = error.what();
  return false;
}

Transport::~Transport() {
  stop();
  try {
    if (copy_ && copy_->has_saved() && stage_ == Stage::kReady && process_->has_ended_well())
      copy_->save();
  } catch (const Error& error) {
    note_saving(error.what());
  }
}

void Transport::stop() {
  for (PollPauses pauses; process_;) {
    const Duration pause = pauses.next();
    if (process_->wind_down(pause)) return;
    std::this_thread::sleep_for(pause);
  }
}

void Transport::start() {
  process_.reset();
  if (copy_) copy_->renew();
  std::vector<std::string> environment = whole_environment();
  std::erase_if(environment, [](const std::string& entry) { return entry.starts_with(kPrefix); });
  auto settings = options_.settings;
  settings.insert({{"MANAGED_TRANSPORT_VER", "1"},
                   {"STATE_LOCATION", folder().string()},
                   {"EXIT_ON_STDIN_CLOSE", "1"}});
  for (const auto& [name, value] : settings) {
    environment.push_back(fmt::format("{}{}={}", kPrefix, name, value));
  }
  output_.clear();
  methods_.clear();
  refusal_.clear();
  uses_proxy_ = false;
  waited_ = {};
  process_ = std::make_unique<TransportProcess>(options_.command, std::move(environment));
  stage_ = Stage::kStarting;
}

void Transport::watch() {
  timer_.start(kWatchEvery, [this] { watch(); });
  try {
    if (stage_ != Stage::kFailed) {
      read_output();
    } else if (!saving_ && (!process_ || process_->wind_down(kWatchEvery))) {
      start();
    }
    if (stage_ == Stage::kReady) save_state();
    if (stage_ == Stage::kStarting && (waited_ += kWatchEvery) > kLongestStart) {
      throw Error(std::string(kTooSlow));
    }
  } catch (const Error& error) {
    failure_ = error.what();
    if (std::exchange(stage_, Stage::kFailed) == Stage::kReady) {
      log::warning("{}; starting it again", trouble().value());
    }
  }
  on_watched();
}

void Transport::save_state() {
  if (!copy_ || std::exchange(saving_, true)) return;
  const Task work = [copy = copy_] { copy->save_settled(); };
  run_on_disk(scheduler_, work,
              lifetime_.guard([this](const auto& failure) { note_saving(failure); }));
}

void Transport::note_saving(const std::optional<std::string>& failure) {
  saving_ = false;
  if (!std::exchange(saving_fails_, failure.has_value()) && failure) log::warning("{}", *failure);
}

void Transport::read_output() try {
  output_ += process_->read();
  for (std::size_t end = 0; (end = output_.find('\n')) != std::string::npos;) {
    read_line(output_.substr(0, end));
    output_.erase(0, end + 1);
  }
  if (output_.size() > kLongestLine) throw Error("is not a pluggable transport");
} catch (const Error& error) {
  throw Error(error.what() + refusal_);
}

// Its other lines are not logged, since they may hold a user's address, or a proxy's password.
void Transport::read_line(const std::string& line) {
  const std::vector<std::string> words = words_of(line);
  if (stage_ == Stage::kReady || words.size() < 2) return;
  const std::string& keyword = words[0];
  if (keyword == "ENV-ERROR" || keyword == "VERSION-ERROR") throw Error("says " + line);
  if (keyword == "CMETHOD-ERROR" || keyword == "SMETHOD-ERROR") refusal_ = ", and says " + line;
  if (keyword == "PROXY-ERROR") throw Error("cannot use a proxy");
  if (keyword == "PROXY" && words[1] == "DONE") uses_proxy_ = true;
  const bool client =
      keyword == "CMETHOD" && words.size() >= 4 && (words[2] == "socks5" || words[2] == "socks4");
  if (client || (keyword == "SMETHOD" && words.size() >= 3)) {
    const auto given =
        std::ranges::find_if(words, [](const auto& word) { return word.starts_with("ARGS:"); });
    if (const auto address = Endpoint::parse(words[client ? 3 : 2])) {
      methods_[lower_case(words[1])] = {words[1], *address, words[2] == "socks4",
                                        given != words.end() ? arguments_in(*given) : ""};
    }
  }
  if (keyword != "CMETHODS" && keyword != "SMETHODS") return;
  if (options_.settings.contains("PROXY") && !uses_proxy_) throw Error("cannot use a proxy");
  for (const std::string& name : options_.methods) {
    if (!methods_.contains(lower_case(name))) throw Error("does not offer " + name);
  }
  const bool is_unchanged = std::ranges::all_of(options_.methods, [this](const std::string& name) {
    return options_.is_unchanged(methods_.at(lower_case(name)));
  });
  if (copy_ && copy_->is_on_trial() && !is_unchanged) {
    throw Error("has other keys than before its crash");
  }
  refusal_.clear();
  if (copy_ && is_unchanged) copy_->save();
  stage_ = Stage::kReady;
}

// Once it has ended, another user may have its port, and must not be told of a bridge.
const Transport::Method* Transport::method(const std::string& name) const {
  return stage_ == Stage::kReady && !process_->has_ended() ? &methods_.at(lower_case(name))
                                                           : nullptr;
}

std::optional<std::string> Transport::trouble() const {
  if (stage_ == Stage::kReady) return std::nullopt;
  return fmt::format("the transport program {} {}", options_.command.front(), failure_);
}

Option transport_program_option() {
  return {"transport-program", "COMMAND", "The pluggable transport that disguises a bridge's links",
          Option::kValue, "obfs4proxy"};
}

std::vector<std::string> read_transport_program(const Setting& arguments) {
  const Setting& given = arguments["transport-program"];
  std::vector<std::string> command = words_of(given.text());
  if (command.empty()) given.fail("the command is empty");
  if (command[0].find('/') != std::string::npos)
    command[0] = given.part(command[0]).path().string();
  return command;
}

std::string read_method_name(const Setting& setting) {
  const std::string name = setting.word();
  if (name.empty() ||
      name.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789_") != std::string::npos) {
    setting.fail("a transport's name, such as obfs4, has only letters, digits and '_'");
  }
  return std::string(trimmed(setting.text()));
}

std::string escape_argument(std::string_view pair, std::string_view separators) {
  std::string escaped;
  for (std::size_t at = 0; at < pair.size(); ++at) {
    const bool special = pair[at] == '\\' || (pair[at] == '=' && at != pair.find('=')) ||
                         separators.find(pair[at]) != std::string_view::npos;
    if (special) escaped += '\\';
    escaped += pair[at];
  }
  return escaped;
}

std::set<std::string> spellings_of(const std::string& method) {
  return {method, lower_case(method)};
}

std::vector<std::string> words_of(std::string_view text) {
  std::istringstream stream{std::string(text)};
  std::vector<std::string> words;
  for (std::string word; stream >> word;) words.push_back(word);
  return words;
}

}  // namespace lh
