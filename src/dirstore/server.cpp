#include "dirstore/server.h"

#include <nlohmann/json.hpp>

#include "crypto/key_file.h"
#include "dirstore/directory.h"
#include "dirstore/seat_links.h"

namespace lh {
namespace {

// LMDB's pages are about half full at worst, and catching up may take a store past its limit.
std::size_t file_limit(std::uint64_t storage_limit) {
  constexpr std::uint64_t kMebibyte = std::uint64_t{1} << 20;
  return (std::min(storage_limit, kMebibyte << 20) / kMebibyte * 4 + 1024) * kMebibyte;
}

SealLabel::Medium label_at(Loop& loop, const Path& path) {
  return {read_label(path), [&loop, path](const std::string& text, DiskDone done) {
            run_on_disk(
                loop, [=] { write_label(path, text); }, std::move(done));
          }};
}

}  // namespace

struct DirectoryServer::State {
  State(Loop& loop, Links& links, RosterView& roster, const Options& options)
      : id(options.id),
        // A relay is sent every entry at once, so it never has to ask.
        rings(roster, [] {}),
        store(
            loop.open_store(options.state / "descriptors.lmdb", file_limit(options.storage_limit))),
        peers(loop, links, roster),
        directory(loop, random, rings, *store, peers,
                  {options.id, options.incarnation, options.storage_limit,
                   label_at(loop, options.state / "sealed")}) {}

  const NodeId id;
  Random random;
  RosterRings rings;
  std::unique_ptr<Store> store;
  SeatLinks peers;
  Directory directory;
};

DirectoryServer::DirectoryServer(Loop& loop, Links& links, RosterView& roster,
                                 const Options& options)
    : state_(std::make_unique<State>(loop, links, roster, options)) {
  state_->peers.on_request = [this](const NodeId& peer, ByteSpan request, Courier::Answered reply) {
    state_->directory.handle_peer(peer, request, std::move(reply));
  };
}

DirectoryServer::~DirectoryServer() = default;

void DirectoryServer::handle(ByteSpan request, std::function<void(Bytes)> reply) {
  state_->directory.handle(request, std::move(reply));
}

SeatHealth DirectoryServer::health() const { return state_->directory.health(); }

bool DirectoryServer::seals_by_label() const { return state_->directory.seals_by_label(); }

std::optional<Incarnation> DirectoryServer::incarnation_to_list() const {
  return state_->directory.incarnation_to_list();
}

std::optional<std::string> DirectoryServer::trouble() const {
  if (auto why = state_->directory.why_it_cannot_store()) return why;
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
    const auto histories = state_->rings.view()->ring(arc.ring.period)->histories(arc.index);
    const SeatHistory& own = histories.at(seating->find(state_->id) - seating->seats.data());
    seats.push_back({{"period", arc.ring.period},
                     {"arc", arc.index},
                     {"seats", seating->seats.size()},
                     {"founder", own.front().joined == 0},
                     {"succeeds", own.size() > 1 ? Json(to_text(own[1].id)) : Json()},
                     {"sure", std::ranges::count(sure, arc) > 0}});
  }
  return {{"arcs", directory.arc_count()},
          {"sure_arcs", sure.size()},
          {"seats", std::move(seats)},
          {"descriptors", directory.descriptors().count()},
          {"bytes", directory.descriptors().used()},
          {"limit", directory.descriptors().limit()}};
}

}  // namespace lh
