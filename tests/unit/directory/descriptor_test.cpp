#include "directory/descriptor.h"

#include <gtest/gtest.h>

#include <set>

#include "crypto/box.h"
#include "crypto/key_generation.h"
#include "wire/cell.h"
#include "wire/codec.h"

namespace lh {
namespace {

class DescriptorTest : public testing::Test {
 protected:
  DescriptorContents contents(std::size_t points, std::size_t instances = 1) {
    DescriptorContents made;
    for (std::uint32_t i = 0; i < instances; ++i) {
      Instance& instance = made.instances.emplace_back(Instance{{i, i}, 3, {.rank = i}});
      while (instance.points.size() < points) {
        instance.points.push_back(
            {random.draw<NodeId>(), random.draw<wire::IntroToken>(), random.draw<DhPublic>()});
      }
    }
    return made;
  }
  Bytes seal(const DescriptorContents& what, const Readers& readers = std::nullopt) {
    return seal_descriptor(identity.public_key(), delegation, 7, what, readers, random);
  }
  std::optional<wire::Descriptor> check(const Bytes& bytes) {
    return check_descriptor(bytes, delegation.certificate.blinded, period);
  }
  Reading read(const Bytes& bytes, const DhKey* client = nullptr) {
    return read_descriptor(check(bytes).value(), identity.public_key(), client);
  }
  Secret body_key(const wire::Descriptor& descriptor) const {
    Secret address;
    address.bytes = identity.public_key().bytes;
    return derive(address, "descriptor body",
                  {descriptor.certificate.blinded.bytes, wire::encode(descriptor.revision)});
  }

  Random random{1};
  const Period period{9};
  const IdentityKey identity{random.draw<Secret>()};
  const Delegation delegation = delegate(identity, period, 4h);
};

TEST_F(DescriptorTest, ComesInTwoSizes) {
  for (std::size_t points = 0; points <= kMostPoints; ++points) {
    const auto what = contents(points);
    const Bytes bytes = seal(what);
    EXPECT_EQ(bytes.size(), points <= kSmallPoints ? kSmallDescriptor : kLargeDescriptor);
    EXPECT_EQ(read(bytes), Reading(what));
  }
}

TEST_F(DescriptorTest, OneThatAnEarlierReleaseSealedIsOldAndNotBad) {
  wire::Descriptor descriptor = check(seal({})).value();
  const auto read_with = [&](std::uint8_t kind) {
    // The host's mark, the kind, a count and one point.
    Bytes body(16 + 2 + 80, 0x90);
    body[16] = kind;
    body[17] = 1;
    body.resize(500);
    descriptor.sealed = box::seal(body_key(descriptor), body);
    return read_descriptor(descriptor, identity.public_key(), nullptr);
  };
  EXPECT_EQ(read_with(0), Reading(Unreadable::kTooOld));
  EXPECT_EQ(read_with(2), Reading(Unreadable::kBadDescriptor));
}

TEST_F(DescriptorTest, ProvesItsKeyGenerationAndStaysSmall) {
  const ServiceKey service = identity.public_key();
  const auto sealed_by = [&](const Delegation& keys, std::size_t points, const Readers& readers) {
    return seal_descriptor(service, keys, 7, contents(points), readers, random);
  };
  const auto proven = [&](const Bytes& bytes) {
    return proven_generation(check(bytes).value(), service);
  };
  const Delegation later = delegate(identity, period, 4h, {.number = 2});
  const DhKey client(random.draw<Secret>());
  for (const Readers& readers : {Readers(), Readers({client.public_key()})}) {
    EXPECT_EQ(sealed_by(later, 3, readers).size(), kSmallDescriptor);
    for (std::size_t points = 0; points <= kMostPoints; ++points) {
      const Bytes bytes = sealed_by(later, points, readers);
      EXPECT_EQ(proven(bytes), 2U);
      EXPECT_EQ(std::get<DescriptorContents>(read(bytes, &client)).instances[0].points.size(),
                points);
    }
  }
  Delegation thief = delegation;
  EXPECT_EQ(proven(sealed_by(thief, 3, {})), 0U);
  thief.proof = later.proof;
  EXPECT_EQ(proven(sealed_by(thief, 3, {})), 0U);
  thief = delegate(identity, period, 4h, {.number = 1});
  thief.proof->number = 2;
  EXPECT_EQ(proven(sealed_by(thief, 3, {})), 0U);
}

TEST_F(DescriptorTest, FitsItsMessages) {
  const auto put = [](std::size_t size) {
    return wire::encode<wire::DirectoryRequest>(wire::PutDescriptor{false, Bytes(size)}).size();
  };
  const auto shown = [](std::size_t size) {
    return wire::encode<wire::DirectoryReply>(wire::Shown{{}, Bytes(size)}).size();
  };
  EXPECT_LE(put(kSmallDescriptor), kOneCellRequest);
  EXPECT_LE(shown(kSmallDescriptor), kOneCellReply);
  EXPECT_LE(std::max(put(kLargeDescriptor), shown(kLargeDescriptor)), kMostRiding);
}

TEST_F(DescriptorTest, IsRefusedWithAnyByteChanged) {
  Bytes bytes = seal(contents(3));
  for (std::uint8_t& byte : bytes) {
    byte ^= 1;
    EXPECT_FALSE(check(bytes));
    byte ^= 1;
  }
  EXPECT_TRUE(check(bytes));
}

// Whoever has a period's blinded secret can certify that key for any period.
TEST_F(DescriptorTest, IsRefusedForAnotherPeriodEvenUnderTheRightKey) {
  const Bytes bytes = seal(contents(3));
  EXPECT_FALSE(check_descriptor(bytes, delegation.certificate.blinded, Period{10}));
  EXPECT_FALSE(
      check_descriptor(bytes, delegate(identity, Period{10}, 4h).certificate.blinded, period));
}

TEST_F(DescriptorTest, OfAPrivateServiceDoesNotShowHowManyClientsItHas) {
  const auto descriptor = check(seal(contents(1), {{DhKey::generate().public_key()}})).value();
  const Bytes body = box::open(body_key(descriptor), descriptor.sealed).value();
  wire::Reader reader(body);
  std::uint8_t locked = 0;
  DhPublic ephemeral;
  std::vector<wire::ClientEntry> entries;
  ASSERT_TRUE(reader.get(locked) && reader.get(ephemeral) && reader.get(entries));
  EXPECT_EQ(std::set(entries.begin(), entries.end()).size(), 6U);
  for (const auto& entry : entries) EXPECT_GT(std::set(entry.begin(), entry.end()).size(), 10U);
}

TEST_F(DescriptorTest, OfALaterReleaseIsReadOrCalledTooNew) {
  const auto what = contents(2);
  const auto read_with = [&](wire::ExtensionTag tag) {
    auto descriptor = check(seal(what)).value();
    wire::DescriptorBody body{what.instances};
    body.extensions.set(tag, Bytes(9, 1));
    descriptor.sealed = box::seal(body_key(descriptor), wire::encode(body));
    return read_descriptor(descriptor, identity.public_key(), nullptr);
  };
  EXPECT_EQ(read_with(wire::may_ignore(9)), Reading(what));
  EXPECT_EQ(read_with(wire::must_understand(9)), Reading(Unreadable::kTooNew));
}

TEST_F(DescriptorTest, TakesNoExtensionFromADirectory) {
  auto descriptor = check(seal(contents(2))).value();
  descriptor.extensions = wire::greased();
  EXPECT_FALSE(is_signed(wire::decode<wire::Descriptor>(wire::encode(descriptor)).value()));
}

TEST_F(DescriptorTest, CannotBeReadWithoutTheAddress) {
  const auto descriptor = check(seal(contents(3))).value();
  const ServiceKey other = IdentityKey(random.draw<Secret>()).public_key();
  EXPECT_EQ(read_descriptor(descriptor, other, nullptr), Reading(Unreadable::kBadDescriptor));
}

TEST_F(DescriptorTest, OfAPrivateServiceOpensForItsClientsAlone) {
  const DhKey stranger = DhKey::generate();
  for (const auto& [count, points, size] :
       {std::tuple(0UL, 3UL, kSmallDescriptor), std::tuple(6UL, 4UL, kSmallDescriptor),
        std::tuple(7UL, 1UL, kLargeDescriptor), std::tuple(1UL, 5UL, kLargeDescriptor),
        std::tuple(kMostAuthorisedClients, kMostPoints, kLargeDescriptor)}) {
    std::vector<DhKey> clients;
    std::vector<DhPublic> readers;
    while (readers.size() < count) {
      readers.push_back(clients.emplace_back(DhKey::generate()).public_key());
    }
    const auto what = contents(points);
    const Bytes bytes = seal(what, readers);
    EXPECT_EQ(bytes.size(), size);
    for (const DhKey& client : clients) EXPECT_EQ(read(bytes, &client), Reading(what));
    EXPECT_EQ(read(bytes), Reading(Unreadable::kKeyMissing));
    EXPECT_EQ(read(bytes, &stranger), Reading(Unreadable::kKeyRejected));
    const DhKey host = host_reader(delegation);
    const DhKey former_host = host_reader(delegate(identity, Period{8}, 4h));
    EXPECT_EQ(read(bytes, &host), Reading(what));
    EXPECT_EQ(read(bytes, &former_host), Reading(Unreadable::kKeyRejected));
  }
}

TEST_F(DescriptorTest, OfAPublicServiceHasTwoInstancesInOneCell) {
  auto what = contents(3, 2);
  what.instances.back().expires = wire::Minute(30'000'000min);
  const Bytes bytes = seal(what);
  EXPECT_EQ(bytes.size(), kSmallDescriptor);
  EXPECT_EQ(read(bytes), Reading(what));
}

TEST_F(DescriptorTest, KeepsSomePointsOfEveryInstanceAndItsRevocationsForHostsAlone) {
  const DhKey client = DhKey::generate();
  const DhKey host = host_reader(delegation);
  const Readers most(std::in_place, kMostAuthorisedClients, client.public_key());
  for (const auto& [readers, instances, points, size, points_kept, revocations_kept] :
       {std::tuple(Readers(), kMostInstances, 7UL, kLargeDescriptor, 5UL, 0UL),
        std::tuple(most, kMostInstances, 4UL, kLargeDescriptor, 2UL, wire::kRevocationsInKnock),
        std::tuple(most, 2UL, 3UL, kLargeDescriptor, 3UL, 270UL),
        std::tuple(Readers({client.public_key()}), 1UL, 3UL, kSmallDescriptor, 3UL, 10UL),
        std::tuple(Readers({client.public_key()}), 1UL, 4UL, kSmallDescriptor, 4UL, 4UL),
        std::tuple(Readers({client.public_key()}), 1UL, 3UL, kLargeDescriptor, 3UL, 290UL)}) {
    auto what = contents(points, instances);
    const std::size_t revoked = size == kSmallDescriptor ? revocations_kept : 500;
    for (std::uint32_t stamp = 0; stamp < revoked; ++stamp)
      what.revocations.push_back({{1}, stamp});
    if (instances > 2) {
      for (Instance& instance : what.instances) instance.expires = wire::Minute();
    }
    const Bytes bytes = seal(what, readers);
    EXPECT_EQ(bytes.size(), size);
    const auto for_host = std::get<DescriptorContents>(read(bytes, &host));
    ASSERT_EQ(for_host.instances.size(), instances);
    for (const Instance& instance : for_host.instances)
      EXPECT_GE(instance.points.size(), points_kept);
    EXPECT_GE(for_host.revocations.size(), revocations_kept);
    what.revocations.resize(for_host.revocations.size());
    EXPECT_EQ(for_host.revocations, what.revocations);
    EXPECT_EQ(read(bytes, &client), Reading(DescriptorContents{for_host.instances}));
  }
}

TEST_F(DescriptorTest, ARetirementIsSmallAndNeedsTheIdentityKey) {
  DescriptorContents notice{.retirement = sign_retirement(identity, random.draw<ServiceKey>())};
  EXPECT_EQ(seal(notice).size(), kSmallDescriptor);
  EXPECT_EQ(read(seal(notice)), Reading(notice));
  notice.retirement->moved_to = random.draw<ServiceKey>();
  EXPECT_EQ(read(seal(notice)), Reading(Unreadable::kBadDescriptor));
  notice.retirement = sign_retirement(IdentityKey(delegation.signing_seed), std::nullopt);
  EXPECT_EQ(read(seal(notice)), Reading(Unreadable::kBadDescriptor));
}

}  // namespace
}  // namespace lh
