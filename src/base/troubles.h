#pragma once

#include <optional>
#include <set>
#include <string>

#include "base/json.h"

// A status has one `trouble`, a text that says every one of them.
namespace lh {

// Makes it unhealthy if there is one. What it says already is not repeated.
void add_trouble(Json& status, const std::optional<std::string>& trouble);
bool says_trouble(const Json& status, const std::string& trouble);
std::set<std::string> each_trouble(const Json& status);

}  // namespace lh
