#pragma once

#include "cli/command.h"
#include "crypto/signing.h"
#include "roster/network_file.h"
#include "runtime/system_loop.h"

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

// Services are numbered by popularity, and dealt out to the hosts in turn. One more, the flooded
// service, comes after the last and has the host after the last to itself.
struct Population {
  std::uint32_t services = 0;
  std::uint32_t hosts = 0;

  static Population read(const Arguments& arguments);
  static std::vector<Option> options();

  std::uint32_t flooded() const { return services; }
  std::uint32_t host_of(std::uint32_t service) const {
    return service == flooded() ? hosts : service % hosts;
  }
  std::vector<std::uint32_t> services_of(std::uint32_t host) const;
};

inline constexpr std::uint16_t kPort = 80;

// Throws UsageError unless it is a test network.
NetworkFile load_test_network(const Arguments& arguments);
// A number that need not be whole.
double read_real(const Setting& setting);
// Returns after SIGTERM or SIGINT.
void run_until_stopped(SystemLoop& loop);

Command found_command();
Command address_command();
Command host_command();
Command visit_command();

}  // namespace lh::crowd
