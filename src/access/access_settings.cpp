#include "access/access_settings.h"

#include <fmt/core.h>

#include <algorithm>

#include "access/transport.h"
#include "crypto/key_file.h"
#include "crypto/unseen.h"
#include "http/percent.h"
#include "roster/bridge_colour.h"

namespace lh {
namespace {

void read_ports(const Setting& setting, AccessSettings& access) {
  std::string list = setting.text();
  std::ranges::replace(list, ',', ' ');
  if (trimmed(list).empty()) setting.fail("give ports, such as 80,443");
  const auto port = [&](const std::string& text) { return setting.part(text).number(1, 65535); };
  for (const std::string& range : words_of(list)) {
    const std::size_t dash = range.find('-');
    const auto first = port(range.substr(0, dash));
    const auto last = dash == std::string::npos ? first : port(range.substr(dash + 1));
    if (last < first) setting.fail("a range begins with its lower port");
    access.ports.emplace_back(first, last);
  }
}

std::string read_credential(const Setting& setting, std::string_view text) {
  std::string plain = percent_decoded(text);
  if (plain.size() > UpstreamProxy::kLongestCredential)
    setting.fail("a user name or a password has at most 255 bytes");
  return plain;
}

// No message repeats the whole text, which may hold a password.
UpstreamProxy read_proxy(const Setting& setting) {
  std::string_view rest = trimmed(setting.text());
  const std::size_t scheme_end = rest.find("://");
  const std::string scheme = lower_case(rest.substr(0, scheme_end));
  if (scheme_end == std::string::npos ||
      (scheme != "socks5" && scheme != "socks5h" && scheme != "http")) {
    setting.fail("give socks5://HOST:PORT or http://HOST:PORT, with USER:PASSWORD@ if need be");
  }
  rest.remove_prefix(scheme_end + 3);
  if (rest.ends_with('/')) rest.remove_suffix(1);
  UpstreamProxy proxy{scheme == "http" ? UpstreamProxy::Kind::kHttp : UpstreamProxy::Kind::kSocks5};
  if (const std::size_t at = rest.rfind('@'); at != std::string::npos) {
    const std::size_t colon = std::min(rest.find(':'), at);
    proxy.user = read_credential(setting, rest.substr(0, colon));
    if (colon < at) proxy.password = read_credential(setting, rest.substr(0, at).substr(colon + 1));
    rest.remove_prefix(at + 1);
  }
  proxy.address = setting.part(rest).endpoint();
  if (proxy.address.port == 0) setting.fail("the port must not be 0");
  return proxy;
}

BridgeLine read_bridge(const Setting& setting) {
  const std::vector<std::string> words = words_of(with_plain_spaces(setting.text()));
  const auto address = words.size() >= 4 ? Endpoint::parse(words[1]) : std::nullopt;
  if (!address) {
    setting.fail(
        "give the line that 'lanternhouse bridge' printed: TRANSPORT IP:PORT COLOUR ID "
        "KEY=VALUE...; Tor's bridges do not lead to this network");
  }
  const auto id = parse_key<NodeId>(words[3]);
  if (!id || !link_key(*id) || lower_case(words[2]) != name_of(colour_of_bridge(*id))) {
    setting.fail("the bridge's colour or id is mistyped, or it is not a Lanternhouse bridge");
  }
  BridgeLine line{read_method_name(setting.part(words[0])), *address, *id};
  for (const std::string& pair : std::span(words).subspan(4)) {
    if (pair.find('=') == std::string::npos) setting.fail("only KEY=VALUE may follow the id");
    if (!line.arguments.empty()) line.arguments += ';';
    line.arguments += escape_argument(pair, ";");
  }
  if (line.arguments.size() > 2 * UpstreamProxy::kLongestCredential)
    setting.fail("a bridge's arguments have at most 510 bytes");
  return line;
}

void read_bridges(const Setting& arguments, AccessSettings& access) {
  const std::vector<Setting> lines = arguments.all("bridge");
  if (lines.empty()) return;
  for (const Setting& setting : lines) {
    const BridgeLine line = read_bridge(setting);
    if (std::ranges::count(access.bridges, line.id, &BridgeLine::id) > 0)
      setting.fail("this bridge is given twice");
    if (access.allows_port(line.address.port)) access.bridges.push_back(line);
  }
  const auto colour_of_line = [](const BridgeLine& line) { return colour_of_bridge(line.id); };
  for (const Colour colour : {Colour::kAmber, Colour::kBlue}) {
    if (std::ranges::count(access.bridges, colour, colour_of_line) > 0) continue;
    lines.front().fail(fmt::format("one bridge of each colour is needed, and none{} is {}",
                                   access.ports.empty() ? "" : " on a reachable port",
                                   name_of(colour)));
  }
  if (access.source) arguments["source"].fail("a transport program cannot be made to keep to it");
  const Setting* running = arguments.find("transport-proxy");
  if (running == nullptr) return void(access.transport_program = read_transport_program(arguments));
  if (access.proxy) arguments["upstream-proxy"].fail("give it to the transport that you run");
  access.transport_proxy = Endpoint::parse(running->word());
  if (!access.transport_proxy || !access.transport_proxy->is_loopback() ||
      access.transport_proxy->port == 0) {
    running->fail("give the transport's SOCKS5 port on this machine, such as 127.0.0.1:47351");
  }
}

}  // namespace

bool AccessSettings::allows_port(std::uint16_t port) const {
  return ports.empty() || std::ranges::any_of(ports, [port](const auto& range) {
           return range.first <= port && port <= range.second;
         });
}

AccessSettings read_access(const Setting& arguments) {
  AccessSettings access{.source = read_source(arguments),
                        .forget_route = arguments.flag("forget-route")};
  for (const Setting& ports : arguments.all("reachable-ports")) read_ports(ports, access);
  if (const Setting* proxy = arguments.find("upstream-proxy")) access.proxy = read_proxy(*proxy);
  read_bridges(arguments, access);
  return access;
}

std::string url_of(const UpstreamProxy& proxy) {
  const std::string login =
      percent_encoded(proxy.user) + ":" + percent_encoded(proxy.password) + "@";
  return fmt::format("{}://{}{}", proxy.kind == UpstreamProxy::Kind::kHttp ? "http" : "socks5",
                     proxy.user.empty() ? "" : login, proxy.address.to_string());
}

}  // namespace lh
