#include "launcher/pasted_url.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <locale>
#include <utility>

#include "base/error.h"
#include "crypto/address.h"
#include "crypto/suffix.h"
#include "crypto/unseen.h"
#include "names/name.h"
#include "names/near_miss.h"

namespace lh::launcher {
namespace {

// What a PDF or an East Asian keyboard has in place of a host's own characters.
constexpr auto kTypeset = std::to_array<std::pair<char32_t, std::string_view>>({{U'ﬀ', "ff"},
                                                                                {U'ﬁ', "fi"},
                                                                                {U'ﬂ', "fl"},
                                                                                {U'ﬃ', "ffi"},
                                                                                {U'ﬄ', "ffl"},
                                                                                {U'ﬆ', "st"},
                                                                                {U'\u2010', "-"},
                                                                                {U'\u2011', "-"},
                                                                                {U'。', "."},
                                                                                {U'．', "."},
                                                                                {U'…', "."}});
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
                                                                  {"»", "«"},
                                                                  {"*", "*"},
                                                                  {"【", "】"},
                                                                  {"「", "」"},
                                                                  {"（", "）"}});
// These end a sentence.
constexpr std::string_view kStops = ".,;:!";

std::string_view without_unseen_ends(std::string_view text) {
  std::string_view seen;
  while (!text.empty()) {
    const auto [letter, bytes] = first_letter(text);
    if (!is_unseen(letter)) seen = {(seen.empty() ? bytes : seen).begin(), bytes.end()};
    text.remove_prefix(bytes.size());
  }
  return seen;
}

std::string as_typed(std::string_view text) {
  std::string typed;
  while (!text.empty()) {
    const auto [letter, bytes] = first_letter(text);
    const auto* set = std::ranges::find(kTypeset, letter, &decltype(kTypeset)::value_type::first);
    if (!is_unseen(letter)) typed += set != kTypeset.end() ? set->second : bytes;
    text.remove_prefix(bytes.size());
  }
  return typed;
}

// A host ends with a letter or a digit, so what follows is the sentence's, even half of a bracket.
std::string_view without_tail(std::string_view place) {
  const auto last = std::find_if(place.rbegin(), place.rend(), [](char byte) {
    return std::isalnum(byte, std::locale::classic());
  });
  return {place.begin(), last.base()};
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
    text = without_unseen_ends(text);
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

std::uint16_t read_port(std::string_view digits) {
  std::uint16_t port = 0;
  const auto [end, error] = std::from_chars(digits.data(), digits.data() + digits.size(), port);
  if (error != std::errc() || end != digits.data() + digits.size() || port == 0) {
    throw UsageError("bad address: what follows its colon must be a port, from 1 to 65535");
  }
  return port;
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
  if (!lantern_stem(address) && is_near_miss(host)) {
    throw UsageError(
        "this address is mistyped: it does not end in .lantern; copy it again, and do not try it "
        "in an ordinary browser");
  }
  require_address(address);
  return subdomains + address;
}

}  // namespace

SiteUrl read_pasted_url(std::string_view pasted) {
  const std::string joined = unfolded(pasted);
  std::string_view rest = unwrapped(joined);
  const std::string_view scheme = take_scheme(rest);
  const std::size_t path = std::min(rest.find_first_of("/?#"), rest.size());
  const std::string place(without_tail(as_typed(rest.substr(0, path))));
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
  const std::uint16_t usual_port = scheme == "https://" ? 443 : 80;
  return {std::string(scheme).append(host).append(place.substr(colon)).append(rest.substr(path)),
          is_name ? host : "", host,
          colon < place.size() ? read_port(place.substr(colon + 1)) : usual_port};
}

}  // namespace lh::launcher
