#include <unistd.h>

#include "runtime/socket.h"

lh::UserId lh::own_user() { return geteuid(); }
