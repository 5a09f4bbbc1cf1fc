// The commands that restart a stopped roster.
#include "daemon/recovery.h"

#include <fmt/core.h>

#include <future>
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "base/log.h"
#include "cli/commands.h"
#include "control/answer.h"
#include "control/ask.h"
#include "system/folder_owner.h"
#include "wire/stored.h"

namespace lh {
namespace {

// Gives the daemon an entry, and puts the one that it leaves in the operator's file.
int exchange(const Arguments& arguments, const Json& request, const Recovery& recovery,
             const std::function<std::string(const Json&)>& describe) {
  const Path state = arguments["state"].path();
  // In a thread of its own, since the operator's file is not written as the daemon's user.
  const auto hand_over = [&] {
    write_as_owner_of(state);
    wire::save(exchange_file(state), recovery);
  };
  if (is_directory(state)) std::async(std::launch::async, hand_over).get();
  Json answer = ask(state, request);
  try {
    if (!answer.contains("error") && answer.value("written", true))
      wire::save(arguments["file"].path(), load_recovery(exchange_file(state)));
  } catch (const Error& error) {
    if (request["command"] != "sign recovery") throw;
    answer = signed_but_unwritten(std::move(answer), error);
  }
  std::error_code ignored;
  std::filesystem::remove(exchange_file(state), ignored);
  return print_answer(arguments, answer, describe);
}

std::string describe_parent(const Json& answer) {
  return fmt::format("Epoch {} goes on from entry {}, with the head\n{}.\n", answer["epoch"].dump(),
                     answer["height"].dump(), answer.value("head", ""));
}

int draft(const Arguments& arguments) {
  const Json request{{"command", "draft recovery"}, {"force", arguments.flag("force")}};
  const Setting* from = arguments.find("from");
  const Recovery recovery{from != nullptr ? read_stored_roster(from->path()) : Bytes()};
  return exchange(arguments, request, recovery, [](const Json& answer) {
    return describe_parent(answer) +
           fmt::format("{} of {} relays were heard. It needs {} signatures, and has none yet.",
                       answer["relays_heard"].dump(), answer["relays_up"].dump(),
                       answer["needed"].dump());
  });
}

int sign(const Arguments& arguments) {
  const Recovery recovery = load_recovery(arguments["file"].path());
  // A signature cannot be taken back, so it is first shown that the file can be written.
  wire::save(arguments["file"].path(), recovery);
  return exchange(arguments, {{"command", "sign recovery"}}, recovery, [](const Json& answer) {
    return describe_parent(answer) +
           fmt::format("It has {} of {} signatures: {}.", answer["signatures"].dump(),
                       answer["needed"].dump(),
                       answer["recovered"] ? "the roster is recovered"
                                           : "send the file to the next operator");
  });
}

}  // namespace

Command recovery_draft_command() {
  return {.name = "recovery draft",
          .summary =
              "Have a running authority draft an entry that restarts a stopped roster.\n"
              "It goes on from the newest head; after a fork, of the branch with most relays.",
          .example = "lanternhouse recovery draft --state ./authority recovery.bin",
          .options = {{"file", "FILE", "Where to write it", Option::kOperand, "", true},
                      {"from", "ROSTER",
                       "Keep this file's branch instead: 'roster' in any node's state folder"},
                      {"force", "", "Even if newer entries could be lost, or it has no roster",
                       Option::kSwitch},
                      state_option("authority"),
                      json_option()},
          .run = draft};
}

Command recovery_sign_command() {
  return {.name = "recovery sign",
          .summary =
              "Have a running authority add its signature to a recovery entry.\n"
              "The signature that makes a quorum restarts the roster.",
          .example = "lanternhouse recovery sign --state ./authority recovery.bin",
          .options = {{"file", "FILE", "From 'recovery draft', or from the last to sign",
                       Option::kOperand, "", true},
                      state_option("authority"),
                      json_option()},
          .run = sign};
}

}  // namespace lh
