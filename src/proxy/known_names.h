#pragma once

#include "names/name.h"
#include "proxy/failure.h"

namespace lh {

// The names that one way into a client may use.
struct KnownNames {
  using Settled = std::function<void(const std::optional<Failure>&)>;
  // Calls back once, and never before it returns.
  using Wait = std::function<void(Settled)>;

  // Empty unless `host` is a name that must not be resolved yet. A stored list may be months old,
  // and lead to an address that was seized, so its names wait for a fetch, and fail with it.
  Wait wait_for(std::string_view host) const {
    const auto name = wait ? parse_name(host) : std::nullopt;
    return name ? wait(*name) : nullptr;
  }

  Resolver resolve;
  std::function<Wait(const NameParts&)> wait;
};

}  // namespace lh
