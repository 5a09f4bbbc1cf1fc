#include "proxy/dialect.h"

#include <fmt/core.h>

#include "crypto/address.h"
#include "names/near_miss.h"

namespace lh {

std::variant<Destination, Failure> destination_of(const Digest& identity, std::string_view host,
                                                  std::uint16_t port, const Resolver& names) {
  if (const auto name = names ? parse_name(host) : std::nullopt) {
    const auto service = names(*name);
    if (!service) return Failure{Fault::kUnknownName};
    return Destination{{identity, *service}, port};
  }
  const auto parsed = parse_address(host);
  if (const auto* service = std::get_if<ServiceKey>(&parsed)) {
    return Destination{{identity, *service}, port};
  }
  const auto error = std::get<AddressError>(parsed);
  if (error == AddressError::kNotLantern && !is_near_miss(host)) return Failure{Fault::kNotLantern};
  return Failure{.fault = Fault::kBadAddress,
                 .detail = fmt::format("The reason is that {}.", describe(error))};
}

}  // namespace lh
