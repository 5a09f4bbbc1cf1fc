#include "cli/running.h"

#include <nlohmann/json.hpp>

#include "control/ask.h"

namespace lh {
namespace {

// One that is too busy to answer is running all the same.
bool is_running(const Path& state) {
  // Only its own user and root can ask.
  std::error_code barred;
  return exists(state / ".", barred) &&
         ask(state, {{"command", "status"}}, 1s).value("error", "") != "not_running";
}

}  // namespace

std::vector<Path> running_daemons(std::initializer_list<std::string_view> roles) {
  std::vector<Path> running;
  for (const Path& folder : {default_state(""), Path("/var/lib/lanternhouse")}) {
    for (const std::string_view role : roles) {
      if (is_running(folder / role)) running.push_back(folder / role);
    }
    if (!running.empty()) break;
  }
  return running;
}

Path state_of_first(const Arguments& arguments, std::initializer_list<std::string_view> roles) {
  if (const Setting* state = arguments.find("state")) return state->path();
  const std::vector<Path> running = running_daemons(roles);
  return running.empty() ? default_state(*roles.begin()) : running.front();
}

Option running_state_option() {
  return {"state", "DIR", "Its state folder (default: the one in use, yours or the package's)"};
}

}  // namespace lh
