#include "node/move_watch.h"

#include "system/routes.h"

namespace lh::node {
namespace {

// More than a node's guards.
constexpr std::size_t kMostWays = 16;
// An address and its routes come in several steps, and a router's routes change all the time.
constexpr Duration kSettling = 50ms;

}  // namespace

MoveWatch::MoveWatch(SystemLoop& loop, std::optional<Endpoint> source)
    : source_(source), look_(loop), notices_(watch_routes(loop, [this] {
        if (!look_.running()) look_.start(kSettling, [this] { look(); });
      })) {}

void MoveWatch::note_dial(const Endpoint& peer) {
  if (std::ranges::find(ways_, peer, &Way::peer) != ways_.end()) return;
  if (ways_.size() == kMostWays) ways_.pop_front();
  const auto source = source_for(peer, source_);
  ways_.push_back({peer, source, !source});
}

void MoveWatch::look() {
  bool moved = false;
  bool back = false;
  for (Way& way : ways_) {
    const auto source = source_for(way.peer, source_);
    const bool was_lost = std::exchange(way.is_lost, !source);
    if (!source) continue;
    moved = moved || (way.source && way.source != source);
    back = back || was_lost;
    way.source = source;
  }
  if (moved) return on_moved();
  if (back) on_back();
}

}  // namespace lh::node
