#pragma once

#include "runtime/socket.h"
#include "windows/win32.h"

// Who may open what. Windows names a user by a SID.
namespace lh {

// Ours is `own_user()`, and no other is that or root's.
UserId id_of(PSID user);
// Nothing if Windows will not say.
std::optional<UserId> user_of_process(HANDLE process);

// For a new file, folder or pipe: it is this user's, nobody else may open it, and it inherits
// nothing. What is made in such a folder is as private. Throws Error.
SECURITY_ATTRIBUTES* owner_only();
bool is_own(HANDLE object);
// Whether anybody may open it but this user, the system and its administrators.
bool admits_others(HANDLE object);

}  // namespace lh
