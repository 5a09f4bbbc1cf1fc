#include "proxy/dialect.h"

#include <fmt/core.h>

#include "crypto/address.h"

namespace lh {

std::variant<Destination, Failure> destination_of(const Digest& identity, std::string_view name,
                                                  std::uint16_t port) {
  const auto parsed = parse_address(name);
  if (const auto* service = std::get_if<ServiceKey>(&parsed)) {
    return Destination{{identity, *service}, port};
  }
  const auto error = std::get<AddressError>(parsed);
  if (error == AddressError::kNotLantern) return Failure{Fault::kNotLantern};
  return Failure{.fault = Fault::kBadAddress,
                 .detail = fmt::format("The reason is that {}.", describe(error))};
}

}  // namespace lh
