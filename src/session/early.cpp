#include "session/early.h"

#include "wire/codec.h"

namespace lh {
namespace {

constexpr std::string_view kKeyLabel = "early key";
constexpr std::size_t kMarkSize = 16;
constexpr std::size_t kSaltSize = 8;
constexpr std::size_t kPlainSize = wire::kEarlyMessageSize - kMarkSize - kTagSize;

// A host remembers a claim for longer than its client goes on accepting greetings.
constexpr Duration kClaimUsedFor = 35s;
constexpr Duration kClaimKeptFor = 40s;
// For early data that is on its way when a key is replaced.
constexpr Duration kOverlap = 10s;
constexpr Duration kShortestTerm = 90s;

Bytes signed_part(const wire::EarlyKey& key) {
  Bytes bytes = copy_of(key.key.bytes);
  append(bytes, key.stamp.bytes);
  append(bytes, key.keeper.bytes);
  return bytes;
}

Bytes mark_of(const wire::ClaimId& claim) {
  const Digest digest = hash("early mark", {claim.bytes});
  return copy_of(ByteSpan(digest.bytes).first(kMarkSize));
}

}  // namespace

// Part of a request would bring no answer any sooner.
bool EarlyData::take_request() {
  bytes_ = peek_();
  if (bytes_.size() > wire::kMostEarlyData) bytes_.clear();
  return !bytes_.empty();
}

std::optional<wire::Claim> EarlyData::claim() {
  if (++hellos_ > 1) return stamp_ ? std::optional(wire::Claim{id_, stamp_}) : std::nullopt;
  if (!take_request()) return std::nullopt;
  random_bytes(id_.bytes);
  claimed_ = scheduler_.now();
  return wire::Claim{id_};
}

std::optional<Bytes> EarlyData::seal(const ClientHandshake& handshake, const wire::EarlyKey& key) {
  if (!may_leave_()) return std::nullopt;
  // A point could otherwise offer a key of its own, which it would never erase.
  if (hellos_ != 1 || bytes_.empty() || stamp_ || link_key(key.signer) != handshake.intro_key() ||
      !verify(key.signer, kKeyLabel, signed_part(key), key.signature)) {
    return std::nullopt;
  }
  const auto secret = handshake.early_data_key(key.key);
  if (!secret) return std::nullopt;
  Bytes message = mark_of(id_);
  message.resize(wire::kEarlyMessageSize);
  Cipher(*secret).seal(wire::encode_padded(bytes_, kPlainSize),
                       MutableBytes(message).subspan(kMarkSize));
  stamp_ = key.stamp;
  return message;
}

std::optional<Bytes> EarlyData::seal_blind(const ClientHandshake& handshake,
                                           const wire::EarlyKey& key) {
  const auto id = hellos_ == 0 && take_request() ? handshake.implied_claim() : std::nullopt;
  if (!id) return std::nullopt;
  id_ = *id;
  hellos_ = 1;
  auto message = seal(handshake, key);
  // The next hello may still have its turn.
  if (!message) hellos_ = 0;
  return message;
}

bool EarlyData::stale() const { return stamp_ && scheduler_.now() >= claimed_ + kClaimUsedFor; }

wire::EarlyStamp Claims::stamp_from(ByteSpan salt) const {
  wire::EarlyStamp stamp;
  const Secret check = derive(secret_, "early stamp", {salt});
  std::copy_n(check.bytes.begin(), stamp.bytes.size() - kSaltSize,
              std::copy_n(salt.begin(), kSaltSize, stamp.bytes.begin()));
  return stamp;
}

wire::EarlyStamp Claims::make_stamp() const {
  ByteArray<kSaltSize> salt{};
  random_bytes(salt);
  return stamp_from(salt);
}

std::optional<Claims::Entry> Claims::enter(const wire::Claim& claim, const wire::Greeting& fresh) {
  const auto& stamp = claim.follows;
  if (stamp && *stamp != stamp_from(ByteSpan(stamp->bytes).first(kSaltSize))) return std::nullopt;
  const auto wanted = [&](const wire::Greeting& greeting) {
    return !stamp && greeting.verdict == wire::Greeted::kPortOpen;
  };
  if (const auto* known = greetings_.find(claim.id)) return Entry{*known, false, wanted(*known)};

  // A point may hold the first hello back for as long as the early data can be read.
  const Duration life = stamp ? wire::kEarlyKeyLife : kClaimKeptFor;
  const Time now = scheduler_.now();
  if (greetings_.full()) {
    if (stamp) deaf_until_ = now + life;
    return Entry{fresh};
  }
  greetings_.put(claim.id, fresh, life);
  return Entry{fresh, true, wanted(fresh) && now >= deaf_until_};
}

EarlyKeys::EarlyKeys(Scheduler& scheduler, Random& random, const Secret& signer_seed)
    : scheduler_(scheduler), random_(random), signer_(signer_seed), timer_(scheduler) {
  replace();
}

void EarlyKeys::replace() {
  const Duration term = random_.between(kShortestTerm, wire::kEarlyKeyLife - kOverlap);
  if (ever_offered_) former_ = std::move(present_);
  present_ = Key{DhKey::generate(), scheduler_.now() + term + kOverlap};
  plan();
}

// The former key ends long before the present one is replaced.
void EarlyKeys::plan() {
  if (former_) {
    return timer_.start_at(former_->ends, [this] {
      former_.reset();
      plan();
    });
  }
  const Task task = [this] {
    replace();
    on_replaced();
  };
  const Duration left = present_->ends - kOverlap - scheduler_.now();
  ever_offered_ ? timer_.start(left, task) : timer_.start_deferrable(left, task);
}

wire::EarlyKey EarlyKeys::offer(const wire::EarlyStamp& stamp) {
  if (!std::exchange(ever_offered_, true)) plan();
  wire::EarlyKey offer{signer_.public_key(), present_->secret.public_key(), stamp, keeper_};
  offer.signature = signer_.sign(kKeyLabel, signed_part(offer));
  return offer;
}

bool EarlyKeys::marks(ByteSpan payload, const wire::ClaimId& claim) {
  return payload.size() == kPayloadSize &&
         std::ranges::equal(payload.subspan(wire::kFragmentHeader, kMarkSize), mark_of(claim));
}

std::optional<Bytes> EarlyKeys::open(ByteSpan payload, const HostHandshake& handshake) const {
  for (const auto* key : {&present_, &former_}) {
    if (!*key || scheduler_.now() >= (*key)->ends) continue;
    const auto secret = handshake.early_data_key((*key)->secret);
    ByteArray<kPlainSize> plain{};
    if (!secret || !Cipher(*secret).open(payload.last(kPlainSize + kTagSize), plain)) continue;
    auto bytes = wire::decode_padded<Bytes>(plain);
    return bytes && !bytes->empty() && bytes->size() <= wire::kMostEarlyData ? bytes : std::nullopt;
  }
  return std::nullopt;
}

}  // namespace lh
