#pragma once

#include <string>

#include "base/bytes.h"
#include "base/random.h"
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
  kUpgrade,
  kAsleep,
  kRetired,
  kUnknownName,
  kStaleList,
  kMaxValue = kStaleList,
};

// How one fault is told through SOCKS, HTTP and JSON. docs/errors.md lists the same table.
struct FaultInfo {
  std::string_view name;
  // One of RFC 1928's, and one that tells more but that some libraries take for success.
  std::uint8_t socks_reply;
  std::uint8_t extended_socks_reply;
  int http_status;
  // For people: a heading, what happened, and what to do.
  std::string_view title;
  std::string_view meaning;
  std::string_view advice;
};
const FaultInfo& describe(Fault fault);

struct Failure {
  Fault fault = Fault::kTimeout;
  // What is wrong at this end, in whole sentences. A path or a clock's error identifies the
  // machine, so this must go nowhere that a site's scripts can read.
  std::string trouble;
  // With kBusy.
  std::chrono::seconds retry_after{};
  // Whole sentences about the request. They never hold an address.
  std::string detail;
  // With kRetired: the address that the notice names, if any. It is for people to read, and is
  // never followed, since a thief of the identity key can name one too.
  std::string moved_to;

  // The meaning, then the detail or the new address.
  std::string public_message() const;
  // And then the trouble.
  std::string message() const;
};

// For a service that has asked for that long a pause.
Failure busy_failure(Random& random, Duration pause = {});

}  // namespace lh
