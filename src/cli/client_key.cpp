#include "client/client_key.h"

#include "cli/commands.h"
#include "cli/visiting.h"
#include "crypto/address.h"
#include "crypto/client_key_text.h"
#include "crypto/key_file.h"

namespace lh {

Command client_key_command() {
  return {.name = "client key",
          .summary = "Make a key for a private service if need be, and print its public half.",
          .example = "lanternhouse client key --state ./client ADDRESS",
          .options = {address_operand(), state_option("client")},
          .run = [](const Arguments& arguments) {
            const ServiceKey service = require_address(arguments["address"].text());
            const Path state = arguments["state"].path();
            make_private_folder(state);
            const DhKey key(load_or_create_key(client_key_path(state, service), kClientKeyKind));
            print_line(format_client_key(key.public_key()));
            return 0;
          }};
}

}  // namespace lh
