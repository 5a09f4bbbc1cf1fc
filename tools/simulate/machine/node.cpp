#include "machine/node.h"

#include <stdexcept>

#include "machine/machine.h"

// Every stand-in needs this file. See runtime/system_socket.cpp, which defines this too.
extern "C" const char lanternhouse_is_real_or_simulated = 's';

namespace lh::sim {
namespace {

constexpr std::uint32_t kFirstAddress = 10U << 24 | 1;
constexpr std::size_t kAddressAt = 12;

thread_local Node* acting = nullptr;  // NOLINT(*-avoid-non-const-global-variables)

}  // namespace

Endpoint Node::address(std::uint16_t port) const {
  Endpoint endpoint{.port = port};
  endpoint.ip[10] = endpoint.ip[11] = 0xff;
  store(MutableBytes(endpoint.ip).subspan(kAddressAt), kFirstAddress + number);
  return endpoint;
}

std::optional<std::uint32_t> Node::number_at(const Endpoint& address) {
  const auto ip = load<std::uint32_t>(ByteSpan(address.ip).subspan(kAddressAt));
  if (!address.is_v4() || ip < kFirstAddress) return std::nullopt;
  return ip - kFirstAddress;
}

Acting::Acting(Node& node) : before_(std::exchange(acting, &node)) {}
Acting::~Acting() { acting = before_; }

Node& Acting::node() {
  if (acting == nullptr) throw std::logic_error("the product's code ran outside any node");
  return *acting;
}

void charge(Duration work) { Acting::node().machine.processor().charge(work); }

}  // namespace lh::sim
