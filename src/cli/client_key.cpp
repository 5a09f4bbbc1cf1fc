#include "client/client_key.h"

#include <nlohmann/json.hpp>

#include "base/disk.h"
#include "cli/commands.h"
#include "cli/folder_owner.h"
#include "cli/visiting.h"
#include "crypto/address.h"
#include "crypto/client_key_text.h"
#include "crypto/key_file.h"

namespace lh {
namespace {

std::string public_half(const Path& state, const ServiceKey& service) {
  const DhKey key(load_or_create_key(client_key_path(state, service), kClientKeyKind));
  return format_client_key(key.public_key());
}

}  // namespace

void answer_keys(ControlServer& control, Loop& loop, const Path& state) {
  const auto on_key = [&loop, state](const Json& request, const Reply& reply) {
    const auto service = requested_service(request, reply);
    if (!service) return;
    const auto key = std::make_shared<std::string>();
    run_on_disk(
        loop, [=] { *key = public_half(state, *service); },
        [=](const auto& failure) {
          failure ? reply.fail("failed", *failure) : reply.send({{"key", *key}});
        });
  };
  control.handle("key", {"address"}, on_key);
}

Command client_key_command() {
  return {.name = "client key",
          .summary = "Make a key for a private service if need be, and print its public half.",
          .example = "lanternhouse client key --state ./client ADDRESS",
          .options = {address_operand(), state_option("client")},
          .run = [](const Arguments& arguments) {
            const ServiceKey service = require_address(arguments["address"].text());
            const Path state = arguments["state"].path();
            write_as_owner_of(state);
            make_private_folder(state);
            print_line(public_half(state, service));
            return 0;
          }};
}

}  // namespace lh
