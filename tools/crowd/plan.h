#pragma once

#include "cli/command.h"
#include "crypto/signing.h"
#include "roster/network_file.h"
#include "system/system_loop.h"

// What every process of a run can work out alone, so that machines need exchange nothing.
namespace lh::crowd {

// The keys of a run follow from its name. Anyone who knows that can make them.
class Keys {
 public:
  explicit Keys(const Arguments& arguments);
  static Option option();

  Secret authority(std::uint32_t number) const { return secret("crowd authority", number); }
  Secret service(std::uint32_t number) const { return secret("crowd service", number); }
  ServiceKey address(std::uint32_t number) const;

 private:
  Secret secret(std::string_view label, std::uint32_t number) const;

  Secret root_;
};

inline constexpr std::uint32_t kMostServices = 10'000'000;
inline constexpr std::uint16_t kPort = 80;

// Throws UsageError unless it is a test network.
NetworkFile load_test_network(const Arguments& arguments);
// Returns after SIGTERM or SIGINT.
void run_until_stopped(SystemLoop& loop);

Command found_command();
Command address_command();
Command host_command();
Command site_command();
Command visit_command();

}  // namespace lh::crowd
