#include "service/identity.h"

#include <fmt/core.h>

#include "base/error.h"
#include "crypto/key_file.h"

namespace lh {
namespace {

constexpr std::string_view kKeyKind = "service";

Path key_file(const Path& state, const ServiceConfig& config) {
  return state / "keys" / (config.name + ".key");
}

}  // namespace

std::optional<Identity> Identity::find(const Path& state, const ServiceConfig& config) {
  const Path file = key_file(state, config);
  const auto seed = config.key ? config.key : load_key(file, kKeyKind);
  if (!seed && config.address) {
    throw UsageError(fmt::format("service '{}' names an address, but its key {} is missing",
                                 config.name, file.string()));
  }
  if (!seed) return std::nullopt;
  const Identity identity(*seed);
  if (config.address && *config.address != identity.key()) {
    throw UsageError(fmt::format("service '{}' names an address, but {} is the key of another",
                                 config.name, config.key ? "the key given" : file.string()));
  }
  return identity;
}

Identity Identity::create(const Path& state, const ServiceConfig& config) {
  return Identity(load_or_create_key(key_file(state, config), kKeyKind));
}

}  // namespace lh
