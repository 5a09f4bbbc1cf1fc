#include "cli/access_options.h"

#include "access/transport.h"

namespace lh {

Command with_access_options(Command command) {
  command.options.insert(
      command.options.end(),
      {{"reachable-ports", "PORTS", "Dial relays only on these, such as 80,443", Option::kList},
       {"upstream-proxy", "URL", "Dial only through socks5://HOST:PORT or http://HOST:PORT"},
       {"bridge", "LINE", "Enter only through bridges; give at least one of each colour",
        Option::kList},
       transport_program_option(),
       {"forget-route", "",
        "Go without a proxy, bridges, ports or source that this folder has used",
        Option::kSwitch}});
  return command;
}

}  // namespace lh
