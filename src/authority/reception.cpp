#include "authority/reception.h"

#include "feed/enrolment.h"
#include "wire/codec.h"

namespace lh {
namespace {

constexpr std::size_t kMostVisitors = 2 * kMostRelays;
constexpr std::size_t kLongestMessage = wire::kMostExtensionBytes + 256 + 10 * kMostSureArcs;
constexpr Duration kLongestIdle = 30s;

}  // namespace

CheckInDesk::CheckInDesk(Scheduler& scheduler, Links& links, RosterView& view, Census& census)
    : scheduler_(scheduler), view_(view), census_(census) {
  links.serve(Topic::kCheckIn, [this](auto channel) { accept(std::move(channel)); });
}

void CheckInDesk::accept(std::unique_ptr<Channel> channel) {
  const auto id = channel->peer();
  // Keys are free, so strangers must not be able to keep a listed relay out.
  if (!id || (visitors_.size() >= kMostVisitors && view_->find(*id) == nullptr)) return;
  const auto address = channel->node_address();
  const auto seen_at = address ? std::optional(wire::SeenAt{address->ip}) : std::nullopt;
  Visitor& visitor = visitors_[*id];
  if (visitor.seen_at && visitor.seen_at != seen_at) census_.probe_again(*id);
  visitor = {std::make_unique<Conversation>(std::move(channel), kLongestMessage),
             std::make_unique<Timer>(scheduler_), seen_at};
  visitor.talk->on_message = [this, id = *id](ByteSpan message) {
    if (!receive(id, message)) dismiss(id);
  };
  visitor.talk->on_closed = [this, id = *id] { dismiss(id); };
  visitor.idle->start(kLongestIdle, [this, id = *id] { dismiss(id); });
}

bool CheckInDesk::receive(const NodeId& id, ByteSpan message) {
  Visitor& visitor = visitors_[id];
  auto decoded = wire::decode<wire::CheckInMessage>(message);
  if (!decoded || visitor.talk->backlog() > 16 * kCellSize) return false;
  if (std::holds_alternative<wire::UnknownKind>(*decoded)) return true;
  if (const auto* enrolment = std::get_if<wire::Enrol>(&*decoded)) {
    const wire::Description& description = enrolment->description;
    if (description.id != id || description.addresses.size() > 4) return false;
    if (wire::encode(description.extensions).size() > wire::kMostListedExtensionBytes) return false;
    if (!is_contact(text_of(enrolment->contact))) return false;
    visitor.contact = text_of(enrolment->contact);
    visitor.enrolled = verify(*enrolment, view_.chain().network());
    // Only addresses that the census has judged may ever be dialled.
    visitor.height = 0;
    visitor.addresses = description.addresses;
    if (*visitor.enrolled) census_.enrol(description);
    return true;
  }
  if (!visitor.enrolled) return false;
  visitor.idle->start(kLongestIdle, [this, id] { dismiss(id); });
  wire::CheckInVerdict verdict{wire::Standing::kOtherNetwork};
  if (*visitor.enrolled) {
    const auto& beat = std::get<wire::Beat>(*decoded);
    census_.beat(id, beat);
    visitor.height = beat.height;
    visitor.head = beat.head;
    verdict = {census_.standing(id), view_.chain().rank()};
  }
  const bool news = visitor.told != verdict.standing || visitor.height < verdict.height;
  if (news || ++visitor.unanswered == kBeatsForVerdict) {
    visitor.told = verdict.standing;
    visitor.unanswered = 0;
    if (visitor.seen_at) verdict.extensions.set(*visitor.seen_at);
    visitor.talk->send(wire::encode(verdict));
  }
  if (is_ahead(visitor)) on_ahead();
  return true;
}

void CheckInDesk::dismiss(const NodeId& id) {
  census_.hang_up(id);
  visitors_.erase(id);
}

std::string CheckInDesk::contact_of(const NodeId& id) const {
  const auto visitor = visitors_.find(id);
  return visitor != visitors_.end() ? visitor->second.contact : "";
}

std::size_t CheckInDesk::heard(const Roster& roster) const {
  return std::ranges::count_if(visitors_, [&](const auto& entry) {
    return entry.second.height > 0 && roster.up(entry.first);
  });
}

std::size_t CheckInDesk::forked() const {
  return std::ranges::count_if(visitors_, [this](const auto& entry) {
    return entry.second.height == view_.chain().fork_rank() && view_->up(entry.first);
  });
}

bool CheckInDesk::is_ahead(const Visitor& visitor) const {
  const Chain& chain = view_.chain();
  if (visitor.height > chain.rank()) return true;
  return visitor.height > 0 && !chain.forked() && chain.contradicts(visitor.height, visitor.head);
}

bool CheckInDesk::may_dial(const NodeId& id) const {
  return census_.standing(id) != wire::Standing::kPrivateAddress;
}

std::vector<Peer> CheckInDesk::ahead() const {
  std::vector<Peer> peers;
  for (const auto& [id, visitor] : visitors_) {
    if (is_ahead(visitor) && may_dial(id)) peers.push_back({id, visitor.addresses});
  }
  return peers;
}

std::map<Digest, std::vector<Peer>> CheckInDesk::heads() const {
  std::map<Digest, std::vector<Peer>> heads;
  for (const auto& [id, visitor] : visitors_) {
    if (visitor.height > 0 && may_dial(id)) heads[visitor.head].push_back({id, visitor.addresses});
  }
  return heads;
}

}  // namespace lh
