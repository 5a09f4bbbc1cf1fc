#include "feed/server.h"

#include <utility>

#include "wire/codec.h"
#include "wire/feed.h"

namespace lh {
namespace {

constexpr std::size_t kMostLarge = 8;
constexpr std::size_t kMostCached = 16;
constexpr std::size_t kLongestAsk = 256;
// Lazy followers are answered at least every 35 s.
constexpr Duration kLongestIdle = 3min;

}  // namespace

struct FeedServer::Reader {
  Reader(Scheduler& scheduler, std::unique_ptr<Channel> channel)
      : talk(std::move(channel), kLongestAsk), idle(scheduler), rest(scheduler) {}

  Conversation talk;
  Timer idle;
  Timer rest;
  // Under a standing order, but for its first answer: when news of the time alone is next due.
  Time time_due = Time::min();
  // Until it is answered. A standing order is then moved on to what was sent.
  std::optional<wire::AskForUpdate> ask;
  // Until its last part is sent.
  Shared update;
  std::size_t sent = 0;
};

FeedServer::FeedServer(Scheduler& scheduler, Links& links, RosterView& view)
    : scheduler_(scheduler),
      view_(view),
      subscription_(view.subscribe([this] { roster_changed(); })) {
  links.serve(Topic::kRoster, lifetime_.guard([this](std::unique_ptr<Channel> channel) {
    accept(std::move(channel));
  }));
}

FeedServer::~FeedServer() = default;

void FeedServer::accept(std::unique_ptr<Channel> channel) {
  const auto reader = readers_.emplace(readers_.end(), scheduler_, std::move(channel));
  reader->talk.on_message = [this, reader](ByteSpan message) { receive(reader, message); };
  reader->talk.on_drained = [this, reader] { reader->update ? send_part(reader) : answer(reader); };
  reader->talk.on_closed = [this, reader] { readers_.erase(reader); };
  reader->idle.start(kLongestIdle, [this, reader] { readers_.erase(reader); });
}

void FeedServer::receive(Place reader, ByteSpan message) {
  const bool in_turn = !reader->ask && !reader->update && reader->talk.backlog() == 0;
  reader->ask = wire::decode<wire::AskForUpdate>(message);
  if (!in_turn || !reader->ask) {
    readers_.erase(reader);
    return;
  }
  reader->idle.start(kLongestIdle, [this, reader] { readers_.erase(reader); });
  answer(reader);
}

void FeedServer::answer(Place reader) {
  if (!reader->ask || reader->rest.running() || reader->update || reader->talk.backlog() > 0)
    return;
  const wire::AskForUpdate ask = *reader->ask;
  const Chain& chain = view_.chain();
  const bool news = chain.has_news_for(ask.height, ask.head);
  if (ask.wait && !news) return;
  const Time now = scheduler_.now();
  if (now < reader->time_due && chain.only_time_since(ask.height, ask.head)) {
    return;
  }
  reader->ask.reset();
  if (ask.rest) {
    reader->ask = {.height = chain.rank(), .head = chain.head(), .wait = true, .rest = ask.rest};
    reader->time_due = now + wire::kTimeOnlyWait;
    const Duration rest = *ask.rest;
    reader->rest.start(random_.between(rest, rest * 5 / 4), [this, reader] { answer(reader); });
    reader->idle.start(kLongestIdle, [this, reader] { readers_.erase(reader); });
  }
  Bytes evidence = view_.evidence_against(ask.height, ask.head);
  // A peer that is as far as this release can get would otherwise take the authorities for dead.
  if (chain.outdated() && !news && ask.height == chain.rank())
    evidence = chain.proof_of_outdating();
  // One that is ahead gets our head, since only it can tell whether that is in its chain.
  reader->update = evidence.empty() && (news || ask.height > chain.rank())
                       ? update_for(chain.contradicts(ask.height, ask.head) ? 0 : ask.height)
                       : std::make_shared<Bytes>(std::move(evidence));
  reader->sent = 0;
  send_part(reader);
}

void FeedServer::send_part(Place reader) {
  const ByteSpan rest = ByteSpan(*reader->update).subspan(reader->sent);
  const std::size_t size = std::min(rest.size(), wire::kUpdatePartSize);
  reader->talk.send(wire::encode(wire::UpdatePart{copy_of(rest.first(size)), size == rest.size()}));
  reader->sent += size;
  if (size == rest.size()) reader->update.reset();
}

FeedServer::Shared FeedServer::update_for(Height height) {
  const Chain& chain = view_.chain();
  if (std::exchange(cached_rank_, chain.rank()) != chain.rank()) cache_.clear();
  const Height from = chain.remembers(height) ? std::min(height, chain.roster()->height()) : 0;
  if (const auto found = cache_.find(from); found != cache_.end()) return found->second;

  Shared update = std::make_shared<Bytes>(chain.update_from(from));
  if (update->size() > wire::kUpdatePartSize && from != 0) {
    // Readers could name a different height each, and hold a copy each.
    std::erase_if(large_, [](const auto& held) { return held.expired(); });
    if (large_.size() >= kMostLarge / 2) return update_for(0);
  }
  if (update->size() > wire::kUpdatePartSize) limit_large_updates(update);
  if (from == 0 || cache_.size() < kMostCached) cache_[from] = update;
  return update;
}

// Those who are still reading the oldest one lose their turn.
void FeedServer::limit_large_updates(const Shared& newest) {
  std::erase_if(large_, [](const auto& held) { return held.expired(); });
  large_.push_back(newest);
  if (large_.size() <= kMostLarge) return;
  const Shared oldest = large_.front().lock();
  large_.pop_front();
  for (auto reader = readers_.begin(); reader != readers_.end(); ++reader) {
    if (reader->update != oldest) continue;
    reader->update.reset();
    reader->ask.reset();
    reader->idle.start(0s, [this, reader] { readers_.erase(reader); });
  }
}

void FeedServer::roster_changed() {
  for (auto reader = readers_.begin(); reader != readers_.end(); ++reader) {
    // Those whose rest is over would otherwise all be answered at one moment.
    const bool standing = reader->ask && reader->ask->rest && reader->time_due != Time::min();
    if (standing && !reader->rest.running()) {
      reader->rest.start(random_.between(0s, Duration(*reader->ask->rest)),
                         [this, reader] { answer(reader); });
    }
    answer(reader);
  }
}

}  // namespace lh
