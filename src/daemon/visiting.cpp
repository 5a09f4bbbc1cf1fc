#include "daemon/visiting.h"

#include <fmt/core.h>

#include <cmath>
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "control/answer.h"
#include "crypto/client_key_text.h"
#include "crypto/key_file.h"
#include "daemon/setting_values.h"
#include "door/borrowed_numbers.h"
#include "wire/codec.h"

namespace lh {
namespace {

double rounded_seconds(Duration span) { return std::round(in_seconds(span) * 1e4) / 1e4; }

Json report_json(const Check::Report& report) {
  Json answer = report.failure ? failure_json(*report.failure) : Json::object();
  if (report.failure) answer["failed_step"] = report.failed_step;
  answer["steps"] = Json::array();
  Duration total{};
  for (const Check::Step& step : report.steps) {
    answer["steps"].push_back({{"step", step.name}, {"seconds", rounded_seconds(step.took)}});
    total += step.took;
  }
  if (!report.failure) answer["seconds"] = rounded_seconds(total);
  answer["attempts"] = report.attempts;
  if (report.descriptor) {
    answer["instance"] = to_hex(wire::encode(report.instance));
    answer["period"] = static_cast<std::uint64_t>(report.descriptor->period);
    answer["signer"] = to_hex(report.descriptor->signer.bytes);
  }
  return answer;
}

Json result_json(const LookupResult& result) {
  Json directories = Json::array();
  for (const NodeId& seat : result.seats) directories.push_back(to_text(seat));
  return {{"period", static_cast<std::uint64_t>(result.found.period)},
          {"revision", result.found.revision},
          {"digest", to_hex(result.found.digest.bytes)},
          {"expires", result.found.expires.time_since_epoch() / 1s},
          {"k", result.k},
          {"directories", directories},
          {"later_unknown", result.later_unknown}};
}

void lend(AddressNumbers& numbers, std::uint32_t count, const Reply& reply) {
  reply.attempt([&] {
    if (const auto first = numbers.take(count)) return reply.send({{"first", *first}});
    reply.hold(numbers.await([&numbers, count, reply] { lend(numbers, count, reply); }));
  });
}

}  // namespace

Json failure_json(const Failure& failure) {
  const FaultInfo& info = describe(failure.fault);
  Json answer = lh::failure(info.name, failure.message());
  answer["advice"] = info.advice;
  if (failure.fault == Fault::kBusy) answer["retry_after"] = failure.retry_after.count();
  if (!failure.moved_to.empty()) answer["moved_to"] = failure.moved_to;
  return answer;
}

std::optional<ServiceKey> requested_service(const Json& request, const Reply& reply,
                                            const Resolver& names) {
  const auto destination = destination_of({}, request.value("address", ""), 0, names);
  if (const auto* good = std::get_if<Destination>(&destination)) return good->visitor.service;
  Failure failure = std::get<Failure>(destination);
  // Here nothing outside .lantern was meant, so any other host is a mistyped address.
  if (failure.fault == Fault::kNotLantern) failure.fault = Fault::kBadAddress;
  reply.send(failure_json(failure));
  return std::nullopt;
}

void once_known(const KnownNames& names, const std::string& host, const Reply& reply,
                const Task& work) {
  const KnownNames::Wait wait = names.wait_for(host);
  if (!wait) return work();
  wait([reply, work](const std::optional<Failure>& failure) {
    failure ? reply.send(failure_json(*failure)) : reply.attempt(work);
  });
}

ControlServer::Handler by_name(Client& client, const ServiceHandler& handler) {
  return [&client, handler](const Json& request, const Reply& reply) {
    once_known(client.names(), request.value("address", ""), reply, [=, &client] {
      const auto service = requested_service(request, reply, client.names().resolve);
      if (service) handler(*service, request, reply);
    });
  };
}

void answer_fetches(ControlServer& control, Client& client) {
  const auto on_fetch = [&client](const ServiceKey& service, const Json& /*request*/,
                                  const Reply& reply) {
    auto fetch = client.fetch(service);
    fetch->on_found = [reply](const LookupResult& result) { reply.send(result_json(result)); };
    fetch->on_failed = [reply](const Failure& failure) { reply.send(failure_json(failure)); };
    reply.hold(std::move(fetch));
  };
  control.handle("fetch", {"address", "port"}, by_name(client, on_fetch));
}

void answer_checks(ControlServer& control, Client& client) {
  const auto on_check = [&client](const ServiceKey& service, const Json& request,
                                  const Reply& reply) {
    auto check = client.check(service, requested_port(request));
    check->on_done = [reply](const Check::Report& report) { reply.send(report_json(report)); };
    reply.hold(std::move(check));
  };
  control.handle("check", {"address", "port"}, by_name(client, on_check));
}

void answer_keys(ControlServer& control, Keyring& keyring) {
  const auto on_key = [&keyring](const Json& request, const Reply& reply) {
    const auto service = requested_service(request, reply);
    if (!service) return;
    std::optional<Secret> wanted;
    if (request.contains("secret"))
      wanted = read_secret({.value = request["secret"].get<std::string>(), .origin = "secret"});
    const bool ephemeral = request.value("ephemeral", false);
    if (request.value("forget", false)) {
      if (wanted || ephemeral) throw UsageError("forget: goes with nothing but the address");
      return keyring.forget(*service, [reply](const auto& failure, Keyring::Erasure erasure) {
        failure
            ? reply.fail("failed", *failure)
            : reply.send({{"forgotten", erasure.had_one}, {"stored_left", erasure.stored_left}});
      });
    }
    const Keyring::Added answer = [=, &keyring](const auto& failure, const DhPublic& key) {
      if (failure) return reply.fail("failed", *failure);
      Json added{{"key", format_client_key(key)}};
      if (!ephemeral && keyring.holds(*service)) added["ephemeral"] = true;
      reply.send(added);
    };
    if (ephemeral) return answer(std::nullopt, keyring.hold(*service, wanted));
    keyring.store(*service, wanted, answer);
  };
  control.handle("key", {"address", "secret", "ephemeral", "forget"}, on_key);
}

void answer_address_numbers(ControlServer& control, Client& client) {
  control.handle("address-numbers", {"count"}, [&](const Json& request, const Reply& reply) {
    const Json count = request.value("count", Json());
    if (!count.is_number_unsigned() || count < 1 || count > BorrowedNumbers::kMostAtOnce) {
      throw UsageError(
          fmt::format("the count must be a number from 1 to {}", BorrowedNumbers::kMostAtOnce));
    }
    lend(client.address_numbers(), count.get<std::uint32_t>(), reply);
  });
}

}  // namespace lh
