#pragma once

#include <nlohmann/json.hpp>

#include "base/json.h"
#include "linux/process.h"

namespace lh {

// A replaced process of 0.4.0. It takes no news of its services, so its successors judge for it,
// and cut its whole drain short where a later release would end one service.
class OlderLender {
 public:
  // The lender that gave those terms over that connection, if it is one, or one that they name.
  // For the first, this asks for each service's `generation`, and adds it to the terms.
  static std::optional<OlderLender> find(const Path& state, int connection, Json& terms);
  // For the terms of the next replacement.
  void name_in(Json& terms) const;

  // Its status once it takes no more visitors. Until then any of its services may have some.
  void note_last_status(const Json& status);
  // Takes a request that Predecessors would send.
  void take(const Json& news) const;

 private:
  OlderLender(Process process, Json services)
      : process_(std::move(process)), services_(std::move(services)) {}

  Process process_;
  // By address.
  Json services_;
};

}  // namespace lh
