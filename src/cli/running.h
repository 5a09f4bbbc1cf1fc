#pragma once

#include "config/arguments.h"

// Finds the daemon that a command without --state is meant for.
namespace lh {

// The state folders of the daemons in those roles that run in the default folders, or else in the
// package's.
std::vector<Path> running_daemons(std::initializer_list<std::string_view> roles);
// --state, or else the first of those, or else the first role's default.
Path state_of_first(const Arguments& arguments, std::initializer_list<std::string_view> roles);
Option running_state_option();

}  // namespace lh
