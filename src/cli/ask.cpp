#include "cli/ask.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <nlohmann/json.hpp>

#include "cli/answer.h"
#include "cli/state_folder.h"

namespace lh {
namespace {

Json unanswered(const Path& state, int code) {
  if (code == EAGAIN) {
    return failure("timeout", fmt::format("the daemon in {} does not answer", state.string()));
  }
  if (code == ENOENT || code == ECONNREFUSED) {
    return failure("not_running", fmt::format("no daemon is running in {}", state.string()));
  }
  return failure("failed",
                 fmt::format("cannot ask the daemon in {}: {}", state.string(), errno_text(code)));
}

}  // namespace

Json ask(const Path& state, const Json& request, Duration patience) {
  const OwnedFd folder(open(state.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
  if (!folder.valid()) return unanswered(state, errno);
  const OwnedFd peer(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const timeval limit{.tv_sec = patience / 1s, .tv_usec = patience % 1s / 1us};
  setsockopt(peer.get(), SOL_SOCKET, SO_SNDTIMEO, &limit, sizeof limit);
  setsockopt(peer.get(), SOL_SOCKET, SO_RCVTIMEO, &limit, sizeof limit);

  sockaddr_un address{.sun_family = AF_UNIX};
  control_socket(folder).string().copy(address.sun_path, sizeof address.sun_path - 1);
  const std::string line = json_line(request) + "\n";
  if (connect(peer.get(), reinterpret_cast<sockaddr*>(&address), sizeof address) != 0 ||
      send(peer.get(), line.data(), line.size(), MSG_NOSIGNAL) < 0) {
    return unanswered(state, errno);
  }

  std::string answer;
  for (std::array<char, 16384> block{}; !answer.ends_with('\n');) {
    const ssize_t size = recv(peer.get(), block.data(), block.size(), 0);
    if (size < 0 && errno == EINTR) continue;
    if (size <= 0) return unanswered(state, size == 0 ? ECONNRESET : errno);
    answer.append(block.data(), size);
  }
  return Json::parse(answer);
}

int print_answer(const Arguments& arguments, const Json& answer,
                 const std::function<std::string(const Json&)>& describe) {
  const bool json = arguments.flag("json");
  if (answer.contains("error")) {
    report_failure(answer, json);
    return answer["error"] == "usage" ? 2 : 1;
  }
  if (json) {
    print_line(json_line(answer));
  } else {
    print_line(describe ? describe(answer) : readable(answer));
  }
  return 0;
}

}  // namespace lh
