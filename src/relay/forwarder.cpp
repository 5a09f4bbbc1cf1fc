#include "relay/forwarder.h"

#include "base/backoff.h"
#include "wire/fork.h"
#include "wire/sequence.h"

namespace lh {
namespace {

constexpr Duration kExtendLimit = 10s;
// An errand's reply is overdue after one and a half round trips, within these bounds.
constexpr Duration kLeastWait = 20ms;
constexpr Duration kLongestWait = 400ms;
// Behind a queue every errand is late, and the reserves would only join it.
constexpr int kLagsInWait = 4;

// Errands are for directories. Earlier on a path they would buy many handshakes for the price of
// one.
bool may_follow(const wire::Extend& request, std::size_t position) {
  return request.create.position == position + 1 && (!request.errand || position >= 2);
}

// Pins stand at the first three positions. So whatever a descriptor or a hello names, an honest
// middle takes no circuit back to a relay that may be its guard.
bool may_reach(const Listing& next, const wire::Extend& request) {
  return !next.pinnable || request.create.position <= 2 ||
         (request.errand && !request.stays && next.in_old_ring);
}

}  // namespace

Forwarder::Forwarder(Loop& loop, Links& links, LateLinks& late, const AddressBook& addresses,
                     std::unique_ptr<LastHop> hop)
    : loop_(loop), links_(links), late_(late), addresses_(addresses), hop_(std::move(hop)) {
  hop_->on_message = [this](ByteSpan message) { hear(message); };
  hop_->on_closed = [this] { on_closed(); };
}

void Forwarder::hear(ByteSpan message) {
  auto requests = wire::decode_sequence<wire::Extend>(message);
  if (requests.size() == 1) return extend(requests.front());
  if (requests.empty()) return on_closed();
  begin_reserves();
  for (wire::Extend& request : requests) {
    if (!request.errand || !admit(request)) return on_closed();
    if (request.extensions.get<wire::Leads>()) begin_reserves();
    reserves_.push_back(std::move(request));
  }
  leaders_.clear();
  begin_next_reserve();
}

// Behind a queue every errand is overdue, so the reserves leave one by one, at gaps that double.
void Forwarder::begin_next_reserve() {
  reserve_.stop();
  if (reserves_.empty()) return;
  const std::uint8_t tag = leaders_.emplace_back(reserves_.front().tag);
  begin(reserves_.front());
  reserves_.erase(reserves_.begin());
  const auto leader = attempts_.find(tag);
  if (leader == attempts_.end()) return begin_next_reserve();
  reserve_.start(doubled(leader->second.due - loop_.now(), leaders_.size() - 1, kExtendLimit),
                 [this] { begin_next_reserve(); });
}

void Forwarder::extend(const wire::Extend& request) {
  admit(request) ? begin(request) : on_closed();
}

bool Forwarder::admit(const wire::Extend& request) {
  const bool repeated = attempts_.contains(request.tag) ||
                        std::ranges::count(reserves_, request.tag, &wire::Extend::tag) > 0;
  return !for_good_ && ++asked_ <= wire::kMostErrands && !repeated &&
         (request.errand || attempts_.empty()) && may_follow(request, hop_->position());
}

void Forwarder::begin(const wire::Extend& request) {
  const std::uint8_t tag = request.tag;
  const auto next = addresses_(request.relay);
  if (!next || !may_reach(*next, request)) {
    answer({tag, std::nullopt});
    return send_answers();
  }
  for_good_ = !request.errand;
  auto channel = links_.open(next->peer, Topic::kCircuit);
  channel->take_cause_of(hop_->channel());
  late_.note_backlog(hop_->channel());
  late_.note_backlog(*channel);
  if (for_good_ && hop_->may_say_late()) {
    watch_ = std::make_unique<LateLinks::Watch>(late_, request.relay);
    watch_->await_reply([this] { hop_->say_late(); });
  }
  Attempt& attempt = attempts_.try_emplace(tag, loop_, std::move(channel)).first->second;
  const Duration round_trip = links_.round_trip(request.relay).value_or(0s);
  attempt.stays = request.stays;
  attempt.due = loop_.now() + std::clamp(round_trip * 3 / 2, kLeastWait, kLongestWait) +
                kLagsInWait * links_.known_lag();
  attempt.next.on_message = [this, tag](ByteSpan reply) { finish(tag, copy_of(reply)); };
  attempt.next.on_closed = [this, tag] { finish(tag, std::nullopt); };
  attempt.limit.start(kExtendLimit, [this, tag] { finish(tag, std::nullopt); });
  attempt.next.send(wire::encode<wire::Opening>(request.create));
}

void Forwarder::begin_reserves() {
  reserve_.stop();
  for (const wire::Extend& request : std::exchange(reserves_, {})) begin(request);
}

void Forwarder::finish(std::uint8_t tag, std::optional<Bytes> reply) {
  const bool replied = reply && !reply->empty();
  const bool is_long = replied && reply->size() > wire::kShortReply;
  auto watch = std::move(watch_);
  if (watch && reply) watch->note_reply();
  const bool joins =
      (std::exchange(for_good_, false) && replied) || (attempts_.at(tag).stays && is_long);
  auto channel = attempts_.extract(tag).mapped().next.take_channel();
  answer({tag, std::move(reply)});
  if (!joins && std::ranges::count(leaders_, tag) > 0) {
    if (is_long) {
      reserve_.stop();
      for (const wire::Extend& spared : std::exchange(reserves_, {})) answer({spared.tag, Bytes()});
    } else {
      replied ? begin_reserves() : begin_next_reserve();
    }
  }
  // A visit goes on with a descriptor or a failure. Anything else is of use only in a quorum.
  Time due = Time::min();
  for (const auto& [other, attempt] : attempts_) due = std::max(due, attempt.due);
  if (replied && !is_long && due > loop_.now())
    return hold_.start_at(due, [this] { send_answers(); });
  send_answers();
  if (!joins) return;
  if (hop_->in_message()) return on_closed();
  const std::size_t position = hop_->position() + 1;
  const bool watches = hop_->may_say_late() && hop_->forked();
  auto bridge = std::make_unique<Bridge>(
      hop_->take_side(), Side{std::move(channel), std::nullopt, position}, layer_size(position));
  if (watches) bridge->watch_first_use(std::move(watch));
  on_extended(std::move(bridge));
}

void Forwarder::answer(const wire::Extended& answer) {
  const Bytes encoded = wire::encode(answer);
  if (answers_.size() + encoded.size() > wire::kOneCellMessage) send_answers();
  append(answers_, encoded);
}

void Forwarder::send_answers() {
  hold_.stop();
  if (!answers_.empty()) hop_->send(std::exchange(answers_, {}));
}

}  // namespace lh
