#include "door/remote_resolver.h"

#include <nlohmann/json.hpp>

#include "base/log.h"
#include "crypto/address.h"
#include "proxy/failure.h"

namespace lh {
namespace {

// Time for a client to restart, or to reach the network.
constexpr Duration kPatience = 20s;
constexpr Duration kLongestGapInFailures = 1s;

}  // namespace

void RemoteResolver::ask(const std::string& name, const Found& found) {
  const Json request{{"command", "resolve"}, {"address", name}};
  const auto question = questions_.emplace(questions_.end(), loop_, state_, request);
  question->on_answer = [=, this](const Json& reply) {
    Answer answer;
    const std::string error = reply.value("error", "");
    if (reply.contains("address")) {
      answer.service = require_address(reply.value("address", ""));
    } else if (error != describe(Fault::kUnknownName).name) {
      answer.failed = gives_up(question->asked_at(), error);
      if (!answer.failed) return question->ask_again();
    }
    questions_.erase(question);
    found(answer);
  };
}

bool RemoteResolver::gives_up(Time asked, const std::string& error) {
  if (asked > last_failure_ + kLongestGapInFailures) {
    failing_since_ = asked;
    warned_ = false;
  }
  last_failure_ = loop_.now();
  const bool is_asleep = error == describe(Fault::kAsleep).name;
  if (!is_asleep && last_failure_ - failing_since_ < kPatience) return false;
  if (!std::exchange(warned_, true)) log::warning("the client cannot look up a name: {}", error);
  return true;
}

}  // namespace lh
