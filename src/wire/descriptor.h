#pragma once

#include "wire/instance.h"

// The layout of a descriptor, which directory/descriptor.h seals and reads.
namespace lh {

// A count, from 1 in each period, and then nine random digits. Those order twins: descriptors of
// one count, as a host signs that restarts or shares its key.
using Revision = std::uint64_t;
inline constexpr Revision kRevisionsInCount = 1'000'000'000;
constexpr std::uint64_t count_of(Revision revision) { return revision / kRevisionsInCount; }

namespace wire {

// A full descriptor has no byte to spare, so its first byte says whether it has extensions.
struct Descriptor {
  lh::Certificate certificate;
  Revision revision = 0;
  // For directories. Those for visitors are in the body.
  Extensions<> extensions;
  // A DescriptorBody, padded.
  Bytes sealed;
  // By the certified key, over all that comes before.
  Signature signature;

  void write_to(Writer& writer) const;
  [[nodiscard]] bool read_from(Reader& reader);
};
LH_MESSAGE(Descriptor);

using OpenInstances = std::vector<Instance>;
// Opens a private descriptor's instances. Each authorised client has it in one entry.
using InstancesPass = ByteArray<16>;
// Four bytes by which its client knows it, and then the pass under a pad.
using ClientEntry = ByteArray<4 + sizeof(InstancesPass)>;

// What the pass opens.
struct UnlockedInstances {
  std::vector<Instance> instances;
  // A list of Revocation, padded to fill the rest of the room, and sealed for the hosts.
  Bytes for_hosts;
  LH_FIELDS(instances, for_hosts)
};

struct LockedInstances {
  DhPublic ephemeral;
  std::vector<ClientEntry> entries;
  Bytes sealed;
  LH_FIELDS(ephemeral, entries, sealed)
};

// In place of instances: the owner has ended the address.
struct Retirement {
  std::optional<ServiceKey> moved_to;
  // By the identity key, so that a thief of signing keys can make none.
  Signature signature;
  LH_FIELDS(moved_to, signature)
  bool operator==(const Retirement&) const = default;
};

// An extension of the body, by which a reader compares the signing keys of two periods.
struct ProvenGeneration {
  static constexpr ExtensionTag kTag = may_ignore(2);
  GenerationProof proof;
  LH_FIELDS(proof)
};

struct DescriptorBody {
  OneOf<Kind<0, OpenInstances>, Kind<1, LockedInstances>, Kind<2, Retirement>> instances;
  // A full body leaves out the zero that stands for none.
  UncheckedExtensions extensions;
  LH_FIELDS(instances, extensions)
};
LH_MESSAGE(DescriptorBody);

}  // namespace wire
}  // namespace lh
