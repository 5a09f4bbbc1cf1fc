#pragma once

#include "base/files.h"
#include "base/json.h"
#include "link/links.h"
#include "roster/view.h"

namespace lh {

// A relay's directory: the store, and its talks with the other seats. It has one thread for the
// disk. Its memory does not grow with the number of descriptors.
class DirectoryServer {
 public:
  static constexpr std::uint64_t kDefaultStorage = std::uint64_t{256} << 20;

  struct Options {
    NodeId id;
    // Drawn at each start.
    Incarnation incarnation;
    // The relay's state folder.
    Path state;
    // Bytes of descriptors, past which it refuses new services.
    std::uint64_t storage_limit = kDefaultStorage;
  };

  // Serves Topic::kCatchUp. A damaged store or a full disk shows in `trouble`, and does not throw.
  DirectoryServer(Loop& loop, Links& links, RosterView& roster, const Options& options);
  ~DirectoryServer();

  // The body of a ToDirectory. `reply` runs once with at most kMostRiding bytes, never inside this
  // call, unless the server is destroyed first. Any request is harmless twice.
  void handle(ByteSpan request, std::function<void(Bytes)> reply);

  // For the check-in.
  SeatHealth health() const;
  bool seals_by_label() const;
  std::optional<Incarnation> incarnation_to_list() const;

  // Why it cannot store descriptors now, or is not yet sure of its arcs.
  std::optional<std::string> trouble() const;
  Json status() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace lh
