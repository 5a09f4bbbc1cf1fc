#pragma once

#include "base/hash_map.h"
#include "relay/intro_queue.h"
#include "wire/directory.h"

namespace lh {

// The entrance to a relay's introduction point for hellos that ride in lookups. See
// docs/protocol/ride.md.
//
// The lookup is answered whatever becomes of the hello. A hello goes on at once or not at all, so
// none waits here or brings a puzzle to check: its sender has the descriptor, and other points.
class SeatPoint {
 public:
  // DirectoryServer::handle.
  using Directory = std::function<void(ByteSpan request, std::function<void(Bytes)> reply)>;

  // Past `most` registrations, a host's circuit is closed.
  SeatPoint(IntroCommons& commons, const NodeId& self, Directory directory, std::size_t most)
      : commons_(commons), self_(self), directory_(std::move(directory)), most_(most) {}

  void enrol(const wire::RegisterAtSeat& registration, std::unique_ptr<Hop> host);
  void take(wire::Ride ride, std::unique_ptr<Hop> client);

  struct Counts {
    std::size_t registrations = 0;
    std::uint64_t passed_on = 0;
    std::uint64_t declined = 0;
  };
  Counts counts() const { return {registrations_.size(), passed_on_, declined_}; }

 private:
  struct Registration {
    BlindedGeneration generation;
    std::unique_ptr<IntroQueue> queue;
    wire::Precedence precedence() const { return {generation, queue->revision().value_or(0)}; }
  };

  void answer(const BlindedKey& key, Bytes shown, Bytes sealed, std::unique_ptr<Hop> client);
  void drop(BlindedKey key);

  IntroCommons& commons_;
  const NodeId self_;
  const Directory directory_;
  const std::size_t most_;
  HashMap<BlindedKey, Registration> registrations_;
  // Clients whose lookups the directory has yet to answer.
  std::map<std::uint64_t, std::unique_ptr<Hop>> asking_;
  std::uint64_t next_serial_ = 0;
  std::uint64_t passed_on_ = 0;
  std::uint64_t declined_ = 0;
  Lifetime lifetime_;
};

}  // namespace lh
