#include "keys/config.h"

#include "directory/any_key.h"

namespace lh {

bool is_private(const ServiceConfig& config) {
  return config.clients && !admits_any_key(config.clients);
}

bool is_service_name(std::string_view name) {
  return !name.empty() && name.size() <= 64 &&
         name.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789-_") == std::string_view::npos;
}

}  // namespace lh
