#pragma once

#include <memory>
#include <string_view>

#include "runtime/memo.h"

namespace lh {

// A locked file in systemd's folder for the unit, or else in /dev/shm. It is removed if it is left
// empty. Null if another process or user has it, or that folder is not in memory.
std::unique_ptr<Memo> open_shared_memo(std::string_view name);

}  // namespace lh
