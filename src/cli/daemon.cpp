#include "cli/daemon.h"

#include <sys/resource.h>

#include <csignal>
#include <nlohmann/json.hpp>
#include <utility>

#include "base/log.h"
#include "cli/process.h"

namespace lh {

void raise_open_file_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

Daemon::Daemon(const Arguments& arguments, std::string role)
    : role_(std::move(role)),
      state_(arguments["state"].path()),
      control_(loop_, control_socket(state_.path())) {
  raise_open_file_limit();
  loop_.on_signal(SIGTERM, [this] { stop(); });
  loop_.on_signal(SIGINT, [this] { stop(); });
  loop_.on_signal(SIGHUP, [this] { reload(); });
}

int Daemon::run(const std::function<Json()>& status) {
  control_.handle("status", [&](const Json& /*request*/, const Reply& reply) {
    Json answer{{"role", role_}, {"version", LH_VERSION}};
    answer.update(status());
    reply.send(answer);
  });
  log::info("Lanternhouse {} {} started", LH_VERSION, role_);
  try {
    loop_.run();
  } catch (...) {
    control_.close();
    throw;
  }
  control_.close();
  log::info("stopped");
  return 0;
}

void Daemon::reload() const {
  try {
    on_reload();
  } catch (const std::runtime_error& error) {
    log::error("nothing was reloaded: {}", error.what());
  }
}

void Daemon::stop() {
  if (const auto begin = std::exchange(drain, nullptr)) {
    begin([this] { loop_.stop(); });
  } else {
    loop_.stop();
  }
}

}  // namespace lh
