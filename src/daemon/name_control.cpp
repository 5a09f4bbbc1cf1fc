// The client's side of the `name` commands.
#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "base/error.h"
#include "control/answer.h"
#include "crypto/suffix.h"
#include "daemon/visiting.h"

namespace lh {
namespace {

// With or without ".lantern". The store refuses what is no name.
std::string requested_name(const Json& request, const char* field) {
  const std::string given = request.value(field, "");
  return lantern_stem(given).value_or(lower_case(trimmed(given)));
}

Json name_json(const std::string& stem, const ServiceKey& service) {
  return {{"name", stem + ".lantern"}, {"address", format_address(service)}};
}

Json list_json(const NameStore::Entry& entry, const ListFollower& lists) {
  Json list{{"label", entry.name},
            {"address", format_address(entry.service)},
            {"serial", entry.list.serial},
            {"count", entry.list.entries.size()}};
  if (const auto failure = lists.failure(entry.name)) list["trouble"] = failure->message;
  return list;
}

Json everything(const NameStore& store, const ListFollower& lists) {
  Json all{{"names", Json::array()}, {"lists", Json::array()}};
  for (const auto& [name, entry] : store.entries()) {
    if (!entry.is_list()) {
      all["names"].push_back(name_json(name, entry.service));
      continue;
    }
    all["lists"].push_back(list_json(entry, lists));
    for (const NameList::Entry& listed : entry.list.entries) {
      all["names"].push_back(name_json(fmt::format("{}.{}", listed.name, name), listed.service));
    }
  }
  return all;
}

// It fails as the first list does that has failed.
Json refreshed(const NameStore& store, const ListFollower& lists) {
  Json answer{{"lists", Json::array()}};
  for (const auto& [label, entry] : store.entries()) {
    if (!entry.is_list()) continue;
    answer["lists"].push_back(list_json(entry, lists));
    const auto failed = lists.failure(label);
    if (!failed || answer.contains("error")) continue;
    answer.update(failure(
        failed->error, fmt::format("the list '{}' was not updated: {}", label, failed->message)));
  }
  return answer;
}

DiskDone answering(const Reply& reply, const Json& answer) {
  return [reply, answer](const std::optional<std::string>& failure) {
    failure ? reply.fail("failed", *failure) : reply.send(answer);
  };
}

void answer_own_names(ControlServer& control, NameStore& store) {
  control.handle("name-add", {"name", "address"}, [&](const Json& request, const Reply& reply) {
    const std::string name = requested_name(request, "name");
    const auto service = requested_service(request, reply);
    if (service) store.add(name, *service, answering(reply, name_json(name, *service)));
  });
  control.handle("name-remove", {"name"}, [&](const Json& request, const Reply& reply) {
    const std::string name = requested_name(request, "name");
    store.remove(name, NameStore::Kind::kOwn, answering(reply, {{"removed", name}}));
  });
}

std::optional<Failure> objection_to(const std::string& label, const Origin& origin,
                                    const ListFollower& lists) {
  if (!lists.is_stale(label)) return std::nullopt;
  if (origin.is_asleep()) return Failure{Fault::kAsleep};
  if (const auto last = lists.failure(label); !last || !last->is_cut_off)
    return Failure{Fault::kStaleList};
  return Failure{.fault = Fault::kTimeout,
                 .detail = "The client cannot reach the network to check this name's list."};
}

KnownNames::Wait wait_for_list(Origin& origin, ListFollower& lists, const NameParts& name) {
  if (!lists.is_stale(name.back())) return nullptr;
  return [&, label = name.back()](const KnownNames::Settled& settled) {
    const Task answer = [&, label, settled] { settled(objection_to(label, origin, lists)); };
    const bool may_end = !origin.is_asleep() && lists.is_unchecked(label);
    may_end ? lists.after_next_try(label, answer) : origin.loop().defer(answer);
  };
}

}  // namespace

void answer_names(ControlServer& control, Client& client, NameStore& store, ListFollower& lists) {
  client.set_names({std::bind_front(&NameStore::resolve, &store),
                    std::bind_front(wait_for_list, std::ref(client.origin()), std::ref(lists))});
  client.on_sleep = [&] { lists.end_all_waits(); };
  client.origin().on_returned = [&] { lists.restart_checks(); };
  const auto on_resolve = [](const ServiceKey& service, const Json& /*request*/,
                             const Reply& reply) {
    reply.send({{"address", format_address(service)}});
  };
  control.handle("resolve", {"address"}, by_name(client, on_resolve));
  answer_own_names(control, store);
  control.handle("name-follow", {"label", "address"}, [&](const Json& request, const Reply& reply) {
    const std::string label = requested_name(request, "label");
    const auto publisher = requested_service(request, reply);
    if (!publisher) return;
    const auto done = [&, reply, label](const std::optional<ListFailure>& failure) {
      if (failure) return reply.fail(failure->error, failure->message);
      if (!store.entries().contains(label)) return reply.fail("failed", "it was just unfollowed");
      reply.send(list_json(store.entries().at(label), lists));
    };
    reply.on_hangup(lists.follow(label, *publisher, done));
  });
  control.handle("name-unfollow", {"label"}, [&](const Json& request, const Reply& reply) {
    const std::string label = requested_name(request, "label");
    lists.unfollow(label, answering(reply, {{"unfollowed", label}}));
  });
  control.handle("name-refresh", {}, [&](const Json& /*request*/, const Reply& reply) {
    store.require_readable();
    lists.refresh([&, reply] { reply.send(refreshed(store, lists)); });
  });
  control.handle("name-list", {}, [&](const Json& /*request*/, const Reply& reply) {
    store.require_readable();
    reply.send(everything(store, lists));
  });
}

}  // namespace lh
