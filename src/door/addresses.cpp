#include "door/addresses.h"

#include <nlohmann/json.hpp>

#include "base/error.h"
#include "base/log.h"

namespace lh {

Option address_operand() {
  return {.name = "address",
          .placeholder = "ADDRESS",
          .help = "The service's .lantern address",
          .kind = Option::kOperand,
          .required = true};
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

std::unique_ptr<Listener::Port> listen_for_owner(Loop& loop, const Listener::Accepted& accepted) {
  auto port = loop.listen(any_loopback_port(), [accepted](std::unique_ptr<Socket> socket) {
    if (is_owner_or_root(socket->user())) accepted(std::move(socket));
  });
  port->limit_unread();
  return port;
}

Endpoint application_endpoint(const Setting& setting) {
  const std::string word = setting.word();
  const bool bare_port = word.find_first_not_of("0123456789") == std::string::npos;
  const Endpoint endpoint =
      bare_port ? *Endpoint::parse(fmt::format("127.0.0.1:{}", setting.number(1, 65535)))
                : setting.endpoint();
  if (!endpoint.is_loopback()) {
    log::warning("the {} port is open to other machines, and its traffic with them is not hidden",
                 setting.name);
  }
  return endpoint;
}

std::optional<std::uint16_t> requested_port(const Json& request) {
  if (!request.contains("port")) return std::nullopt;
  const Json& given = request["port"];
  if (!given.is_number_unsigned() || given < 1 || given > 65535) {
    throw UsageError("the port must be a number from 1 to 65535");
  }
  return given.get<std::uint16_t>();
}

}  // namespace lh
