#pragma once

#include <nlohmann/json_fwd.hpp>

namespace lh {

// Include <nlohmann/json.hpp> only in the files that build or read one: it is slow to compile.
using Json = nlohmann::ordered_json;

}  // namespace lh
