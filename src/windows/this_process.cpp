#include "system/this_process.h"

#include <malloc.h>

#include "windows/program.h"
#include "windows/win32.h"

namespace lh {

void protect_process() {
  SetErrorMode(SEM_FAILCRITICALERRORS | SEM_NOGPFAULTERRORBOX);
  // The program may have been unpacked among a user's downloads.
  SetDefaultDllDirectories(LOAD_LIBRARY_SEARCH_SYSTEM32);
}

// Windows has that many ports to dial from, and no limit on handles that comes sooner.
std::size_t most_open_files() { return 16384; }

void raise_open_file_limit() {}

void release_free_memory() { _heapmin(); }

bool is_ignored(int /*signal*/) { return false; }

// A console's events come on a thread of their own.
void without_signals(const Task& start) { start(); }

void lower_thread_priority() { SetThreadPriority(GetCurrentThread(), THREAD_PRIORITY_LOWEST); }

std::optional<Duration> time_on_run_queue() { return std::nullopt; }

std::optional<std::string> environment_variable(const char* name) {
  const std::wstring wanted = wide(name);
  std::wstring value(GetEnvironmentVariableW(wanted.c_str(), nullptr, 0), 0);
  if (value.empty()) return std::nullopt;
  value.resize(GetEnvironmentVariableW(wanted.c_str(), value.data(), value.size()));
  return narrow(value);
}

std::vector<std::string> whole_environment() {
  const std::unique_ptr<wchar_t, decltype(&FreeEnvironmentStringsW)> block(GetEnvironmentStringsW(),
                                                                           FreeEnvironmentStringsW);
  std::vector<std::string> all;
  for (const wchar_t* entry = block.get(); *entry != 0; entry += std::wcslen(entry) + 1)
    all.push_back(narrow(entry));
  return all;
}

Path home_folder() { return environment_variable("USERPROFILE").value_or(""); }

// Not APPDATA, which an employer's network copies to its servers.
Path state_home() { return environment_variable("LOCALAPPDATA").value_or(""); }

Path config_home() { return state_home(); }

Path built_in_network() { return own_executable().parent_path() / "network.toml"; }

}  // namespace lh
