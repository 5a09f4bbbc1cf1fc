#pragma once

#include "runtime/socket.h"

// This process, its threads and its user.
namespace lh {

// For a command, once: a failed write is then an error and no signal, and no crash dumps its keys.
void protect_process();

std::size_t most_open_files();
void raise_open_file_limit();
// Gives the heap's free memory back to the system.
void release_free_memory();

// SIGHUP. On Windows it never comes, and a console that is closed gives SIGTERM.
inline constexpr int kHangUp = 1;
// As SIGHUP is under nohup. A loop hears such a signal all the same.
bool is_ignored(int signal);
// Runs `start`, whose new threads take no signals: those are for the loop, or the application.
void without_signals(const Task& start);
void lower_thread_priority();
// How long this thread has waited for a processor, in all. Nothing if the system does not say.
std::optional<Duration> time_on_run_queue();

// In UTF-8. The second gives each as NAME=VALUE.
std::optional<std::string> environment_variable(const char* name);
std::vector<std::string> whole_environment();

// Each is empty if the user has none.
Path home_folder();
// Where programs keep this user's state, and settings.
Path state_home();
Path config_home();
// Where a package puts the network that is built into it.
Path built_in_network();

std::optional<UserId> user_named(const std::string& name);
// Whether its own permissions let other users read that file.
bool is_open_to_others(const Path& file);

}  // namespace lh
