#include "daemon/recovery.h"

#include <nlohmann/json.hpp>

#include "base/log.h"
#include "control/answer.h"
#include "wire/stored.h"

namespace lh {

Path exchange_file(const Path& state) { return state / "recovery"; }

Recovery load_recovery(const Path& path) {
  // First by itself, so that a file that cannot be read is not called damaged.
  if (!read_file(path)) throw UsageError(fmt::format("{} does not exist", path.string()));
  try {
    if (auto recovery = wire::restore<Recovery>(path)) return std::move(*recovery);
  } catch (const Error& error) {
    log::debug("{}", error.what());
  }
  throw UsageError(
      fmt::format("{} is not a recovery entry, or was changed on its way; send it as a binary file",
                  path.string()));
}

Json signed_but_unwritten(Json answer, const Error& error) {
  if (answer["recovered"] == true) {
    log::warning("{}; the roster is recovered, so the file is no longer needed", error.what());
    answer["written"] = false;
    return answer;
  }
  return failure("failed", fmt::format("{}; this authority has signed, but the file may lack its "
                                       "signature, so sign it again once that is mended",
                                       error.what()));
}

void answer_recovery(ControlServer& control, Authority& authority,
                     const Authority::Options& options) {
  const Path file = exchange_file(options.state);
  const auto summary = [&authority, network = options.network](const Recovery& recovery) {
    const RecoveryProgress progress = progress_of(recovery, network);
    const Json status = authority.status();
    return Json{{"epoch", progress.epoch},
                {"height", progress.parent_height},
                {"head", to_hex(progress.parent.bytes)},
                {"signatures", progress.signatures},
                {"needed", progress.needed},
                {"recovered", status["epoch"] == progress.epoch},
                {"relays_heard", status["relays_heard"]},
                {"relays_up", status["relays_up"]}};
  };
  const auto on_draft = [=, &authority](const Json& request, const Reply& reply) {
    const Recovery recovery =
        authority.draft_recovery(load_recovery(file).parent, request.value("force", false));
    wire::save(file, recovery);
    reply.send(summary(recovery));
  };
  control.handle("draft recovery", {"force"}, on_draft);
  const auto on_sign = [=, &authority](const Json& /*request*/, const Reply& reply) {
    Recovery recovery = load_recovery(file);
    authority.sign_recovery(recovery);
    Json answer = summary(recovery);
    try {
      wire::save(file, recovery);
    } catch (const Error& error) {
      answer = signed_but_unwritten(std::move(answer), error);
    }
    reply.send(answer);
  };
  control.handle("sign recovery", {}, on_sign);
}

}  // namespace lh
