#include "base/troubles.h"

#include <nlohmann/json.hpp>

namespace lh {
namespace {

constexpr std::string_view kAlso = "; also, ";

std::string all_of(const Json& status) {
  const auto found = status.find("trouble");
  return found != status.end() && found->is_string() ? found->get<std::string>() : "";
}

}  // namespace

void add_trouble(Json& status, const std::optional<std::string>& trouble) {
  if (!trouble) return;
  if (status.contains("healthy")) status["healthy"] = false;
  if (says_trouble(status, *trouble)) return;
  const std::string before = all_of(status);
  status["trouble"] = before.empty() ? *trouble : before + std::string(kAlso) + *trouble;
}

bool says_trouble(const Json& status, const std::string& trouble) {
  return all_of(status).find(trouble) != std::string::npos;
}

std::set<std::string> each_trouble(const Json& status) {
  const std::string all = all_of(status);
  std::set<std::string> each;
  for (std::size_t from = 0; from < all.size();) {
    const std::size_t end = std::min(all.find(kAlso, from), all.size());
    each.insert(all.substr(from, end - from));
    from = end + kAlso.size();
  }
  return each;
}

}  // namespace lh
