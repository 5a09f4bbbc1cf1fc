#include "access/transport.h"

#include <fmt/core.h>
#include <poll.h>
#include <spawn.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <sstream>

#include "base/error.h"
#include "base/log.h"

namespace lh {
namespace {

constexpr std::string_view kPrefix = "TOR_PT_";
constexpr Duration kLongestStart = 30s;
constexpr std::string_view kTooSlow = "did not get ready in time";
constexpr Duration kWatchEvery = 1s;
constexpr std::size_t kLongestLine = 16 << 10;

std::vector<char*> pointers_to(std::vector<std::string>& words) {
  std::vector<char*> pointers(words.size() + 1);
  std::ranges::transform(words, pointers.begin(), [](std::string& word) { return word.data(); });
  return pointers;
}

// From "ARGS:a=1,b=2", where a backslash protects the next character.
std::string arguments_in(std::string_view word) {
  std::string spaced;
  for (std::size_t at = word.find(':') + 1; at < word.size(); ++at) {
    const bool escaped = word[at] == '\\' && at + 1 < word.size();
    spaced += escaped ? word[++at] : (word[at] == ',' ? ' ' : word[at]);
  }
  return spaced;
}

// It writes only the files that differ. Throws Error.
void copy_files(const Path& from, const Path& to) try {
  make_private_folder(to);
  if (!exists(from)) return;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(from)) {
    const auto content = entry.is_regular_file() ? read_file(entry) : std::nullopt;
    const Path file = to / entry.path().lexically_relative(from);
    if (!content || read_file(file) == content) continue;
    make_private_folder(file.parent_path());
    replace_file(file, *content);
  }
} catch (const std::runtime_error& error) {
  throw Error(fmt::format("cannot have its files copied: {}", error.what()));
}

}  // namespace

// One socket is both its input, whose end tells it to stop, and its output. Unlike a Child, it can
// be started while there are other threads.
class Transport::Process {
 public:
  Process(std::vector<std::string> command, std::vector<std::string> environment) {
    std::array<int, 2> ends{};
    if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0) refuse(errno);
    posix_spawn_file_actions_t actions;
    posix_spawn_file_actions_init(&actions);
    posix_spawn_file_actions_adddup2(&actions, ends[1], STDIN_FILENO);
    posix_spawn_file_actions_adddup2(&actions, ends[1], STDOUT_FILENO);
    posix_spawnattr_t attributes;
    posix_spawnattr_init(&attributes);
    sigset_t none;
    sigemptyset(&none);
    posix_spawnattr_setsigmask(&attributes, &none);
    posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID | POSIX_SPAWN_SETSIGMASK);
    const int code = posix_spawnp(&pid_, command.front().c_str(), &actions, &attributes,
                                  pointers_to(command).data(), pointers_to(environment).data());
    posix_spawnattr_destroy(&attributes);
    posix_spawn_file_actions_destroy(&actions);
    close(ends[1]);
    socket_ = ends[0];
    if (code == 0) return;
    close(socket_);
    refuse(code);
  }
  Process(const Process&) = delete;
  Process& operator=(const Process&) = delete;
  ~Process() {
    close(socket_);
    kill(-pid_, SIGKILL);
    waitpid(pid_, nullptr, 0);
  }

  void await_output(Duration longest) const {
    pollfd wanted{.fd = socket_, .events = POLLIN};
    poll(&wanted, 1, static_cast<int>(longest / 1ms));
  }
  bool has_ended() const {
    siginfo_t info{};
    waitid(P_PID, static_cast<id_t>(pid_), &info, WEXITED | WNOHANG | WNOWAIT);
    return info.si_pid != 0;
  }
  // Some of what it has written, which may be nothing. Throws Error once it has ended.
  std::string read() const {
    std::string text(kLongestLine, '\0');
    const ssize_t size = recv(socket_, text.data(), text.size(), MSG_DONTWAIT);
    if (size == 0 || (size < 0 && (errno != EAGAIN || has_ended()))) throw Error("has ended");
    text.resize(std::max<ssize_t>(size, 0));
    return text;
  }

 private:
  [[noreturn]] static void refuse(int code) {
    throw Error("cannot be run: " + std::generic_category().message(code));
  }

  int socket_ = -1;
  pid_t pid_ = 0;
};

Transport::Transport(Scheduler& scheduler, Options options)
    : options_(std::move(options)), timer_(scheduler) {
  try {
    start();
    const auto deadline = std::chrono::steady_clock::now() + kLongestStart;
    while (!ready_) {
      if (std::chrono::steady_clock::now() > deadline) throw Error(std::string(kTooSlow));
      process_->await_output(kWatchEvery);
      read_output();
    }
  } catch (const Error& error) {
    failure_ = error.what();
    throw Error(trouble().value_or(failure_));
  }
  watch();
}

Transport::~Transport() = default;

void Transport::start() {
  if (options_.originals) {
    std::error_code ignored;
    remove_all(folder(), ignored);
    make_private_folder(options_.state);
    copy_files(*options_.originals, folder());
  }
  std::vector<std::string> environment;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    if (!std::string_view(*entry).starts_with(kPrefix)) environment.emplace_back(*entry);
  }
  auto settings = options_.settings;
  settings.insert(
      {{"MANAGED_TRANSPORT_VER", "1"}, {"STATE_LOCATION", folder()}, {"EXIT_ON_STDIN_CLOSE", "1"}});
  for (const auto& [name, value] : settings) {
    environment.push_back(fmt::format("{}{}={}", kPrefix, name, value));
  }
  output_.clear();
  methods_.clear();
  uses_proxy_ = false;
  waited_ = {};
  process_ = std::make_unique<Process>(options_.command, std::move(environment));
}

void Transport::watch() {
  timer_.start(kWatchEvery, [this] { watch(); });
  try {
    process_ ? read_output() : start();
    if (!ready_ && (waited_ += kWatchEvery) > kLongestStart) throw Error(std::string(kTooSlow));
  } catch (const Error& error) {
    process_.reset();
    failure_ = error.what();
    if (std::exchange(ready_, false)) log::warning("{}; starting it again", trouble().value());
  }
}

void Transport::read_output() {
  output_ += process_->read();
  for (std::size_t end = 0; (end = output_.find('\n')) != std::string::npos;) {
    read_line(output_.substr(0, end));
    output_.erase(0, end + 1);
  }
  if (output_.size() > kLongestLine) throw Error("is not a pluggable transport");
}

// Its other lines are not logged, since they may hold a user's address.
void Transport::read_line(const std::string& line) {
  const std::vector<std::string> words = words_of(line);
  if (ready_ || words.size() < 2) return;
  const std::string& keyword = words[0];
  if (keyword.ends_with("-ERROR")) throw Error("says " + line);
  if (keyword == "PROXY" && words[1] == "DONE") uses_proxy_ = true;
  const bool client = keyword == "CMETHOD" && words.size() >= 4 && words[2] == "socks5";
  if (client || (keyword == "SMETHOD" && words.size() >= 3)) {
    const auto address = Endpoint::parse(words[client ? 3 : 2]);
    const auto given =
        std::ranges::find_if(words, [](const auto& word) { return word.starts_with("ARGS:"); });
    if (address) methods_[words[1]] = {*address, given != words.end() ? arguments_in(*given) : ""};
  }
  if (keyword != "CMETHODS" && keyword != "SMETHODS") return;
  if (options_.settings.contains("PROXY") && !uses_proxy_) throw Error("cannot use a proxy");
  for (const std::string& name : options_.methods) {
    if (!methods_.contains(name)) throw Error("does not offer " + name);
  }
  if (options_.originals) copy_files(folder(), *options_.originals);
  ready_ = true;
}

// Once it has ended, another user may have its port, and must not be told of a bridge.
const Transport::Method* Transport::method(const std::string& name) const {
  return ready_ && !process_->has_ended() ? &methods_.at(name) : nullptr;
}

std::optional<std::string> Transport::trouble() const {
  if (ready_) return std::nullopt;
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
  if (command[0].find('/') != std::string::npos) command[0] = given.part(command[0]).path();
  return command;
}

std::string read_method_name(const Setting& setting) {
  std::string name = setting.word();
  if (name.empty() ||
      name.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789_") != std::string::npos) {
    setting.fail("a transport's name, such as obfs4, has only letters, digits and '_'");
  }
  return name;
}

std::vector<std::string> words_of(std::string_view text) {
  std::istringstream stream{std::string(text)};
  std::vector<std::string> words;
  for (std::string word; stream >> word;) words.push_back(word);
  return words;
}

}  // namespace lh
