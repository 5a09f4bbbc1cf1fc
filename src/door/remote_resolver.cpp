#include "door/remote_resolver.h"

#include <nlohmann/json.hpp>

#include "crypto/address.h"
#include "proxy/failure.h"

namespace lh {
namespace {

constexpr Duration kAskEvery = 200ms;

}  // namespace

void RemoteResolver::ask(const std::string& name, const Found& found) {
  ask(askings_.emplace(askings_.end(), loop_), name, found);
}

void RemoteResolver::ask(std::list<Asking>::iterator asking, const std::string& name,
                         const Found& found) {
  const Json request{{"command", "resolve"}, {"address", name}};
  asking->question.emplace(loop_, state_, request).on_answer = [=, this](const Json& answer) {
    const bool is_known = answer.contains("address");
    if (!is_known && answer.value("error", "") != describe(Fault::kUnknownName).name) {
      asking->question.reset();
      return asking->pause.start(kAskEvery, [=, this] { ask(asking, name, found); });
    }
    askings_.erase(asking);
    found(is_known ? std::optional(require_address(answer.value("address", ""))) : std::nullopt);
  };
}

}  // namespace lh
