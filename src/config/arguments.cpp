#include "config/arguments.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/error.h"
#include "system/system_loop.h"
#include "system/this_process.h"

namespace lh {
namespace {

Path own_place(const Path& home, std::string_view name) {
  return home.empty() ? Path() : home / "lanternhouse" / name;
}

Setting checked_config(const Setting& flags, const std::vector<Option>& options) {
  const Setting* file = flags.find("config");
  if (file == nullptr) return {};
  std::vector<std::string_view> keys;
  for (const Option& option : options) {
    if (option.name != "config") keys.emplace_back(option.name);
  }
  Setting config = read_config(file->text());
  config.allow_only(keys);
  return config;
}

std::vector<std::string> values_of(const Option& option, const Setting& arguments) {
  if (option.kind == Option::kSwitch) return {arguments.flag(option.name) ? "true" : "false"};
  std::vector<std::string> values;
  for (const Setting& value : arguments.all(option.name)) values.push_back(value.text());
  return values;
}

}  // namespace

std::string Option::label() const {
  return kind == kOperand || kind == kOperands ? placeholder : "--" + name;
}

std::string Option::description() const {
  if (!fallback.empty()) return help + " (default: " + fallback + ")";
  return required ? help + " (required)" : help;
}

Arguments::Arguments(std::vector<Option> options, Setting flags)
    : options_(std::move(options)), flags_(std::move(flags)) {
  const Setting config = checked_config(flags_, options_);
  for (const Option& option : options_) {
    std::vector<Setting> given = flags_.all(option.name);
    if (given.empty()) given = config.all(option.name);
    if (given.empty() && !option.fallback.empty()) {
      given.push_back({.name = option.name, .value = option.fallback, .origin = option.label()});
    }
    if (given.empty() && option.required) fail(fmt::format("{} is required", option.label()));
    members.insert(members.end(), given.begin(), given.end());
  }
}

const Option* Arguments::first_change(const Arguments& now,
                                      const std::vector<std::string_view>& changeable) const {
  for (const Option& option : options_) {
    if (std::ranges::count(changeable, option.name) > 0) continue;
    if (values_of(option, now) != values_of(option, *this)) return &option;
  }
  return nullptr;
}

Arguments Arguments::reread(const std::vector<std::string_view>& changeable) const {
  Arguments now = reread();
  if (const Option* option = first_change(now, changeable)) {
    const std::vector<Setting> given = now.all(option->name);
    (given.empty() ? now : given.front())
        .fail(fmt::format("'{}' has changed, which takes a restart", option->name));
  }
  return now;
}

bool Arguments::needs_restart(const std::vector<std::string_view>& changeable) const {
  return first_change(reread(), changeable) != nullptr;
}

Path default_state(std::string_view role) { return own_place(state_home(), role); }

std::vector<Option> common_options() {
  return {{"config", "FILE", "A TOML file of these options; flags override it"},
          {"log-level", "LEVEL", "debug, info, warning or error", Option::kValue, "info"}};
}

Option state_option(std::string_view role) {
  return {.name = "state",
          .placeholder = "DIR",
          .help = fmt::format("The {}'s state folder", role),
          .fallback = default_state(role).string(),
          .required = true};
}

Option network_option() {
  const Path own = own_place(config_home(), "network.toml");
  // A file of the user's that cannot be read is an error, and no reason to join another network.
  std::error_code unknown;
  const bool lacks_own =
      symlink_status(own, unknown).type() == std::filesystem::file_type::not_found;
  const bool is_built_in = lacks_own && exists(built_in_network(), unknown);
  return {.name = "network",
          .placeholder = "FILE",
          .help = "The file that names the network's authorities",
          .fallback = (is_built_in ? built_in_network() : own).string(),
          .required = true};
}

Option source_option() {
  return {"source", "IP", "Which of this machine's addresses to reach the network from"};
}

std::optional<Endpoint> read_source(const Setting& arguments) {
  const Setting* given = arguments.find("source");
  if (given == nullptr) return std::nullopt;
  const std::string ip = given->word();
  const bool bare_v6 = ip.find(':') != std::string::npos && !ip.starts_with('[');
  const auto source = Endpoint::parse(bare_v6 ? "[" + ip + "]:0" : ip + ":0");
  if (!source) given->fail("give an IP address with no port, such as 192.0.2.1");
  if (!can_dial_from(*source)) given->fail_for_now("this machine does not have that address");
  return source;
}

Option period_option() {
  return {"period", "TIME", "How often services move to new directories", Option::kValue, "4h"};
}

Option json_option() {
  return {.name = "json", .help = "Print one JSON object", .kind = Option::kSwitch};
}

}  // namespace lh
