#pragma once

#include "system/system_loop.h"

// A daemon's control socket is a named pipe that only its owner can open. Pipes' names are shared
// by all users, so each is new and random, and is kept in a private file, `note`. A caller speaks
// only to a pipe of its own user's, since anybody may take the name of one that has gone.
namespace lh {

std::unique_ptr<Dialling> dial_pipe(SystemLoop& loop, const Path& note);
// Throws Error.
std::unique_ptr<Listener::Port> listen_on_pipe(SystemLoop& loop, const Path& note,
                                               Listener::Accepted accepted);

}  // namespace lh
