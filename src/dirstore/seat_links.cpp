#include "dirstore/seat_links.h"

#include <utility>

#include "wire/directory.h"

namespace lh {
namespace {

constexpr Duration kLongestExchange = 10s;

}  // namespace

SeatLinks::SeatLinks(Scheduler& scheduler, Links& links, const RosterView& roster)
    : scheduler_(scheduler), links_(links), roster_(roster) {
  links.serve(Topic::kCatchUp, lifetime_.guard([this](std::unique_ptr<Channel> channel) {
    accept(std::move(channel));
  }));
}

void SeatLinks::ask(const NodeId& directory, Bytes request, Answered done) {
  const auto exchange = asking_.emplace(asking_.end(), scheduler_);
  const auto end = [this, exchange, done = std::move(done)](std::optional<Bytes> reply) {
    asking_.erase(exchange);
    done(std::move(reply));
  };
  const RelayInfo* relay = roster_->find(directory);
  exchange->deadline.start(relay != nullptr ? kLongestExchange : 0s, [end] { end(std::nullopt); });
  if (relay == nullptr) return;
  Conversation& talk = exchange->talk.emplace(
      links_.open({directory, relay->addresses}, Topic::kCatchUp), wire::kMostCatchUpMessage);
  talk.on_message = [end](ByteSpan reply) { end(copy_of(reply)); };
  talk.on_closed = [end] { end(std::nullopt); };
  talk.send(request);
}

void SeatLinks::accept(std::unique_ptr<Channel> channel) {
  const std::optional<NodeId> peer = channel->peer();
  if (!peer || roster_->find(*peer) == nullptr || serving_.size() >= kMostServed ||
      std::cmp_greater_equal(std::ranges::count(serving_, *peer, &Exchange::peer), kMostFromOne)) {
    return;
  }
  const auto exchange = serving_.emplace(serving_.end(), scheduler_);
  exchange->peer = *peer;
  // The asker closes the channel once it has the whole reply.
  const Task end = [this, exchange] { serving_.erase(exchange); };
  exchange->deadline.start(kLongestExchange, end);
  Conversation& talk = exchange->talk.emplace(std::move(channel), wire::kCatchUpPageSize);
  talk.on_closed = end;
  talk.on_message = [this, exchange, end](ByteSpan request) {
    if (std::exchange(exchange->asked, true)) return end();
    on_request(exchange->peer, request,
               exchange->lifetime.guard([exchange, end](const std::optional<Bytes>& reply) {
                 if (!reply) return end();
                 exchange->talk->send(*reply);
               }));
  };
}

}  // namespace lh
