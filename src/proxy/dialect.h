#pragma once

#include <variant>

#include "crypto/hash.h"
#include "crypto/signing.h"
#include "proxy/address_book.h"
#include "proxy/known_names.h"
#include "session/pipe.h"

namespace lh {

// Whose visit it is, and to which service. Two of these never share a circuit, a session or a
// cached descriptor.
struct Visitor {
  // A digest of the application's credentials; all zero without any.
  Digest identity;
  ServiceKey service;
  // It may not use the client's keys for private services.
  bool keyless = false;
  // Unless it is all zero, the secret of the key that it uses in place of those.
  ByteArray<32> own_key{};
  bool operator==(const Visitor&) const = default;
};

struct Destination {
  Visitor visitor;
  std::uint16_t port = 0;
  // Who asks, if not the client itself.
  std::optional<UserId> user;
};

// Checks a host that an application gave: an address or, with `names`, one of those. DNS is never
// asked.
std::variant<Destination, Failure> destination_of(const Digest& identity, std::string_view host,
                                                  std::uint16_t port, const Resolver& names = {});

// One application's proxy handshake, without its socket.
class Dialect {
 public:
  // The most that is read from an application, and not used, before it has a stream.
  static constexpr std::size_t kMostHeld = std::size_t{32} << 10;

  struct Step {
    // To send to the application.
    Bytes reply;
    // Set when the handshake is complete.
    std::optional<Destination> destination;
    // The connection ends after this reply, which is most often a refusal.
    bool refused = false;
    // It waits for an address, and not for input. `read` is to be called again then.
    bool again = false;
    // The same, for a list of names.
    KnownNames::Wait wait;
  };

  // For a connection that can carry one request after another.
  struct Reuse {
    Scheduler* scheduler = nullptr;
    // The filter may give the application back to this, for another handshake.
    std::function<void(std::unique_ptr<Pipe>)> keep;
    // Or to this, after a last answer that a reset must not overtake.
    std::function<void(std::unique_ptr<Pipe>)> dismiss;
    // Held by each answered request whose body the service may yet read, to count them.
    std::weak_ptr<void> unread_body;
    // It has carried one before.
    bool is_kept = false;
    // The same for all its requests, and for no other connection to this proxy.
    std::uint64_t connection = 0;
  };

  virtual ~Dialect() = default;
  // The first call. The book is that of the application's user, and outlives this.
  virtual void use(AddressBook& /*book*/) {}
  // Takes what it can from the front of `input`. What is left at the end is for the service.
  virtual Step read(Bytes& input) = 0;
  virtual Bytes acceptance() const = 0;
  virtual Bytes refusal(const Failure& failure) const = 0;
  // How every acceptance and refusal begins. Sending it early tells an application that has hung
  // up, whose system answers with a reset, from one that has only finished writing.
  virtual std::size_t common_prefix() const = 0;
  // What may leave for the service before it has answered.
  virtual Bytes early_bytes(const Bytes& input) const { return input; }
  // What the stream is to be joined to, when `sent` of those have left. It may take over `input`.
  // This is the last call.
  virtual std::unique_ptr<Pipe> filter(std::unique_ptr<Pipe> application, Bytes& input,
                                       std::size_t sent) {
    input.erase(input.begin(), input.begin() + sent);
    return application;
  }

  Reuse reuse;
  // Those that the application may use.
  KnownNames names;
};

}  // namespace lh
