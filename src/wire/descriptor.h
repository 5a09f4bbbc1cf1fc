#pragma once

#include "wire/intro.h"

// The layout of a descriptor, which directory/descriptor.h seals and reads.
namespace lh {

// A count, from 1 in each period, and then nine random digits. Those order twins: descriptors of
// one count, as a host signs that restarts or shares its key.
using Revision = std::uint64_t;
inline constexpr Revision kRevisionsInCount = 1'000'000'000;
constexpr std::uint64_t count_of(Revision revision) { return revision / kRevisionsInCount; }

// Lets hosts with the same key tell whose descriptor they see. Visitors can read it, so it is
// random and differs between the services of one host.
struct HostMark {
  // Of two live hosts, the higher serves. The top bit is clear for a standby.
  std::uint64_t host = 0;
  // New at each start of the host.
  std::uint64_t start = 0;
  LH_FIELDS(host, start)
  bool operator==(const HostMark&) const = default;
};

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

using OpenPoints = std::vector<ListedPoint>;
// Opens a private descriptor's points. Each authorised client has it in one entry.
using PointsPass = ByteArray<16>;
using ClientEntry = ByteArray<sizeof(PointsPass) + kTagSize>;

struct LockedPoints {
  DhPublic ephemeral;
  std::vector<ClientEntry> entries;
  Bytes points;
  LH_FIELDS(ephemeral, entries, points)
};

struct DescriptorBody {
  HostMark mark;
  OneOf<Kind<0, OpenPoints>, Kind<1, LockedPoints>> points;
  // A full body leaves out the zero that stands for none.
  UncheckedExtensions extensions;
  LH_FIELDS(mark, points, extensions)
};
LH_MESSAGE(DescriptorBody);

}  // namespace wire
}  // namespace lh
