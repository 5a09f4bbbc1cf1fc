#include "client/client_key.h"

#include "cli/commands.h"
#include "crypto/address.h"
#include "door/addresses.h"
#include "runtime/folder_owner.h"

namespace lh {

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
