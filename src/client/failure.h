#pragma once

#include <string>

#include "base/bytes.h"
#include "base/time.h"

namespace lh {

// Every way in which a visit can fail.
enum class Fault : std::uint8_t {
  kNotFound,
  kBadDescriptor,
  kOffline,
  kRendezvousFailed,
  kKeyMissing,
  kKeyRejected,
  kBadAddress,
  kTimeout,
  kBusy,
  kNoQuorum,
  kRefused,
  kNotLantern,
  kClientFull,
  kOverloaded,
  kMaxValue = kOverloaded,
};

// How one fault is told through SOCKS, HTTP and JSON. docs/errors.md lists the same table.
struct FaultInfo {
  std::string_view name;
  std::uint8_t socks_reply;
  int http_status;
  // For people: a heading, what happened, and what to do.
  std::string_view title;
  std::string_view meaning;
  std::string_view advice;
};
const FaultInfo& describe(Fault fault);

struct Failure {
  Fault fault = Fault::kTimeout;
  // Whole sentences that add to the fault's meaning. They never hold an address.
  std::string detail;
  // With kBusy.
  std::chrono::seconds retry_after{};

  // The meaning, then the detail.
  std::string message() const;
};

}  // namespace lh
