#pragma once

#include <nlohmann/json.hpp>

#include "base/json.h"

// A test and its rogue processes share the folder $LH_ROGUE. Each order is a JSON file there, and
// all that the processes see goes into the file "record". See tests/e2e/harness/rogues.py.
namespace lh::rogue {

// Null if there is no such order.
Json order(const char* name);
// Removes the order. True in one process only.
bool claim(const char* name);
// Adds a line, with this process's id as "pid".
void record(Json event);

}  // namespace lh::rogue
