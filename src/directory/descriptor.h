#pragma once

#include "base/random.h"
#include "crypto/blinding.h"
#include "crypto/dh.h"
#include "crypto/hash.h"
#include "wire/directory.h"
#include "wire/intro.h"

// A descriptor tells those who hold a service's address how to reach it. A directory can check the
// signature and read the period and revision, and nothing else. See docs/protocol/directory.md.
namespace lh {

// A descriptor is small, and travels in one cell, if it is public and its instances fit: one with
// kSmallPoints points, or two with three each. So is a private one with one instance, up to
// kSmallPrivatePoints points and 6 clients. Any other is large, and takes nine cells.
inline constexpr std::size_t kSmallDescriptor = 832;
inline constexpr std::size_t kLargeDescriptor = 8000;
inline constexpr std::size_t kSmallPoints = 7;
inline constexpr std::size_t kSmallPrivatePoints = 4;
// Of one instance.
inline constexpr std::size_t kMostPoints = 16;
inline constexpr std::size_t kMostInstances = 16;
inline constexpr std::size_t kMostAuthorisedClients = 192;

using wire::Instance;
using wire::InstanceId;
using wire::ListedPoint;

struct DescriptorContents {
  // At most kMostInstances. If their points do not fit, those with the most lose some.
  std::vector<Instance> instances;
  // Of a private service, and only its hosts can read them. The last are left out if they do not
  // fit. A large descriptor has room for at least wire::kRevocationsInKnock.
  std::vector<wire::Revocation> revocations;
  // If set, it is all that the descriptor says, and anyone with the address can read it.
  std::optional<wire::Retirement> retirement;
  LH_FIELDS(instances, revocations, retirement)
  bool operator==(const DescriptorContents&) const = default;
};

// Who may read a descriptor: anyone with the address, or only these (at most
// kMostAuthorisedClients; with none, nobody).
using Readers = std::optional<std::vector<DhPublic>>;

wire::Retirement sign_retirement(const IdentityKey& identity,
                                 const std::optional<ServiceKey>& moved_to);

// Each call gives other bytes.
Bytes seal_descriptor(const ServiceKey& service, const Delegation& delegation, Revision revision,
                      const DescriptorContents& contents, const Readers& readers, Random& random);

// Checks the size and the form, but no signature.
[[nodiscard]] std::optional<wire::Descriptor> parse_descriptor(ByteSpan bytes);
// Whether the certificate's blinded key stands behind every byte. Costs two verifications.
[[nodiscard]] bool is_signed(const wire::Descriptor& descriptor);
// Both of those, and that it is for this key and period.
[[nodiscard]] std::optional<wire::Descriptor> check_descriptor(ByteSpan bytes,
                                                               const BlindedKey& key,
                                                               Period period);
Digest descriptor_digest(ByteSpan bytes);

enum class Unreadable : std::uint8_t {
  kBadDescriptor,
  kKeyMissing,
  kKeyRejected,
  kTooNew,
  // Release 0.3.0 sealed it, whose hosts can reach no relay of a later one.
  kTooOld,
};
using Reading = std::variant<DescriptorContents, Unreadable>;

// For a descriptor that has passed `check_descriptor`. `client` is needed for a private service.
Reading read_descriptor(const wire::Descriptor& descriptor, const ServiceKey& service,
                        const DhKey* client);
// The key generation that its body proves, or else 0. It needs no client's key.
std::uint32_t proven_generation(const wire::Descriptor& descriptor, const ServiceKey& service);
// Serves as a client's key for that period's descriptors, so that every host can read them.
DhKey host_reader(const Delegation& delegation);

}  // namespace lh
