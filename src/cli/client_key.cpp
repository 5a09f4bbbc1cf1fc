#include "client/client_key.h"

#include <nlohmann/json.hpp>

#include "base/error.h"
#include "base/log.h"
#include "cli/commands.h"
#include "control/ask.h"
#include "crypto/address.h"
#include "crypto/client_key_text.h"
#include "crypto/key_file.h"
#include "door/addresses.h"
#include "system/folder_owner.h"

namespace lh {
namespace {

void require_one_action(const Arguments& arguments) {
  const std::array given{arguments.find("import") != nullptr || arguments.flag("ephemeral"),
                         arguments.find("export") != nullptr, arguments.flag("forget")};
  if (std::ranges::count(given, true) > 1) {
    throw UsageError("--export and --forget each go alone");
  }
}

std::optional<Secret> read_import(const Arguments& arguments) {
  const Setting* file = arguments.find("import");
  if (file == nullptr) return std::nullopt;
  auto secret = load_key(file->path(), kClientKeyKind);
  if (!secret) file->fail("there is no such file");
  return secret;
}

Json export_key(const Path& state, const ServiceKey& service, const Setting& file) {
  const auto [key, failed] = load_client_key(state, service);
  if (failed) throw Error("the key cannot be read");
  if (!key) throw Error("no key is stored for that address");
  if (!create_key(file.path(), kClientKeyKind, key->secret())) file.fail("that file exists");
  return {{"key", format_client_key(key->public_key())}};
}

// What a running client would answer.
Json change_folder(const Path& state, const ServiceKey& service, bool forgets,
                   const std::optional<Secret>& wanted) {
  write_as_owner_of(state);
  make_private_folder(state);
  if (forgets) return {{"forgotten", forget_client_key(state, service)}};
  return {{"key", format_client_key(store_client_key(state, service, wanted).public_key())}};
}

std::string describe_change(const Json& done) {
  if (done.contains("ephemeral"))
    log::warning(
        "this key is ephemeral, and is lost when the client stops; for a stored one, --forget it "
        "first");
  if (done.contains("key")) return done["key"];
  if (done.value("stored_left", false))
    return "The ephemeral key is forgotten. The stored one is in use again; --forget erases it.";
  return done["forgotten"] == true ? "The key is forgotten." : "There was no key to forget.";
}

int change_key(const Arguments& arguments) {
  const ServiceKey service = require_address(arguments["address"].text());
  const Path state = arguments["state"].path();
  require_one_action(arguments);
  if (const Setting* file = arguments.find("export"))
    return print_answer(arguments, export_key(state, service, *file), describe_change);
  const auto wanted = read_import(arguments);
  Json request{{"command", "key"}, {"address", format_address(service)}};
  if (wanted) request["secret"] = to_hex(wanted->bytes);
  for (const char* flag : {"ephemeral", "forget"}) {
    if (arguments.flag(flag)) request[flag] = true;
  }
  Json answer = ask(state, request);
  const std::string error = answer.value("error", "");
  if (error == "not_running" || error == "unknown_command") {
    if (arguments.flag("ephemeral")) throw Error("--ephemeral needs a running client");
    answer = change_folder(state, service, arguments.flag("forget"), wanted);
  }
  return print_answer(arguments, answer, describe_change);
}

}  // namespace

Command client_key_command() {
  return {.name = "client key",
          .summary = "Make a key for a private service if need be, and print its public half.",
          .example =
              "lanternhouse client key --state ./client ADDRESS\n"
              "lanternhouse client key --import friend.key --ephemeral ADDRESS",
          .options = {address_operand(),
                      state_option("client"),
                      {"import", "FILE", "Use this key, from --export, and make none"},
                      {"ephemeral", "", "Store nothing: the running client holds it until it stops",
                       Option::kSwitch},
                      {"export", "FILE", "Copy the stored secret key to a new file"},
                      {"forget", "", "Erase the key", Option::kSwitch},
                      json_option()},
          .run = change_key};
}

}  // namespace lh
