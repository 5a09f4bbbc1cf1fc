#include "directory/descriptor.h"

#include "crypto/box.h"
#include "crypto/cipher.h"
#include "wire/codec.h"

namespace lh {
namespace {

constexpr std::string_view kSignatureLabel = "descriptor";
constexpr std::string_view kRetirementLabel = "retirement";
constexpr std::size_t kRevocationSize = 12;
// The most that the count before a list takes here.
constexpr std::size_t kCountSize = 2;

struct Shape {
  std::size_t size;
  // For the instances of a public service, and for all that a private one's pass opens.
  std::size_t open_room, locked_room;
  std::size_t clients, least_revocations;
};
// A small descriptor is full to the byte. A large one leaves some room for extensions.
constexpr Shape kSmall{kSmallDescriptor, 580, 409, 6, 0};
constexpr Shape kLarge{kLargeDescriptor, 7700, 3808, kMostAuthorisedClients,
                       wire::kRevocationsInKnock};

using Instances = wire::OpenInstances;
using Pass = wire::InstancesPass;
using Locked = wire::LockedInstances;
using Body = wire::DescriptorBody;
using Revoked = std::vector<wire::Revocation>;
using wire::ClientEntry;
constexpr std::size_t kEntryName = sizeof(ClientEntry) - sizeof(Pass);

Secret body_key(const ServiceKey& service, const wire::Descriptor& descriptor) {
  Secret address;
  address.bytes = service.bytes;
  return derive(address, "descriptor body",
                {descriptor.certificate.blinded.bytes, wire::encode(descriptor.revision)});
}

Secret entry_pad(const Secret& body, const Secret& agreed, const DhPublic& ephemeral) {
  return derive(agreed, "descriptor client", {body.bytes, ephemeral.bytes});
}

Cipher instances_cipher(const Secret& body, const Pass& pass) {
  return Cipher(derive(body, "descriptor instances", {pass}));
}

Cipher hosts_cipher(const DhKey& host, const DhPublic& ephemeral) {
  return Cipher(derive(host.secret(), "descriptor hosts", {ephemeral.bytes}));
}

Pass pass_of(const DhKey& host, const DhPublic& ephemeral) {
  const Secret derived = derive(host.secret(), "descriptor pass", {ephemeral.bytes});
  Pass pass;
  std::copy_n(derived.bytes.begin(), pass.size(), pass.begin());
  return pass;
}

template <class T>
Bytes seal_padded(Cipher cipher, const T& value, std::size_t size) {
  Bytes bytes = wire::encode_padded(value, size);
  bytes.resize(bytes.size() + kTagSize);
  cipher.seal(ByteSpan(bytes).first(bytes.size() - kTagSize), bytes);
  return bytes;
}

std::optional<Bytes> open_with(Cipher cipher, ByteSpan sealed) {
  if (sealed.size() < kTagSize) return std::nullopt;
  Bytes plain(sealed.size() - kTagSize);
  return cipher.open(sealed, plain) ? std::optional(std::move(plain)) : std::nullopt;
}

Bytes signed_part(const wire::Descriptor& descriptor) {
  Bytes bytes = wire::encode(descriptor);
  bytes.resize(bytes.size() - sizeof(Signature));
  return bytes;
}

std::size_t room_for_instances(const Shape& shape, bool locked) {
  if (!locked) return shape.open_room;
  return shape.locked_room - 2 * kCountSize - kTagSize - shape.least_revocations * kRevocationSize;
}

// What is left of it beside those.
Shape beside(Shape shape, const wire::UncheckedExtensions& extensions) {
  const std::size_t taken = extensions.empty() ? 0 : wire::encode(extensions).size();
  shape.open_room -= taken;
  shape.locked_room -= taken;
  return shape;
}

bool fits(const Shape& small, const Instances& instances, std::size_t revocations,
          const Readers& readers) {
  if (readers && (instances.size() > 1 || readers->size() > small.clients)) return false;
  return wire::encode(instances).size() + (readers ? revocations * kRevocationSize : 0) <=
         room_for_instances(small, readers.has_value());
}

Instances trimmed(Instances instances, std::size_t room) {
  const auto count = [](const Instance& instance) { return instance.points.size(); };
  instances.resize(std::min(instances.size(), kMostInstances));
  while (!instances.empty()) {
    auto& most = std::ranges::max_element(instances, {}, count)->points;
    if (most.size() <= kMostPoints && wire::encode(instances).size() <= room) break;
    // Only extensions can leave no room for a point each.
    most.size() > 1 ? most.pop_back() : instances.pop_back();
  }
  return instances;
}

Locked lock(const Instances& instances, Revoked revoked, const std::vector<DhPublic>& clients,
            const Shape& shape, const Secret& body, const DhKey& host, Random& random) {
  const DhKey ephemeral(random.draw<Secret>());
  Pass pass = pass_of(host, ephemeral.public_key());
  Locked locked{ephemeral.public_key(), std::vector<ClientEntry>(shape.clients)};
  for (std::size_t i = 0; i < shape.clients; ++i) {
    const auto agreed = i < clients.size() ? ephemeral.agree(clients[i]) : std::nullopt;
    if (agreed) {
      ClientEntry& entry = locked.entries[i];
      const Secret pad = entry_pad(body, *agreed, locked.ephemeral);
      std::copy_n(pad.bytes.begin(), entry.size(), entry.begin());
      for (std::size_t at = 0; at < pass.size(); ++at) entry[kEntryName + at] ^= pass[at];
    } else {
      random.fill(locked.entries[i]);
    }
  }
  // So that a client's place does not tell it how many others there are.
  std::sort(locked.entries.begin(), locked.entries.end());
  const std::size_t room =
      shape.locked_room - wire::encode(instances).size() - kCountSize - kTagSize;
  revoked.resize(std::min(revoked.size(), (room - kCountSize) / kRevocationSize));
  const wire::UnlockedInstances unlocked{
      instances, seal_padded(hosts_cipher(host, locked.ephemeral), revoked, room)};
  locked.sealed = seal_padded(instances_cipher(body, pass), unlocked, shape.locked_room);
  wipe(pass);
  return locked;
}

std::optional<Pass> pass_in(const std::vector<ClientEntry>& entries, const Secret& pad) {
  const auto own = std::ranges::find_if(entries, [&](const ClientEntry& entry) {
    return std::equal(entry.begin(), entry.begin() + kEntryName, pad.bytes.begin());
  });
  if (own == entries.end()) return std::nullopt;
  Pass pass;
  for (std::size_t at = 0; at < pass.size(); ++at)
    pass[at] = (*own)[kEntryName + at] ^ pad.bytes[kEntryName + at];
  return pass;
}

Reading unlock(const Locked& locked, const Secret& body, const DhKey* client) {
  if (client == nullptr) return Unreadable::kKeyMissing;
  const auto agreed = client->agree(locked.ephemeral);
  if (!agreed) return Unreadable::kBadDescriptor;
  auto pass = pass_in(locked.entries, entry_pad(body, *agreed, locked.ephemeral));
  const bool listed = pass.has_value();
  if (!listed) pass = pass_of(*client, locked.ephemeral);
  const auto plain = open_with(instances_cipher(body, *pass), locked.sealed);
  wipe(*pass);
  if (!plain && !listed) return Unreadable::kKeyRejected;
  auto unlocked = plain ? wire::decode_padded<wire::UnlockedInstances>(*plain) : std::nullopt;
  if (!unlocked) return Unreadable::kBadDescriptor;
  if (listed) return DescriptorContents{std::move(unlocked->instances)};
  const auto for_hosts = open_with(hosts_cipher(*client, locked.ephemeral), unlocked->for_hosts);
  auto revoked = for_hosts ? wire::decode_padded<Revoked>(*for_hosts) : std::nullopt;
  if (!revoked) return Unreadable::kBadDescriptor;
  return DescriptorContents{std::move(unlocked->instances), std::move(*revoked)};
}

bool is_within_limits(const Instances& instances) {
  return instances.size() <= kMostInstances &&
         std::ranges::all_of(instances, [](const Instance& instance) {
           return instance.points.size() <= kMostPoints;
         });
}

std::optional<Body> open_body(const wire::Descriptor& descriptor, const Secret& key) {
  auto plain = box::open(key, descriptor.sealed);
  if (!plain) return std::nullopt;
  plain->push_back(0);
  return wire::decode_padded<Body>(*plain);
}

struct OldLocked {
  DhPublic ephemeral;
  std::vector<ByteArray<32>> entries;
  Bytes points;
  LH_FIELDS(ephemeral, entries, points)
};

// Release 0.3.0's.
struct OldBody {
  ByteArray<16> mark{};
  wire::OneOf<wire::Kind<0, std::vector<ByteArray<80>>>, wire::Kind<1, OldLocked>> points;
  LH_FIELDS(mark, points)
};

Unreadable why_no_body(const wire::Descriptor& descriptor, const Secret& key) {
  const auto plain = box::open(key, descriptor.sealed);
  return plain && wire::decode_padded<OldBody>(*plain) ? Unreadable::kTooOld
                                                       : Unreadable::kBadDescriptor;
}

// Fills a descriptor of that shape, less the last zero, which `open_body` puts back.
std::optional<Bytes> pad_body(const Body& body, const wire::Descriptor& unsealed,
                              const Shape& shape) {
  // The length of `sealed` will take a second byte.
  const std::size_t room = shape.size - wire::encode(unsealed).size() - 1 - box::kOverhead;
  Bytes plain = wire::encode_padded(body, room + 1);
  if (plain.size() > room + 1 || plain.back() != 0) return std::nullopt;
  plain.pop_back();
  return plain;
}

}  // namespace

wire::Retirement sign_retirement(const IdentityKey& identity,
                                 const std::optional<ServiceKey>& moved_to) {
  return {moved_to, identity.sign(kRetirementLabel, wire::encode(moved_to))};
}

Bytes seal_descriptor(const ServiceKey& service, const Delegation& delegation, Revision revision,
                      const DescriptorContents& contents, const Readers& readers, Random& random) {
  wire::UncheckedExtensions extensions;
  if (delegation.proof) extensions.set(wire::ProvenGeneration{*delegation.proof});
  const Shape small = beside(kSmall, extensions);
  const Shape large = beside(kLarge, extensions);
  const Instances instances =
      trimmed(contents.instances, room_for_instances(large, readers.has_value()));
  wire::Descriptor descriptor{.certificate = delegation.certificate, .revision = revision};
  const Secret key = body_key(service, descriptor);
  const auto body_in = [&](const Shape& shape) {
    Body body{instances, extensions};
    if (contents.retirement) {
      body.instances = *contents.retirement;
    } else if (readers) {
      body.instances = lock(instances, contents.revocations, *readers, shape, key,
                            host_reader(delegation), random);
    }
    return pad_body(body, descriptor, shape);
  };
  auto plain =
      fits(small, instances, contents.revocations.size(), readers) ? body_in(small) : std::nullopt;
  if (!plain) plain = body_in(large);
  descriptor.sealed = box::seal(key, plain.value());
  descriptor.signature = delegation.signing_key().sign(kSignatureLabel, signed_part(descriptor));
  return wire::encode(descriptor);
}

std::optional<wire::Descriptor> parse_descriptor(ByteSpan bytes) {
  if (bytes.size() != kSmallDescriptor && bytes.size() != kLargeDescriptor) return std::nullopt;
  auto descriptor = wire::decode<wire::Descriptor>(bytes);
  if (!descriptor || descriptor->revision == 0) return std::nullopt;
  return descriptor;
}

bool is_signed(const wire::Descriptor& descriptor) {
  return verify(descriptor.certificate) && verify(descriptor.certificate.signer, kSignatureLabel,
                                                  signed_part(descriptor), descriptor.signature);
}

std::optional<wire::Descriptor> check_descriptor(ByteSpan bytes, const BlindedKey& key,
                                                 Period period) {
  auto descriptor = parse_descriptor(bytes);
  if (!descriptor || descriptor->certificate.blinded != key ||
      descriptor->certificate.period != period || !is_signed(*descriptor)) {
    return std::nullopt;
  }
  return descriptor;
}

Digest descriptor_digest(ByteSpan bytes) { return hash("descriptor digest", {bytes}); }

Reading read_descriptor(const wire::Descriptor& descriptor, const ServiceKey& service,
                        const DhKey* client) {
  const Secret key = body_key(service, descriptor);
  auto body = open_body(descriptor, key);
  if (!body) return why_no_body(descriptor, key);
  if (!body->extensions.understood()) return Unreadable::kTooNew;
  if (const auto* retirement = std::get_if<wire::Retirement>(&body->instances)) {
    if (!verify(service, kRetirementLabel, wire::encode(retirement->moved_to),
                retirement->signature))
      return Unreadable::kBadDescriptor;
    return DescriptorContents{.retirement = *retirement};
  }
  auto* open = std::get_if<Instances>(&body->instances);
  Reading reading = open != nullptr ? DescriptorContents{std::move(*open)}
                                    : unlock(std::get<Locked>(body->instances), key, client);
  const auto* contents = std::get_if<DescriptorContents>(&reading);
  if (contents != nullptr && !is_within_limits(contents->instances))
    return Unreadable::kBadDescriptor;
  return reading;
}

std::uint32_t proven_generation(const wire::Descriptor& descriptor, const ServiceKey& service) {
  const auto body = open_body(descriptor, body_key(service, descriptor));
  const auto said = body ? body->extensions.get<wire::ProvenGeneration>() : std::nullopt;
  return said && verify(said->proof, service, descriptor.certificate) ? said->proof.number : 0;
}

DhKey host_reader(const Delegation& delegation) {
  return DhKey(derive(delegation.signing_seed, "descriptor host reader", {}));
}

}  // namespace lh
