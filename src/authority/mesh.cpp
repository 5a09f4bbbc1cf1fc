#include "authority/mesh.h"

#include "feed/follower.h"

namespace lh {
namespace {

constexpr std::size_t kLongestMessage = kLongestUpdate + 16;
constexpr std::size_t kLongestBacklog = std::size_t{1} << 20;
// Authorities speak every 3 s at least.
constexpr Duration kLongestQuiet = 4s;

}  // namespace

Mesh::Mesh(Scheduler& scheduler, Links& links, RosterView& view, const NodeId& self,
           Invited invited)
    : scheduler_(scheduler),
      links_(links),
      view_(view),
      self_(self),
      invited_(std::move(invited)),
      subscription_(view.subscribe([this] { match_authorities(); })) {
  links.serve(Topic::kAgreement, [this](auto channel) { accept(std::move(channel)); });
  match_authorities();
}

void Mesh::send(const NodeId& to, ByteSpan message) {
  const auto found = outgoing_.find(to);
  if (found == outgoing_.end() || !found->second.talk) return;
  if (found->second.talk->backlog() < kLongestBacklog) found->second.talk->send(message);
}

void Mesh::match_authorities() {
  const auto stranger = [&](const auto& entry) {
    return find_by_id(view_->authorities(), entry.first) == nullptr;
  };
  std::erase_if(outgoing_, stranger);
  std::erase_if(incoming_,
                [&](const auto& entry) { return stranger(entry) && !invited_(entry.first); });
  for (const AuthorityCard& card : view_->authorities()) {
    if (card.id == self_ || outgoing_.contains(card.id)) continue;
    outgoing_.try_emplace(card.id, scheduler_).first->second.timer.start(0s, [this, id = card.id] {
      open(id);
    });
  }
}

void Mesh::open(const NodeId& id) {
  const AuthorityCard* card = find_by_id(view_->authorities(), id);
  if (card == nullptr) return;
  auto& talk = outgoing_.at(id).talk;
  talk = std::make_unique<Conversation>(links_.open(peer_of(*card), Topic::kAgreement), 0);
  talk->on_closed = [this, id] { reopen(id); };
  outgoing_.at(id).timer.start(kLongestQuiet, [this, id] { watch(id); });
  on_opened(id);
}

void Mesh::reopen(const NodeId& id) {
  Outgoing& peer = outgoing_.at(id);
  peer.talk.reset();
  peer.timer.start(retry_delay(peer.failures++, random_), [this, id] { open(id); });
}

// After a partition TCP may wait minutes to try again. A failed probe drops the link.
void Mesh::watch(const NodeId& id) {
  outgoing_.at(id).timer.start(kLongestQuiet, [this, id] { watch(id); });
  const AuthorityCard* card = find_by_id(view_->authorities(), id);
  if (card != nullptr && links_.quiet_for(id) > kLongestQuiet) {
    links_.probe(peer_of(*card), [](bool) {});
  }
}

void Mesh::accept(std::unique_ptr<Channel> channel) {
  if (!channel->peer()) return;
  const NodeId id = *channel->peer();
  const auto found = outgoing_.find(id);
  if (id == self_ || (found == outgoing_.end() && !invited_(id)))
    return on_stranger(std::move(channel));
  auto& talk = incoming_[id] = std::make_unique<Conversation>(std::move(channel), kLongestMessage);
  talk->on_message = [this, id](ByteSpan message) { on_message(id, message); };
  talk->on_closed = [this, id] { incoming_.erase(id); };
  if (found == outgoing_.end()) return;
  // It is there now, so do not wait out a pause.
  found->second.failures = 0;
  if (!found->second.talk) found->second.timer.start(0s, [this, id] { open(id); });
}

}  // namespace lh
