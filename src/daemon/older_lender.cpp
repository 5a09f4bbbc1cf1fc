#include "daemon/older_lender.h"

#include <sys/socket.h>

#include "base/log.h"
#include "control/ask.h"
#include "daemon/predecessors.h"

namespace lh {

std::optional<OlderLender> OlderLender::find(const Path& state, int connection, Json& terms) {
  if (terms.contains("older")) {
    const Json& older = terms["older"];
    return OlderLender({older.at("pid"), older.at("birth")}, older.at("services"));
  }
  if (terms.contains("host-id")) return std::nullopt;
  Json services = Json::object();
  for (const Json& service :
       ask(state, {{"command", "status"}}, 10s).value("services", Json::array())) {
    services[service.at("address").get<std::string>()] = {{"private", service.at("private")},
                                                          {"generation", service.at("generation")}};
  }
  for (Json& service : terms.at("services"))
    service.update(services.value(service.at("address").get<std::string>(), Json::object()));
  // The id that it gives may be of another namespace. The kernel's is 0 if it has none in this one.
  ucred peer{};
  socklen_t size = sizeof peer;
  getsockopt(connection, SOL_SOCKET, SO_PEERCRED, &peer, &size);
  if (peer.pid <= 0) return std::nullopt;
  return OlderLender(Process::with_id(peer.pid), std::move(services));
}

void OlderLender::name_in(Json& terms) const {
  if (!process_.alive()) return;
  terms["older"] = {{"pid", process_.pid}, {"birth", process_.birth}, {"services", services_}};
}

void OlderLender::note_last_status(const Json& status) {
  for (const Json& service : status.at("services")) {
    const auto own = services_.find(service.value("address", ""));
    if (own != services_.end())
      (*own)["unvisited"] = service.value("sessions", 1) == 0 && status.value("joining", 1) == 0;
  }
}

void OlderLender::take(const Json& news) const {
  const Json& command = news.at("command");
  const auto own = services_.find(news.value("address", ""));
  const bool ends_service =
      own != services_.end() &&
      (command == "removed" ? !own->value("unvisited", false) : supersedes(news, *own));
  if ((!ends_service && command != "sleep") || !process_.alive()) return;
  log::info("stopping the replaced process {}, which cannot be told of a change", process_.pid);
  // A second signal ends a drain. Two of one kind could arrive as one.
  process_.signal(SIGTERM);
  process_.signal(SIGINT);
}

}  // namespace lh
