#pragma once

#include "wire/intro.h"

// What the hosts of one address tell visitors and each other. See docs/protocol/instances.md.
namespace lh::wire {

// Names one run of one host, for one service. It says nothing of the host's other services.
struct InstanceId {
  // The same for every run on one state folder.
  std::uint32_t host = 0;
  // New for each run.
  std::uint32_t start = 0;
  LH_FIELDS(host, start)
  auto operator<=>(const InstanceId&) const = default;
};

// Worst first.
enum class Fitness : std::uint8_t {
  // It is stopping, and only resumes its sessions.
  kLeaving,
  // A backend is down.
  kUnwell,
  kWell,
  kMaxValue = kWell,
};

// Compared field by field, the higher serves.
struct Priority {
  Fitness fitness = Fitness::kWell;
  // False for a standby.
  bool preferred = true;
  std::uint32_t rank = 0;
  // It serves beside any other that says so, and has the same `fitness` and `preferred`.
  bool shared = false;
  LH_FIELDS(fitness, preferred, rank, shared)
  auto operator<=>(const Priority&) const = default;
};

// Network time.
using Minute = std::chrono::sys_time<std::chrono::duration<std::int32_t, std::ratio<60>>>;

struct Instance {
  InstanceId id;
  // Its owner raises this with each change.
  std::uint32_t version = 0;
  Priority priority;
  // Set by another instance that has found it silent, and the only field that any other may set.
  // It is dropped then, unless its owner has renewed it with a higher version.
  std::optional<Minute> expires;
  std::vector<ListedPoint> points;
  Extensions<> extensions;

  LH_FIELDS(id, version, priority, expires, points, extensions)
  // The flags share a byte, or seven points would not fit in one cell.
  void write_to(Writer& writer) const;
  [[nodiscard]] bool read_from(Reader& reader);
  bool operator==(const Instance&) const = default;
};

// A host of a private service has shut a client out.
struct Revocation {
  // Six bytes of a hash of its key, and two that are random, or else the hash's next two.
  ByteArray<8> client{};
  // Of two with one name, the higher stays.
  std::uint32_t stamp = 0;
  LH_FIELDS(client, stamp)
  bool operator==(const Revocation&) const = default;
};

// Stands for the clients that an instance lets in: their number in the top byte, and then the start
// of a hash of their keys. It is 0 if the service is open to all.
using ClientsMark = std::uint32_t;

inline constexpr std::size_t kRevocationsInKnock = 64;

// From one instance to another, in place of a visitor's hello.
struct Knock {
  Instance from;
  bool serving = false;
  // It puts its own changes in the descriptor.
  bool publishing = false;
  // The version of the receiver's entry that the sender has, and whether that is to expire.
  std::uint32_t your_version = 0;
  bool you_expire = false;
  // The newest kRevocationsInKnock.
  std::vector<Revocation> revocations;
  ClientsMark clients = 0;
  Extensions<> extensions;
  LH_FIELDS(from, serving, publishing, your_version, you_expire, revocations, clients, extensions)
};
LH_MESSAGE(Knock);

// In place of a refusal. Its sender has acted on the knock.
struct KnockAnswer {
  std::uint32_t version = 0;
  Priority priority;
  bool serving = false;
  // It serves, and visitors can find it by a descriptor that it keeps published.
  bool publishing = false;
  // It has revocations that the knock lacked, and will knock with them.
  bool revoked_more = false;
  ClientsMark clients = 0;
  Extensions<> extensions;
  LH_FIELDS(version, priority, serving, publishing, revoked_more, clients, extensions)
};
LH_MESSAGE(KnockAnswer);

}  // namespace lh::wire
