#include "daemon/serve_control.h"

#include <fmt/core.h>

#include "base/error.h"
#include "crypto/key_file.h"
#include "daemon/serve_config.h"

namespace lh {
namespace {

// Less than a command's own patience, so that it hears why.
constexpr Duration kLongestAdd = 50s;

// So that a request is checked by the code that checks a file.
// NOLINTNEXTLINE(misc-no-recursion): the control socket limits nesting.
void add_member(Setting& table, const std::string& name, const Json& value) {
  if (value.is_null()) return;
  if (value.is_array()) {
    for (const Json& element : value) add_member(table, name, element);
    return;
  }
  Setting& member =
      table.members.emplace_back(Setting{.name = name, .origin = name, .folder = table.folder});
  if (!value.is_object()) {
    member.value = value.is_string() ? value.get<std::string>() : value.dump();
    return;
  }
  for (const auto& inner : value.items()) add_member(member, inner.key(), inner.value());
}

DiskDone once_stored(const Reply& reply, const Task& then) {
  return [=](const auto& failure) {
    if (!failure) return reply.attempt(then);
    if (failure->starts_with(kUnknownOutcome)) return reply.fail("unknown", *failure);
    reply.fail(*failure == kDiskHung ? "timeout" : "failed", *failure);
  };
}

}  // namespace

void answer_rejoin(ControlServer& server, Host& host) {
  server.handle("rejoin", {}, [&host](const Json& /*request*/, const Reply& reply) {
    host.origin().rejoin([reply](std::optional<RosterSearch::Source> source) {
      if (!source) {
        return reply.fail("timeout",
                          "neither a guard nor another relay gave a recent roster; check this "
                          "machine's connection. The host keeps to its guards again");
      }
      reply.send({{"answered_by", source == RosterSearch::Source::kGuard ? "guard" : "outsider"}});
    });
  });
}

HostControl::HostControl(Loop& loop, Host& host, ControlServer& server, Path state)
    : loop_(loop), host_(host), state_(std::move(state)) {
  answer_rejoin(server, host);
  server.handle("publish", {"name"}, std::bind_front(&HostControl::publish, this));
  server.handle("add",
                {"name", "ports", "address", "private", "any-key", "clients", "framed",
                 "early-data", "shared", "key", "ephemeral"},
                std::bind_front(&HostControl::add, this));
  server.handle("remove", {"name"}, std::bind_front(&HostControl::remove, this));
  server.handle("list", {}, [this](const Json& /*request*/, const Reply& reply) { list(reply); });
  server.handle("allow", {"name", "client", "key"}, std::bind_front(&HostControl::allow, this));
  server.handle("revoke", {"name", "client"}, std::bind_front(&HostControl::revoke, this));
}

Setting HostControl::fields(const Json& request) const {
  Setting root{.folder = state_};
  for (const auto& field : request.items()) {
    if (field.key() != "command") add_member(root, field.key(), field.value());
  }
  return root;
}

void HostControl::publish(const Json& request, const Reply& reply) {
  const Setting given = fields(request);
  const std::vector<std::string> names = host_.names();
  if (given.members.empty() && names.size() != 1) {
    throw UsageError(fmt::format("name one of this host's {} services", names.size()));
  }
  Service& service = host_.require(given.members.empty() ? names.front() : given["name"].word());
  if (service.standing_by()) throw Error("this host stands by, and leaves publishing to another");
  service.publish([reply, &service](const std::optional<Acknowledgement>& done) {
    if (done) return reply.send(done->json());
    if (const auto why = service.why_not_publishing()) {
      return reply.fail("failed", "the service was not published: " + *why);
    }
    reply.fail("no_quorum", "too few directories acknowledged the descriptor");
  });
}

ServiceConfig HostControl::read_added(const Json& request) const {
  const Setting given = fields(request);
  ServiceConfig config = read_service(given);
  if (const Setting* key = given.find("key")) config.key = read_secret(*key);
  if (given.flag("ephemeral") && !config.key) config.key = Secret::generate();
  return config;
}

void HostControl::add(const Json& request, const Reply& reply) {
  const ServiceConfig config = read_added(request);
  const Time deadline = loop_.now() + kLongestAdd;
  host_.prepare(config,
                once_stored(reply, [=, this] { finish_adding(config, request, deadline, reply); }));
}

Json HostControl::bequest() const {
  Json all = Json::array();
  for (const auto& [name, added] : added_) {
    if (!added.ephemeral) all.push_back({{"request", added.request}, {"clients", added.clients}});
  }
  return all;
}

void HostControl::inherit(const Json& bequest) {
  for (const Json& one : bequest) {
    ServiceConfig config = read_added(one.at("request"));
    config.replaces = true;
    // It has since been put in the configuration.
    if (host_.find(config.name) != nullptr) continue;
    host_.add(config);
    Added& added = added_.try_emplace(config.name, loop_, Reply({}, 0)).first->second;
    added.request = one.at("request");
    added.clients = one.at("clients");
    const Setting table = fields({{"clients", added.clients}});
    for (const Setting& client : table["clients"].members) {
      host_.allow(config.name, client.name, read_client_key(client),
                  [](const auto& /*failure*/) {});
    }
  }
}

void HostControl::finish_adding(const ServiceConfig& config, const Json& request, Time deadline,
                                const Reply& reply) {
  const bool ephemeral = fields(request).flag("ephemeral");
  const std::string& name = config.name;
  const Service& service = host_.add(config);
  Added& added = added_.try_emplace(name, loop_, reply).first->second;
  added.ephemeral = ephemeral;
  added.request = request;
  added.answer = {{"name", name}, {"address", format_address(service.key())}};
  if (const auto warning = loopback_warning({&config, 1})) added.answer["warning"] = *warning;
  added.limit.start_at(deadline, [this, name, &service] {
    end(name, "timeout", "the service was not added: " + service.trouble().value_or("too slow"));
  });
  if (!ephemeral) return;
  reply.on_hangup(added.lifetime.guard([this, name] { end(name, "failed", "its program left"); }));
}

bool HostControl::reached(const std::string& name) {
  const auto added = added_.find(name);
  if (added == added_.end()) return false;
  added->second.limit.stop();
  added->second.reply.send(added->second.answer);
  return true;
}

bool HostControl::is_ephemeral(const std::string& name) const {
  const auto added = added_.find(name);
  return added != added_.end() && added->second.ephemeral;
}

// `error` is for an `add` that is still waiting.
void HostControl::end(const std::string& name, std::string_view error, std::string_view why) {
  added_.extract(name).mapped().reply.fail(error, why);
  host_.remove(name);
}

void HostControl::remove(const Json& request, const Reply& reply) {
  const std::string name = fields(request)["name"].word();
  host_.require(name);
  if (!added_.contains(name)) {
    throw UsageError("that service is in the host's configuration; remove it there, and reload");
  }
  end(name, "failed", "the service was removed before it was reachable");
  reply.send({{"removed", name}});
}

void HostControl::list(const Reply& reply) {
  Json services = Json::array();
  for (const std::string& name : host_.names()) {
    const Service& service = host_.require(name);
    const char* kind = added_.contains(name) ? "added" : "configured";
    services.push_back(
        {{"name", name},
         {"address", format_address(service.key())},
         {"kind", is_ephemeral(name) ? "ephemeral" : kind},
         {"reachable", !service.trouble() && !service.identity().terms().retirement}});
  }
  reply.send({{"services", services}});
}

void HostControl::allow(const Json& request, const Reply& reply) {
  const Setting given = fields(request);
  const std::string name = given["name"].word();
  const std::string client = read_name(given["client"]);
  const auto answer = [reply, client](const std::optional<Acknowledgement>& done) {
    reply.send({{"allowed", client}, {"published", done.has_value()}});
  };
  host_.allow(name, client, read_client_key(given["key"]), once_stored(reply, [=, this] {
                const auto added = added_.find(name);
                if (added != added_.end() && added->second.request.contains("key")) {
                  added->second.clients[client] = request["key"];
                }
                // The client stays on the list, even if the service is removed.
                reply.otherwise({{"allowed", client}, {"published", false}});
                Service* service = host_.find(name);
                if (service != nullptr && !service->standing_by()) service->publish(answer);
              }));
}

void HostControl::revoke(const Json& request, const Reply& reply) {
  const Setting given = fields(request);
  const std::string name = given["name"].word();
  const std::string client = given["client"].word();
  const auto answer = [reply, client](const std::vector<std::string>& unconfirmed) {
    reply.send({{"revoked", client}, {"unconfirmed", unconfirmed}});
  };
  host_.revoke(name, client, once_stored(reply, [=, this] {
                 Service* service = host_.find(name);
                 service != nullptr ? service->await_revocations(answer) : answer({});
               }));
  if (added_.contains(name)) added_.at(name).clients.erase(client);
}

}  // namespace lh
