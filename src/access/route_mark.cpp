#include "access/route_mark.h"

#include <fmt/format.h>

#include "access/transport.h"
#include "base/error.h"
#include "crypto/text.h"

namespace lh {
namespace {

constexpr std::string_view kIndirectMark = "indirect";
constexpr std::string_view kMarkFormat = "route-1";

// By their options' names. Their values stay off the disk: they hold passwords, and name bridges.
std::vector<std::string> restrictions_of(const AccessSettings& access) {
  std::vector<std::string> names;
  if (access.proxy) names.emplace_back("upstream-proxy");
  if (!access.bridges.empty()) names.emplace_back("bridge");
  if (!access.ports.empty()) names.emplace_back("reachable-ports");
  if (access.source) names.emplace_back("source");
  return names;
}

// What the mark names, and these settings lack.
std::vector<std::string> dropped(std::string_view mark, const AccessSettings& access) {
  std::vector<std::string> names = words_of(trimmed(mark));
  // Release 0.2.0 left an empty file, for either.
  if (names.size() < 2 || names.front() != kMarkFormat) {
    if (access.proxy || !access.bridges.empty()) return {};
    return {"upstream-proxy or bridge"};
  }
  std::erase(names, kMarkFormat);
  for (const std::string& name : restrictions_of(access)) std::erase(names, name);
  return names;
}

}  // namespace

void require_route(const Path& state, const AccessSettings& access) {
  const auto mark = read_file(state / kIndirectMark);
  const auto missing = mark ? dropped(text_of(*mark), access) : std::vector<std::string>();
  if (missing.empty() || access.forget_route) return;
  throw UsageError(
      fmt::format("{} was last used with {}, and would now dial without; set that again, or "
                  "give --forget-route once",
                  state.string(), fmt::join(missing, " and ")));
}

void note_route(const Path& state, const AccessSettings& access) {
  const Path file = state / kIndirectMark;
  const auto before = read_file(file);
  const std::vector<std::string> names = restrictions_of(access);
  if (names.empty()) return before ? remove_file(file) : void();
  const std::string mark = fmt::format("{} {}\n", kMarkFormat, fmt::join(names, " "));
  if (!before || text_of(*before) != mark) replace_file(file, bytes_of(mark));
}

bool was_indirect(const Path& state) { return exists(state / kIndirectMark); }

}  // namespace lh
