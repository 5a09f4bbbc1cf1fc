#include "access/access.h"

#include <fmt/format.h>

#include <set>

#include "access/route_mark.h"

namespace lh {
namespace {

Transport::Options transport_options(const AccessSettings& access, const Path& state) {
  std::set<std::string> methods;
  for (const BridgeLine& bridge : access.bridges) methods.merge(spellings_of(bridge.method));
  Transport::Options options{access.transport_program, state, {methods.begin(), methods.end()}};
  options.settings["CLIENT_TRANSPORTS"] = fmt::format("{}", fmt::join(methods, ","));
  if (access.proxy) options.settings["PROXY"] = url_of(*access.proxy);
  return options;
}

}  // namespace

Access::Access(Loop& loop, const Path& state, AccessSettings settings)
    : loop_(loop), settings_(std::move(settings)) {
  if (!state.empty()) {
    require_route(state, settings_);
    if (!settings_.on_trial) note_route(state, settings_);
  }
  if (settings_.bridges.empty() || settings_.transport_proxy) return;
  transport_.emplace(loop, transport_options(settings_, state));
}

const BridgeLine* Access::find_bridge(const NodeId& id) const {
  const auto found = std::ranges::find(settings_.bridges, id, &BridgeLine::id);
  return found != settings_.bridges.end() ? &*found : nullptr;
}

bool Access::allows(const NodeId& id, const Endpoint& address) const {
  return uses_bridges() ? find_bridge(id) != nullptr : settings_.allows_port(address.port);
}

Route::Opening Access::open(const NodeId& id, const Endpoint& address, Opened opened) {
  if (uses_bridges()) return open_bridge(*find_bridge(id), std::move(opened));
  if (!settings_.proxy) return open_directly(address, std::move(opened));
  return std::make_shared<ProxyDial>(
      loop_, *settings_.proxy, address, settings_.source,
      [this, opened](std::unique_ptr<Socket> socket, const std::string& failure) {
        proxy_failure_ = failure;
        opened(std::move(socket));
      });
}

Route::Opening Access::open_directly(const Endpoint& address, Opened opened) {
  auto socket = std::make_shared<std::unique_ptr<Socket>>();
  *socket = Socket::connect(
      loop_, address,
      [&dialled = *socket, opened = std::move(opened)](std::error_code error) {
        opened(error ? nullptr : std::move(dialled));
      },
      settings_.source);
  return socket;
}

// The bridge's arguments ride in the SOCKS login, whose password may not be empty.
Route::Opening Access::open_bridge(const BridgeLine& bridge, Opened opened) {
  const Transport::Method given{.address = settings_.transport_proxy.value_or(Endpoint())};
  const Transport::Method* method = transport_ ? transport_->method(bridge.method) : &given;
  if (method == nullptr) {
    auto refusal = std::make_shared<Timer>(loop_);
    refusal->start(0s, [opened = std::move(opened)] { opened(nullptr); });
    return refusal;
  }
  constexpr std::size_t kSplit = UpstreamProxy::kLongestCredential;
  const std::string& arguments = bridge.arguments;
  UpstreamProxy local{
      .address = method->address,
      .user = arguments.substr(0, kSplit),
      .password = arguments.size() > kSplit ? arguments.substr(kSplit) : std::string(1, '\0')};
  if (method->speaks_socks4) local = {UpstreamProxy::Kind::kSocks4, method->address, arguments};
  return std::make_shared<ProxyDial>(
      loop_, local, bridge.address, std::nullopt,
      [opened = std::move(opened)](std::unique_ptr<Socket> socket, const std::string& /*failure*/) {
        opened(std::move(socket));
      });
}

std::vector<Route::Bridge> Access::bridges() const {
  std::vector<Bridge> all;
  all.reserve(settings_.bridges.size());
  for (const BridgeLine& line : settings_.bridges) all.push_back({line.id, line.address});
  return all;
}

std::string Access::advice() const {
  if (settings_.transport_proxy) {
    return "its guards are bridges, so check their lines and the transport, or ask for others";
  }
  if (transport_) {
    return transport_->trouble().value_or(
        fmt::format("its guards are bridges, so check their lines{}, or ask for others",
                    settings_.proxy ? " and upstream-proxy" : ""));
  }
  if (settings_.proxy) {
    return fmt::format(
        "the upstream proxy {}; check upstream-proxy, or set reachable-ports or bridge",
        proxy_failure_.empty() ? "may be silent" : proxy_failure_);
  }
  if (!settings_.ports.empty()) {
    return "it dials only reachable-ports, so add ports there, or set upstream-proxy or bridge";
  }
  return "if this network blocks some connections, set reachable-ports, upstream-proxy or bridge";
}

}  // namespace lh
