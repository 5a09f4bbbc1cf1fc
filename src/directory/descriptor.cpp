#include "directory/descriptor.h"

#include "crypto/box.h"
#include "crypto/cipher.h"
#include "wire/codec.h"

namespace lh {
namespace {

constexpr std::string_view kSignatureLabel = "descriptor";
constexpr std::size_t kPointSize = 80;

struct Shape {
  std::size_t size, open_points, locked_points, clients;
};
constexpr Shape kSmall{kSmallDescriptor, kSmallPoints, 4, 6};
constexpr Shape kLarge{kLargeDescriptor, kMostPoints, kMostPoints, kMostAuthorisedClients};

using Points = wire::OpenPoints;
using Pass = wire::PointsPass;
using Locked = wire::LockedPoints;
using Body = wire::DescriptorBody;
using wire::ClientEntry;

Secret body_key(const ServiceKey& service, const wire::Descriptor& descriptor) {
  Secret address;
  address.bytes = service.bytes;
  return derive(address, "descriptor body",
                {descriptor.certificate.blinded.bytes, wire::encode(descriptor.revision)});
}

Cipher entry_cipher(const Secret& body, const Secret& agreed, const DhPublic& ephemeral) {
  return Cipher(derive(agreed, "descriptor client", {body.bytes, ephemeral.bytes}));
}

Cipher points_cipher(const Secret& body, const Pass& pass) {
  return Cipher(derive(body, "descriptor points", {pass}));
}

Pass pass_of(const DhKey& host, const DhPublic& ephemeral) {
  const Secret derived = derive(host.secret(), "descriptor pass", {ephemeral.bytes});
  Pass pass;
  std::copy_n(derived.bytes.begin(), pass.size(), pass.begin());
  return pass;
}

Bytes signed_part(const wire::Descriptor& descriptor) {
  Bytes bytes = wire::encode(descriptor);
  bytes.resize(bytes.size() - sizeof(Signature));
  return bytes;
}

Locked lock(const Points& points, const std::vector<DhPublic>& clients, const Shape& shape,
            const Secret& body, const DhKey& host, Random& random) {
  const DhKey ephemeral(random.draw<Secret>());
  Pass pass = pass_of(host, ephemeral.public_key());
  Locked locked{ephemeral.public_key(), std::vector<ClientEntry>(shape.clients)};
  for (std::size_t i = 0; i < shape.clients; ++i) {
    const auto agreed = i < clients.size() ? ephemeral.agree(clients[i]) : std::nullopt;
    if (agreed) {
      entry_cipher(body, *agreed, locked.ephemeral).seal(pass, locked.entries[i]);
    } else {
      random.fill(locked.entries[i]);
    }
  }
  // So that a client's place does not tell it how many others there are.
  std::sort(locked.entries.begin(), locked.entries.end());
  const Bytes plain = wire::encode_padded(points, 1 + shape.locked_points * kPointSize);
  locked.points.resize(plain.size() + kTagSize);
  points_cipher(body, pass).seal(plain, locked.points);
  wipe(pass);
  return locked;
}

std::variant<Points, Unreadable> unlock(const Locked& locked, const Secret& body,
                                        const DhKey* client) {
  if (client == nullptr) return Unreadable::kKeyMissing;
  const auto agreed = client->agree(locked.ephemeral);
  if (!agreed || locked.points.size() < kTagSize) return Unreadable::kBadDescriptor;
  Cipher cipher = entry_cipher(body, *agreed, locked.ephemeral);
  Pass pass{};
  const bool listed =
      std::any_of(locked.entries.begin(), locked.entries.end(),
                  [&](const ClientEntry& entry) { return cipher.open(entry, pass); });
  if (!listed) pass = pass_of(*client, locked.ephemeral);
  Bytes plain(locked.points.size() - kTagSize);
  const bool opened = points_cipher(body, pass).open(locked.points, plain);
  wipe(pass);
  if (!opened && !listed) return Unreadable::kKeyRejected;
  auto points = opened ? wire::decode_padded<Points>(plain) : std::nullopt;
  if (!points) return Unreadable::kBadDescriptor;
  return std::move(*points);
}

std::optional<Body> open_body(const wire::Descriptor& descriptor, const Secret& key) {
  auto plain = box::open(key, descriptor.sealed);
  if (!plain) return std::nullopt;
  plain->push_back(0);
  return wire::decode_padded<Body>(*plain);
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

Bytes seal_descriptor(const ServiceKey& service, const Delegation& delegation, Revision revision,
                      const DescriptorContents& contents, const Readers& readers, Random& random) {
  Points points = contents.points;
  points.resize(std::min(points.size(), kMostPoints));
  const bool small =
      readers ? points.size() <= kSmall.locked_points && readers->size() <= kSmall.clients
              : points.size() <= kSmall.open_points;

  wire::Descriptor descriptor{.certificate = delegation.certificate, .revision = revision};
  const Secret key = body_key(service, descriptor);
  const auto body_in = [&](const Shape& shape) {
    Body body{contents.mark, points};
    if (readers) body.points = lock(points, *readers, shape, key, host_reader(delegation), random);
    return pad_body(body, descriptor, shape);
  };
  auto plain = small ? body_in(kSmall) : std::nullopt;
  if (!plain) plain = body_in(kLarge);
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
  if (!body) return Unreadable::kBadDescriptor;
  if (!body->extensions.understood()) return Unreadable::kTooNew;
  if (const auto* locked = std::get_if<Locked>(&body->points)) {
    auto unlocked = unlock(*locked, key, client);
    if (const auto* why = std::get_if<Unreadable>(&unlocked)) return *why;
    body->points = std::get<Points>(std::move(unlocked));
  }
  auto& points = std::get<Points>(body->points);
  if (points.size() > kMostPoints) return Unreadable::kBadDescriptor;
  return DescriptorContents{body->mark, std::move(points)};
}

DhKey host_reader(const Delegation& delegation) {
  return DhKey(derive(delegation.signing_seed, "descriptor host reader", {}));
}

}  // namespace lh
