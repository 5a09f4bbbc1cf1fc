// lanternhouse.exe: a visitor's commands.
#include <fcntl.h>
#include <io.h>

#include "access/access_settings.h"
#include "cli/access_options.h"
#include "cli/commands.h"
#include "windows/program/selftest.h"
#include "windows/win32.h"

namespace {

// The beginnings of the other commands' names.
constexpr std::array kLinuxOnly{
    "serve",         "service",  "share",   "receive",   "connect",        "run",
    "reload",        "restart",  "rejoin",  "publish",   "relay",          "bridge",
    "authority",     "recovery", "testnet", "name sign", "network create", "network fallbacks",
    "network status"};

}  // namespace

int wmain(int argc, wchar_t** argv) {
  // Lines end in LF alone, and are in UTF-8.
  for (const int stream : {0, 1, 2}) _setmode(stream, O_BINARY);
  std::ignore = std::setvbuf(stderr, nullptr, _IONBF, 0);
  SetConsoleOutputCP(CP_UTF8);
  std::vector<std::string> words;
  for (const wchar_t* word : std::span(argv, argc).subspan(1)) words.push_back(lh::narrow(word));

  const auto is_given = [&](const std::string& name) {
    return (!words.empty() && name == words[0]) ||
           (words.size() > 1 && name == words[0] + " " + words[1]);
  };
  if (const auto* name = std::ranges::find_if(kLinuxOnly, is_given); name != kLinuxOnly.end()) {
    const auto refuse = [&](const lh::Arguments& /*arguments*/) -> int {
      lh::refuse_linux_only(std::string("'") + *name + "'");
    };
    return lh::run_command({{.name = words[0], .run = refuse}}, {words[0]});
  }
  // clang-format off
  return lh::run_command({
      lh::browse_command(),
      lh::with_access_options(lh::client_command()),
      lh::client_key_command(),
      lh::name_add_command(), lh::name_remove_command(), lh::name_list_command(),
      lh::name_follow_command(), lh::name_unfollow_command(), lh::name_refresh_command(),
      lh::status_command(),
      lh::sleep_command(), lh::wake_command(), lh::network_changed_command(),
      lh::fetch_command(),
      lh::check_command(),
      lh::network_fingerprint_command(),
      lh::selftest_command(),
  }, words);
  // clang-format on
}
