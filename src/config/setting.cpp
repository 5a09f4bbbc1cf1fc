#include "config/setting.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <map>
#include <memory>

#include "base/error.h"
#include "crypto/text.h"
#include "roster/toml.h"
#include "system/this_process.h"

namespace lh {
namespace {

using Units = std::map<std::string_view, double>;

// A number times its unit, if it is not negative and fits in 63 bits.
std::optional<std::int64_t> quantity(std::string_view text, const Units& units) {
  double number = 0;
  const auto [rest, error] = std::from_chars(text.begin(), text.end(), number);
  const auto unit = units.find(trimmed({rest, text.end()}));
  if (error != std::errc() || unit == units.end()) return std::nullopt;
  const double product = number * unit->second;
  if (std::isnan(product) || product < 0 || product > 9e18) return std::nullopt;
  return std::llround(product);
}

Units byte_units() {
  return {{"", 1},         {"b", 1},    {"k", 1e3},   {"kb", 1e3},     {"m", 1e6},
          {"mb", 1e6},     {"g", 1e9},  {"gb", 1e9},  {"kib", 0x1p10}, {"mib", 0x1p20},
          {"gib", 0x1p30}, {"t", 1e12}, {"tb", 1e12}, {"tib", 0x1p40}};
}

std::string complaint(const std::string& origin, std::string_view why) {
  return origin.empty() ? std::string(why) : fmt::format("{}: {}", origin, why);
}

}  // namespace

void Setting::fail(std::string_view why) const { throw UsageError(complaint(origin, why)); }

void Setting::fail_for_now(std::string_view why) const { throw Error(complaint(origin, why)); }

const Setting* Setting::find(std::string_view member) const {
  const Setting* found = nullptr;
  for (const Setting& each : members) {
    if (each.name != member) continue;
    if (found != nullptr) each.fail("takes one value, and was given several");
    found = &each;
  }
  return found;
}

const Setting& Setting::operator[](std::string_view member) const {
  const Setting* found = find(member);
  if (found == nullptr) fail(fmt::format("'{}' is missing", member));
  return *found;
}

std::vector<Setting> Setting::all(std::string_view member) const {
  std::vector<Setting> found;
  std::copy_if(members.begin(), members.end(), std::back_inserter(found),
               [&](const Setting& each) { return each.name == member; });
  return found;
}

bool Setting::flag(std::string_view member) const {
  const Setting* found = find(member);
  if (found == nullptr) return false;
  const std::string truth = found->word();
  if (truth != "true" && truth != "false") found->fail("must be true or false");
  return truth == "true";
}

void Setting::allow_only(const std::vector<std::string_view>& known) const {
  if (value) fail("must be a table");
  for (const Setting& each : members) {
    if (std::find(known.begin(), known.end(), each.name) == known.end()) {
      each.fail(fmt::format("unknown key; the keys here are {}", fmt::join(known, ", ")));
    }
  }
}

const std::string& Setting::text() const {
  if (!value) fail("must be a value, not a table");
  if (value->find('\0') != std::string::npos) fail("must not hold a zero byte");
  return *value;
}

std::string Setting::word() const { return lower_case(trimmed(text())); }

std::uint64_t Setting::number(std::uint64_t least, std::uint64_t most) const {
  const std::string_view digits = trimmed(text());
  std::uint64_t result = 0;
  const auto [rest, error] = std::from_chars(digits.begin(), digits.end(), result);
  if (error != std::errc() || rest != digits.end() || result < least || result > most) {
    fail(fmt::format("'{}' is not a whole number from {} to {}", text(), least, most));
  }
  return result;
}

std::chrono::seconds Setting::duration() const {
  const auto count = parse_duration(word());
  if (!count) fail(fmt::format("'{}' is not a length of time, such as 90s, 10m or 4h", text()));
  return *count;
}

std::uint64_t Setting::size() const {
  const auto count = quantity(word(), byte_units());
  if (!count) fail(fmt::format("'{}' is not a size, such as 500MB or 2GiB", text()));
  return *count;
}

std::uint64_t Setting::rate() const {
  std::string spelt = word();
  if (spelt.ends_with("/s")) spelt.resize(spelt.size() - 2);
  // Whoever mixes cases means B for bytes and b for bits, and kb is the standard kilobit.
  const auto has = [this](std::string_view unit) { return text().find(unit) != std::string::npos; };
  if (has("Bps")) spelt.resize(spelt.rfind("ps"));
  constexpr std::array kBits{"kb", "Kb", "Mb", "Gb", "Kib", "Mib", "Gib"};
  if (spelt.ends_with('b') && std::ranges::any_of(kBits, has)) spelt += "it";
  Units units = byte_units();
  units.insert({{"kbit", 1e3 / 8}, {"mbit", 1e6 / 8}, {"gbit", 1e9 / 8}});
  units.insert({{"kibit", 0x1p7}, {"mibit", 0x1p17}, {"gibit", 0x1p27}});
  units.insert({{"kbps", 1e3 / 8}, {"mbps", 1e6 / 8}, {"gbps", 1e9 / 8}});
  const auto count = quantity(spelt, units);
  if (!count) fail(fmt::format("'{}' is not a rate, such as 10MB/s or 80Mbit/s", text()));
  return *count;
}

Path Setting::path() const {
  if (text().empty()) fail("the path is empty");
  const Path home = home_folder();
  if (text().starts_with("~/") && !home.empty()) return home / text().substr(2);
  return absolute(folder / text());
}

Endpoint Setting::endpoint() const {
  if (const auto literal = Endpoint::parse(word())) return *literal;
  try {
    return resolve(host_name().value_or(HostName())).front();
  } catch (const Error& error) {
    fail_for_now(error.what());
  }
}

std::optional<HostName> Setting::host_name() const {
  const std::string spelt = word();
  if (Endpoint::parse(spelt)) return std::nullopt;

  const std::size_t colon = spelt.rfind(':');
  const std::string host = spelt.substr(0, colon);
  // Without a letter it is a mistyped IP address, which the resolver would guess at.
  if (colon == std::string::npos || host.find_first_of(":/[ ") != std::string::npos ||
      std::none_of(host.begin(), host.end(), [](char c) { return c >= 'a' && c <= 'z'; })) {
    fail(
        fmt::format("'{}' is not HOST:PORT, such as 192.0.2.1:9400 or [2001:db8::1]:9400", text()));
  }
  if (host.ends_with(".lantern") || host.ends_with(".lantern.")) {
    fail("a .lantern address cannot be used here");
  }
  const auto port = static_cast<std::uint16_t>(part(spelt.substr(colon + 1)).number(0, 65535));
  return HostName{host, port};
}

std::uint32_t Setting::user() const {
  const std::string typed(trimmed(text()));
  if (const auto user = user_named(typed)) return *user;
  if (typed.find_first_not_of("0123456789") != std::string::npos) fail("there is no such user");
  return static_cast<std::uint32_t>(number(0, UINT32_MAX - 1));
}

std::pair<Setting, Setting> Setting::pair(std::string_view form) const {
  const std::string_view whole = text();
  const std::size_t equals = whole.find('=');
  if (equals == std::string_view::npos) fail(fmt::format("expected {}", form));
  return {part(whole.substr(0, equals)), part(whole.substr(equals + 1))};
}

Setting Setting::part(std::string_view text) const {
  return {.name = name, .value = std::string(trimmed(text)), .origin = origin, .folder = folder};
}

}  // namespace lh
