#include "directory/server.h"

#include <nlohmann/json.hpp>

#include "directory/directory.h"
#include "directory/seat_links.h"

namespace lh {
namespace {

constexpr Duration kLongestLeave = 3s;

// LMDB's pages are about half full at worst, and catching up may take a store past its limit.
std::size_t file_limit(std::uint64_t storage_limit) {
  constexpr std::uint64_t kMebibyte = std::uint64_t{1} << 20;
  return (std::min(storage_limit, kMebibyte << 20) / kMebibyte * 4 + 1024) * kMebibyte;
}

std::string_view name_of(SeatMark mark) {
  constexpr std::array kNames{"complete", "joining", "behind"};
  return kNames[static_cast<std::size_t>(mark)];
}

}  // namespace

struct DirectoryServer::State {
  State(Loop& loop, Links& links, RosterView& roster, const Options& options, Memo* memo)
      : id(options.id),
        // A relay is sent every entry at once, so it never has to ask.
        rings(roster, [] {}),
        store(
            loop.open_store(options.state / "descriptors.lmdb", file_limit(options.storage_limit))),
        peers(loop, links, roster),
        directory(loop, random, rings, *store, peers,
                  {options.id, options.incarnation, options.storage_limit, memo}) {}

  const NodeId id;
  Random random;
  RosterRings rings;
  std::unique_ptr<Store> store;
  SeatLinks peers;
  Directory directory;
};

DirectoryServer::DirectoryServer(Loop& loop, Links& links, RosterView& roster,
                                 const Options& options)
    : loop_(loop),
      links_(links),
      roster_(roster),
      options_(options),
      memo_(options.open_memo ? options.open_memo("lanternhouse-" + to_hex(options.id.bytes))
                              : nullptr) {
  start();
}

void DirectoryServer::restart(const Incarnation& incarnation) {
  options_.incarnation = incarnation;
  // The store can be open only once.
  state_.reset();
  if (memo_) memo_->write({});
  start();
}

void DirectoryServer::start() {
  state_ = std::make_unique<State>(loop_, links_, roster_, options_, memo_.get());
  state_->directory.on_requests = [this] { on_requests(); };
  state_->peers.on_request = [this](const NodeId& peer, ByteSpan request, Courier::Answered reply) {
    state_->directory.handle_peer(peer, request, std::move(reply));
  };
}

DirectoryServer::~DirectoryServer() = default;

void DirectoryServer::leave(const Task& done) {
  leaving_.start(kLongestLeave, done);
  state_->directory.leave([this, done] {
    if (leaving_.running()) leaving_.start(0s, done);
  });
}

std::optional<Incarnation> DirectoryServer::predecessor() const {
  return state_->directory.predecessor();
}

void DirectoryServer::handle(ByteSpan request, std::function<void(Bytes)> reply) {
  state_->directory.handle(request, std::move(reply));
}

std::vector<SeatRequest> DirectoryServer::requests() const { return state_->directory.requests(); }

std::optional<std::string> DirectoryServer::trouble() const {
  const Shelf& shelf = state_->directory.shelf();
  if (shelf.failure()) return "cannot write the descriptor store: " + *shelf.failure();
  if (!shelf.readable()) return "cannot read the descriptor store; restart the relay to replace it";
  if (state_->directory.full()) {
    return "the descriptor store has reached its limit, and refuses new services";
  }
  if (state_->directory.lagging()) return "it is catching up with the other directories";
  return std::nullopt;
}

Json DirectoryServer::status() const {
  const Directory& directory = state_->directory;
  const auto sure = directory.sure_arcs();
  Json seats = Json::array();
  for (const wire::ArcName& arc : state_->rings.arcs_of(state_->id)) {
    const auto seating = state_->rings.seating(arc);
    if (!seating) continue;
    seats.push_back({{"period", arc.ring.period},
                     {"arc", arc.index},
                     {"mark", name_of(seating->find(state_->id)->mark)},
                     {"sure", std::ranges::count(sure, arc) > 0}});
  }
  return {{"arcs", directory.arc_count()},     {"sure_arcs", sure.size()},
          {"seats", std::move(seats)},         {"descriptors", directory.shelf().count()},
          {"bytes", directory.shelf().used()}, {"limit", directory.shelf().limit()}};
}

}  // namespace lh
