#include "base/error.h"
#include "cli/commands.h"
#include "cli/name_count.h"
#include "cli/request_command.h"
#include "crypto/address.h"
#include "crypto/key_file.h"
#include "crypto/text.h"
#include "daemon/serve_config.h"
#include "keys/identity.h"
#include "names/list_signing.h"

namespace lh {
namespace {

std::map<std::string, ServiceKey> read_names(const Setting& file) {
  std::map<std::string, ServiceKey> names;
  const Setting table = read_config(file.path());
  for (const Setting& line : table.members) {
    const std::string name = lower_case(line.name);
    if (!is_name(name) || !line.value) line.fail(kNameRule);
    if (!names.emplace(name, read_address(line)).second) line.fail("this name is given twice");
  }
  return names;
}

int sign(const Arguments& arguments) {
  const Path state = arguments["state"].path();
  const std::string service = read_name(arguments["service"]);
  const auto seed = load_key(service_file(state, service), kServiceKeyKind);
  if (!seed) {
    throw UsageError(fmt::format("there is no key at {}; sign a list where the identity key is",
                                 service_file(state, service).string()));
  }
  const auto now = std::chrono::floor<WallTime::duration>(std::chrono::system_clock::now());
  const IdentityKey key(*seed);
  const NameList list = write_next_list(key, read_names(arguments["file"]), now,
                                        state / (service + ".serial"), arguments["out"].path());
  print_line(fmt::format("signed {}, serial {}; serve the file as http://{}{}",
                         count_of_names(list.entries.size()), list.serial,
                         format_address(key.public_key()), kNameListPath));
  return 0;
}

}  // namespace

Command name_sign_command() {
  return {.name = "name sign",
          .summary = "Sign a list of names with a service's identity key, for its site to serve.",
          .example =
              "lanternhouse name sign --state ./host default names.toml \\\n"
              "    --out /srv/site/.well-known/lanternhouse-names",
          .options = {operand("service", "SERVICE", "The service that publishes the list"),
                      operand("file", "FILE", R"(Lines of the form NAME = "ADDRESS")"),
                      {"out", "FILE", "The signed list, in place of any earlier one",
                       Option::kValue, "", true},
                      state_option("host")},
          .run = sign};
}

}  // namespace lh
