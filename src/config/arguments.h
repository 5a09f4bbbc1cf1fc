#pragma once

#include "config/setting.h"

namespace lh {

// A flag, which is also a key of the configuration file.
struct Option {
  enum Kind {
    kValue,      // --name VALUE
    kList,       // the same, any number of times
    kSwitch,     // --name
    kOperand,    // VALUE, by position
    kOperands,   // VALUE..., all that remain
    kFileTable,  // [[name]], in a configuration file alone
  };
  // Without dashes. Settings are found by it.
  std::string name;
  // What help calls the value.
  std::string placeholder;
  std::string help;
  Kind kind = kValue;
  // Used when neither a flag nor the file gives a value.
  std::string fallback;
  bool required = false;

  // "--name", or an operand's placeholder.
  std::string label() const;
  // The help, with the default.
  std::string description() const;
};

// What a command was given: its flags, over its --config file, over the fallbacks.
class Arguments : public Setting {
 public:
  Arguments(std::vector<Option> options, Setting flags);
  // The same flags over the file as it is now. Throws UsageError.
  Arguments reread() const { return {options_, flags_}; }
  // Also if any but these options has changed.
  Arguments reread(const std::vector<std::string_view>& changeable) const;
  // Whether one of the others has. Throws UsageError for a mistake in the file.
  bool needs_restart(const std::vector<std::string_view>& changeable) const;

 private:
  const Option* first_change(const Arguments& now,
                             const std::vector<std::string_view>& changeable) const;

  std::vector<Option> options_;
  Setting flags_;
};

// Where the daemons of one role ("relay", "authority", "host" or "client") keep their state.
Path default_state(std::string_view role);

// --config and --log-level.
std::vector<Option> common_options();
// --state and --network, with defaults in the XDG folders, and --json.
Option state_option(std::string_view role);
Option network_option();
Option json_option();
// For the commands that found a network.
Option period_option();

// --source, for clients and hosts, and the address that it gives.
Option source_option();
std::optional<Endpoint> read_source(const Setting& arguments);

}  // namespace lh
