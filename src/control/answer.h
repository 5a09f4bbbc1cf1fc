#pragma once

#include <string>

#include "base/json.h"

// What a daemon answers, and how a command shows it.
namespace lh {

// The error of a request that changed nothing, and that the host's next process will take.
inline constexpr std::string_view kBeingReplaced = "being_replaced";

// {"error", "message"}: a word for programs and a sentence for people.
Json failure(std::string_view error, std::string_view message);

// Without a newline. Text that is not UTF-8 is replaced, and does not throw.
std::string json_line(const Json& value);

// Indented "name: value" lines, with control characters made harmless.
std::string readable(const Json& value);

// The message as one line on standard error and, with `json`, the object on standard output.
void report_failure(const Json& failure, bool json);

}  // namespace lh
