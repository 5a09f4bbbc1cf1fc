#include "door/remote_resolver.h"

#include <nlohmann/json.hpp>

#include "crypto/address.h"
#include "proxy/failure.h"

namespace lh {
namespace {

constexpr Duration kAskEvery = 200ms;

}  // namespace

void RemoteResolver::ask(const std::string& name, const Found& found) {
  const Json request{{"command", "resolve"}, {"address", name}};
  question_.emplace(loop_, state_, request).on_answer = [this, name, found](const Json& answer) {
    question_.reset();
    if (answer.contains("address")) return found(require_address(answer.value("address", "")));
    if (answer.value("error", "") == describe(Fault::kUnknownName).name) return found(std::nullopt);
    pause_.start(kAskEvery, [this, name, found] { ask(name, found); });
  };
}

}  // namespace lh
