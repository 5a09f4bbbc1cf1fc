#pragma once

#include <map>

#include "directory/descriptor.h"
#include "keys/built_in.h"
#include "runtime/loop.h"
#include "runtime/names.h"

namespace lh {

struct Port {
  SocketAddress backend;
  // Start each connection with a PROXY line, whose source is a random name for the session.
  bool proxy_header = false;
  // And then with a line that gives the key of the client, if the service is private.
  bool client_header = false;
  // If set, it stands in for `backend`.
  std::optional<HostName> name;
  // So does this.
  BuiltIn built_in;
  // For such a server whose streams take no file: how many more it would take now.
  std::function<std::size_t()> backlog_left;
  // If set, the backend speaks HTTP, and is probed at this path.
  std::optional<std::string> health;
  // See DialWindow::Terms::limit.
  std::optional<std::size_t> max_dials;
};
using Ports = std::map<std::uint16_t, Port>;

// What a host does when another with the same key is serving.
enum class Precedence : std::uint8_t {
  // It stands by, unless the other is a standby.
  kNewcomer,
  // It stands by, and gives way to any host that is not a standby.
  kStandby,
  // It serves, and the other stands by.
  kTakeOver,
};

// An instance's rank, and the hosts among which it had that.
struct FormerRank {
  std::uint32_t rank = 0;
  std::vector<std::uint32_t> hosts;
};

struct ServiceConfig {
  // Passes `is_service_name`.
  std::string name;
  Ports ports;
  // If set, the key must exist and have this address.
  std::optional<ServiceKey> address;
  // If set, the service is private to these clients.
  Readers clients;
  // If set, this is the key, and nothing of the service is read from the disk or written to it.
  std::optional<Secret> key;
  Precedence precedence = Precedence::kNewcomer;
  // A request that is ready at the start is answered three link round trips sooner. Off unless
  // asked for, since X25519 alone protects those bytes; it suits a site whose requests are no
  // secret. See journal/hybrid-keys.md.
  bool early_data = false;
  // It serves beside every other host that says so too.
  bool shared = false;
  // Another run on this state folder is live, and this one takes its place.
  bool replaces = false;
  // That of the instance which a reload ends, if later keys or a new name make it start afresh.
  std::optional<FormerRank> former_rank;
};

// It admits clients by a list.
bool is_private(const ServiceConfig& config);

// 1 to 64 small letters, digits, '-' and '_': a name is also part of a file's name.
bool is_service_name(std::string_view name);

}  // namespace lh
