#include "cli/visiting.h"

#include <nlohmann/json.hpp>

#include "cli/answer.h"

namespace lh {

Json failure_json(const Failure& failure) {
  const FaultInfo& info = describe(failure.fault);
  Json answer = lh::failure(info.name, failure.message());
  answer["advice"] = info.advice;
  if (failure.fault == Fault::kBusy) answer["retry_after"] = failure.retry_after.count();
  return answer;
}

std::optional<ServiceKey> requested_service(const Json& request, const Reply& reply) {
  const auto destination = destination_of({}, request.value("address", ""), 0);
  if (const auto* good = std::get_if<Destination>(&destination)) return good->visitor.service;
  const Failure& failure = std::get<Failure>(destination);
  // Here nothing but an address was meant, so any other name is a mistyped one.
  reply.send(failure_json({Fault::kBadAddress, failure.detail}));
  return std::nullopt;
}

Json address_request(std::string_view command, const Setting& typed) {
  std::string text = typed.word();
  Json request{{"command", command}};
  for (const auto& [scheme, port] : {std::pair("http://", 80), std::pair("https://", 443)}) {
    if (!text.starts_with(scheme)) continue;
    text.erase(0, std::string_view(scheme).size());
    request["port"] = port;
  }
  text = text.substr(0, text.find('/'));
  const std::size_t colon = text.find(':');
  if (colon != std::string::npos) {
    request["port"] = typed.part(text.substr(colon + 1)).number(1, 65535);
  }
  request["address"] = text.substr(0, colon);
  return request;
}

}  // namespace lh
