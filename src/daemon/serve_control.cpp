#include "daemon/serve_control.h"

#include <fmt/format.h>

#include "acl/stored_decisions.h"
#include "base/error.h"
#include "base/log.h"
#include "control/answer.h"
#include "crypto/client_key_text.h"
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
    if (*failure == kLentMeanwhile) return reply.fail(kBeingReplaced, *failure);
    reply.fail(*failure == kDiskHung ? "timeout" : "failed", *failure);
  };
}

ClientDecisions decisions_in(const Json& bequest) {
  if (!bequest.contains("decisions")) return {};
  const std::string text = bequest["decisions"];
  Bytes stored(text.size() / 2);
  auto decisions = from_hex(text, stored) ? parse_decisions(stored) : std::nullopt;
  if (!decisions) throw Error("the running host's record of clients cannot be read");
  return std::move(*decisions);
}

Json revocation_outcome(const std::string& client, const RevocationReach& reach) {
  Json outcome{{"revoked", client}, {"unconfirmed", reach.unconfirmed}};
  if (!reach.forgotten.empty()) outcome["forgotten"] = reach.forgotten;
  std::vector<std::string> unknown;
  unknown.reserve(reach.unconfirmed.size() + 2);
  for (const std::string& id : reach.unconfirmed)
    unknown.push_back(fmt::format("instance {} has not answered that it has stored this", id));
  if (!reach.has_looked) unknown.emplace_back("no directory has said which other hosts there are");
  if (reach.owes_news)
    unknown.emplace_back("a process that this one has replaced is frozen, so wake it or kill it");
  if (unknown.empty()) return outcome;
  outcome.update(failure(
      "unconfirmed",
      fmt::format("'{}' is shut out on this host, but may still be served by another: {}. Repeat "
                  "this once all hosts are in touch{}",
                  client, fmt::join(unknown, "; "),
                  reach.has_looked ? ", or with --forget-silent if those are gone for good" : "")));
  return outcome;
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
  server.handle("revoke", {"name", "client", "forget-silent"},
                std::bind_front(&HostControl::revoke, this));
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
    if (added.ephemeral) continue;
    Json& one = all.emplace_back(Json{{"request", added.request}, {"clients", Json::object()}});
    // Any other has them on the disk.
    if (!host_.config_of(name).key) continue;
    const AclStore& clients = *host_.clients_of(name);
    for (const auto& [client, key] : clients.list().allowed())
      one["clients"][client] = format_client_key(key);
    one["decisions"] = to_hex(stored_form(clients.record()->decisions()));
  }
  return all;
}

void HostControl::inherit(const Json& bequest) {
  for (const Json& one : bequest) {
    ServiceConfig config = read_added(one.at("request"));
    config.replaces = true;
    // It has since been put in the configuration.
    if (const Service* configured = host_.find(config.name)) {
      if (!config.key || IdentityKey(*config.key).public_key() == configured->key()) continue;
      throw Error(
          fmt::format("a service with another key was added under the name '{}'", config.name));
    }
    GuestList guests;
    const Setting table = fields({{"clients", one.at("clients")}});
    for (const Setting& client : table["clients"].members)
      guests[client.name] = read_client_key(client);
    host_.inherit(config, std::move(guests), decisions_in(one));
    added_.try_emplace(config.name, loop_, Reply({}, 0)).first->second.request = one.at("request");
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
  added.limit.start_at(deadline, [this, name] {
    // A reload with later keys makes the service anew.
    const auto why = host_.require(name).trouble();
    end(name, "timeout", "the service was not added: " + why.value_or("too slow"));
  });
  if (!ephemeral) return;
  reply.on_hangup(added.lifetime.guard([this, name] { end(name, "failed", "its program left"); }));
}

bool note_retirement(Host& host, const std::string& name) {
  const bool retired = host.require(name).identity().terms().retirement.has_value();
  if (retired) log::info("service '{}' has published its retirement", name);
  return retired;
}

bool HostControl::reached(const std::string& name) {
  const auto added = added_.find(name);
  const bool retired = note_retirement(host_, name);
  if (added == added_.end()) return retired;
  if (retired) added->second.answer["retired"] = true;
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

void HostControl::end_superseded(const std::string& name, PollPauses pauses) {
  Service* service = host_.find(name);
  if (service == nullptr) return;
  host_.bar_all(name);
  // The others must hear that it is leaving, or `revoke` would wait for its answer in vain.
  if (!service->handed_over()) {
    Timer& again = ending_.try_emplace(name, loop_).first->second;
    const Duration pause = pauses.next();
    return again.start(pause, [=, this] { end_superseded(name, pauses); });
  }
  if (added_.contains(name)) return end(name, "failed", "the service's keys were superseded");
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
    services.push_back({{"name", name},
                        {"address", format_address(service.key())},
                        {"kind", is_ephemeral(name) ? "ephemeral" : kind},
                        {"reachable", service.reachable()}});
  }
  reply.send({{"services", services}});
}

void HostControl::allow(const Json& request, const Reply& reply) {
  const Setting given = fields(request);
  const std::string name = given["name"].word();
  const std::string client = read_name(given["client"]);
  const auto publish = [=, this](const RevocationReach& asked) {
    Json outcome{{"allowed", client}, {"published", false}};
    if (const auto doubt = asked.doubt_of_allow())
      outcome.update({{"unasked", asked.unconfirmed}, {"warning", *doubt}});
    // The client stays on the list, even if the service is removed.
    reply.otherwise(outcome);
    Service* service = host_.find(name);
    if (service == nullptr || service->standing_by()) return;
    service->publish([=, this](const std::optional<Acknowledgement>& done) mutable {
      if (host_.find(name) != nullptr && !host_.clients_of(name)->list().allowed().contains(client))
        return reply.fail("failed", kOvertaken);
      outcome["published"] = done.has_value();
      reply.send(outcome);
    });
  };
  host_.allow(name, {client, read_client_key(given["key"])},
              [=](const auto& failure, const RevocationReach& asked) {
                once_stored(reply, std::bind_front(publish, asked))(failure);
              });
}

void HostControl::revoke(const Json& request, const Reply& reply) {
  const Setting given = fields(request);
  const std::string name = given["name"].word();
  const std::string client = given["client"].word();
  const bool forget_silent = given.flag("forget-silent");
  const std::weak_ptr<AclStore> store = host_.clients_of(name);
  const auto key = std::make_shared<DhPublic>();
  const auto answer = [=](const RevocationReach& reach) {
    const auto clients = store.lock();
    if (!clients) return;
    const ClientRecord& record = *clients->record();
    if (!record.is_revoked(*key) || !record.revocations().has_common(*key))
      return reply.fail("failed",
                        "the client was allowed again meanwhile, here or on another host");
    const Json outcome = revocation_outcome(client, reach);
    if (outcome.contains("error")) return reply.send(outcome);
    // The revocation holds whatever becomes of this last write.
    reply.otherwise(outcome);
    clients->finish(client, [=](const auto& /*failure*/) { reply.send(outcome); });
  };
  *key = store.lock()->revoke(client, once_stored(reply, [=, this] {
                                // For a service that ends before it has heard from the others.
                                reply.otherwise(revocation_outcome(client, {}));
                                if (Service* service = host_.find(name))
                                  service->await_revocations(forget_silent, answer);
                              }));
}

}  // namespace lh
