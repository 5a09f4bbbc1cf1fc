#include "launcher/pasted_url.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <utility>

#include "base/error.h"
#include "crypto/address.h"
#include "crypto/suffix.h"
#include "names/name.h"

namespace lh::launcher {
namespace {

using namespace std::string_view_literals;

// White space, and what editors put where a long word may break or change direction.
constexpr std::array kUnseen{" "sv,      "\t"sv,     "\r"sv,     "\n"sv,     "\0"sv,
                             "\u00a0"sv, "\u00ad"sv, "\u200b"sv, "\u200c"sv, "\u200d"sv,
                             "\u200e"sv, "\u200f"sv, "\u2060"sv, "\u3000"sv, "\ufeff"sv};
constexpr auto kPairs =
    std::to_array<std::pair<std::string_view, std::string_view>>({{"<", ">"},
                                                                  {"(", ")"},
                                                                  {"[", "]"},
                                                                  {"{", "}"},
                                                                  {"\"", "\""},
                                                                  {"'", "'"},
                                                                  {"`", "`"},
                                                                  {"“", "”"},
                                                                  {"‘", "’"},
                                                                  {"„", "“"},
                                                                  {"«", "»"},
                                                                  {"「", "」"},
                                                                  {"（", "）"}});
// These end a sentence.
constexpr std::string_view kStops = ".,;:!";

std::string without_unseen(std::string_view text) {
  std::string seen;
  while (!text.empty()) {
    const auto* unseen =
        std::ranges::find_if(kUnseen, [&](auto it) { return text.starts_with(it); });
    if (unseen == kUnseen.end()) seen += text.front();
    text.remove_prefix(unseen == kUnseen.end() ? 1 : unseen->size());
  }
  return seen;
}

// Without its line breaks, and the space and a mail's quoting marks around them.
std::string unfolded(std::string_view text) {
  std::string line;
  while (!text.empty()) {
    const std::size_t end = std::min(text.find_first_of("\r\n"), text.size());
    line += trimmed(text.substr(0, end));
    text.remove_prefix(std::min(text.find_first_not_of("\r\n\t >", end), text.size()));
  }
  return line;
}

std::string_view without_stops(std::string_view text) {
  return text.substr(0, text.find_last_not_of(kStops) + 1);
}

// A closing bracket with no opening one in front is left, since a path may end with it.
std::string_view unwrapped(std::string_view text) {
  for (std::size_t before = 0; std::exchange(before, text.size()) != text.size();) {
    for (const std::string_view unseen : kUnseen) {
      if (text.starts_with(unseen)) text.remove_prefix(unseen.size());
      if (text.ends_with(unseen)) text.remove_suffix(unseen.size());
    }
    if (text.starts_with('>')) text.remove_prefix(1);
    for (const auto& [opening, closing] : kPairs) {
      if (!text.starts_with(opening)) continue;
      text.remove_prefix(opening.size());
      if (const std::string_view rest = without_stops(text); rest.ends_with(closing)) {
        text = rest.substr(0, rest.size() - closing.size());
      }
    }
  }
  return text;
}

std::string_view take_scheme(std::string_view& text) {
  for (const std::string_view scheme : {"http://", "https://"}) {
    if (lower_case(text.substr(0, scheme.size())) != scheme) continue;
    text.remove_prefix(scheme.size());
    return scheme;
  }
  return "http://";
}

void check_port(std::string_view digits) {
  std::uint16_t port = 0;
  const auto [end, error] = std::from_chars(digits.data(), digits.data() + digits.size(), port);
  if (error != std::errc() || end != digits.data() + digits.size() || port == 0) {
    throw UsageError("bad address: what follows its colon must be a port, from 1 to 65535");
  }
}

std::string mended_address(std::string host) {
  if (!host.ends_with(kLanternSuffix) && host.find('.') == std::string::npos &&
      host.size() > kLongestName) {
    host += kLanternSuffix;
  }
  // No address has a hyphen, so that came where it was wrapped.
  const std::size_t dot =
      host.rfind('.', host.size() - std::min(host.size(), kLanternSuffix.size() + 1));
  const std::string subdomains = host.substr(0, dot + 1);
  std::string address = host.substr(subdomains.size());
  std::erase(address, '-');
  require_address(address);
  return subdomains + address;
}

}  // namespace

SiteUrl read_pasted_url(std::string_view pasted) {
  const std::string joined = unfolded(pasted);
  std::string_view rest = unwrapped(joined);
  const std::string_view scheme = take_scheme(rest);
  const std::size_t path = std::min(rest.find_first_of("/?#"), rest.size());
  const std::string place(without_stops(without_unseen(rest.substr(0, path))));
  const std::size_t colon = std::min(place.find(':'), place.size());
  std::string host = lower_case(place.substr(0, colon));
  if (host.ends_with('.')) host.pop_back();
  if (host.empty()) throw UsageError("bad address: it is empty");
  const bool is_name = parse_name(host).has_value();
  if (!is_name) host = mended_address(host);
  // Or "user@" would pass for part of a subdomain.
  if (host.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789-_.") != std::string::npos) {
    throw UsageError("bad address: there is other text in front of it");
  }
  if (colon < place.size()) check_port(place.substr(colon + 1));
  return {std::string(scheme).append(host).append(place.substr(colon)).append(rest.substr(path)),
          is_name ? host : ""};
}

}  // namespace lh::launcher
