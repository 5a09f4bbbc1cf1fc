#include "linux/own_program.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/auxv.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <fstream>

#include "base/error.h"

namespace lh {
namespace {

// The new process's standard input. No shell or supervisor gives it one of this type.
constexpr int kStarterSocket = SOCK_SEQPACKET;

// As it was given, so that a link which is later pointed at another release is followed there.
Path path_started() {
  // NOLINTNEXTLINE(performance-no-int-to-ptr): that is how the kernel gives it.
  const std::string_view given = reinterpret_cast<const char*>(getauxval(AT_EXECFN));
  const bool by_descriptor = given.starts_with("/dev/fd/") || given.starts_with("/proc/");
  std::error_code unknown;
  return by_descriptor ? std::filesystem::read_symlink("/proc/self/exe", unknown) : Path(given);
}

std::vector<std::string> own_arguments() {
  std::ifstream file("/proc/self/cmdline");
  std::vector<std::string> words;
  for (std::string word; std::getline(file, word, '\0');) words.push_back(word);
  if (words.empty()) throw Error("cannot read this process's arguments from /proc");
  return words;
}

}  // namespace

OwnProgram::OwnProgram() : path_(path_started()), started_from_(identity()) {}

std::pair<dev_t, ino_t> OwnProgram::identity() const {
  struct stat facts {};
  stat(path_.c_str(), &facts);
  return {facts.st_dev, facts.st_ino};
}

OwnProgram::Started OwnProgram::start_again(const std::string& flag,
                                            const std::string& spent) const {
  std::vector<std::string> words = own_arguments();
  std::erase_if(words,
                [&](const std::string& word) { return word.substr(0, word.find('=')) == spent; });
  if (std::ranges::count(words, flag) == 0) words.push_back(flag);
  std::vector<char*> argv;
  argv.reserve(words.size() + 1);
  for (std::string& word : words) argv.push_back(word.data());
  argv.push_back(nullptr);
  const auto fail = [this] {
    throw Error(
        fmt::format("cannot start {}: {}", path_.string(), std::generic_category().message(errno)));
  };
  std::array<int, 2> ends{};
  if (access(path_.c_str(), X_OK) != 0) fail();
  if (socketpair(AF_UNIX, kStarterSocket | SOCK_CLOEXEC | SOCK_NONBLOCK, 0, ends.data()) != 0)
    fail();
  FileDescriptor ours(ends[0]);
  const FileDescriptor theirs(ends[1]);
  if (pipe2(ends.data(), O_CLOEXEC | O_NONBLOCK) != 0) fail();
  const FileDescriptor id_out(ends[0]);
  const FileDescriptor id_in(ends[1]);
  sigset_t none;
  sigemptyset(&none);

  // Other threads may hold locks, so the copies make only system calls.
  const pid_t between = fork();
  if (between == 0) {
    const pid_t last = _Fork();
    if (last == 0 && dup2(theirs.get(), STDIN_FILENO) == STDIN_FILENO) {
      pthread_sigmask(SIG_SETMASK, &none, nullptr);
      execv(path_.c_str(), argv.data());
    }
    if (last > 0) std::ignore = write(id_in.get(), &last, sizeof last);
    _exit(0);
  }
  if (between < 0) fail();
  waitpid(between, nullptr, 0);
  pid_t pid = 0;
  std::ignore = read(id_out.get(), &pid, sizeof pid);
  return {Process::with_id(pid), std::move(ours)};
}

void tell_starter(std::string_view why) {
  int type = 0;
  socklen_t size = sizeof type;
  if (getsockopt(STDIN_FILENO, SOL_SOCKET, SO_TYPE, &type, &size) == 0 && type == kStarterSocket)
    send(STDIN_FILENO, why.data(), why.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
}

}  // namespace lh
