#include "feed/server.h"

#include <utility>

#include "roster/classes.h"
#include "wire/codec.h"
#include "wire/feed.h"

namespace lh {
namespace {

constexpr std::size_t kLongestAsk = 256;
// Lazy followers are answered about once a minute.
constexpr Duration kLongestIdle = 3min;
// A client whose guard is dead waits seconds for it, until the other guard tells of the mark. That
// shows in the p99 of visits once one relay in a hundred is lost, and is then worth a cell.
constexpr std::size_t kRelaysForEachLost = 100;
// Past this, the repairs add half to the packets of the network, and the telling would fill it.
constexpr std::size_t kRelaysForEachInWideLoss = 20;
constexpr std::size_t kFewestLost = 3;
constexpr auto kLostTogether = 10s;
// Late enough for the rest of the marks, and spread out to spare the lines.
constexpr Duration kEarliestTelling = 1s;
constexpr Duration kLatestTelling = 6s;
// For each follower, so that the rate does not grow with their number.
constexpr Duration kTellingGap = 70ms;
constexpr Duration kBetweenTellings = 1min;

enum class Loss : std::uint8_t { kSlight, kWorthTelling, kWide };

// Only relays with a role count, and by weight, or a stranger's idle relays could set the moment.
Loss latest_loss(const Roster& roster) {
  std::size_t lost = 0;
  std::uint64_t lost_weight = 0;
  std::uint64_t weight = 0;
  for (const RelayInfo& relay : roster.relays()) {
    if (!has_role(relay)) continue;
    weight += relay.weight;
    if (!relay.down_since || *relay.down_since + kLostTogether < roster.time()) continue;
    ++lost;
    lost_weight += relay.weight;
  }
  if (lost < kFewestLost || lost_weight < weight / kRelaysForEachLost) return Loss::kSlight;
  return lost_weight > weight / kRelaysForEachInWideLoss ? Loss::kWide : Loss::kWorthTelling;
}

}  // namespace

struct FeedServer::Reader {
  Reader(Scheduler& scheduler, std::unique_ptr<Channel> channel)
      : talk(std::move(channel), kLongestAsk), idle(scheduler), rest(scheduler) {}

  Conversation talk;
  Timer idle;
  Timer rest;
  bool rest_cut_short = false;
  bool takes_short_frames = false;
  // Under a standing order, but for its first answer: when news of the time alone is next due.
  Time time_due = Time::min();
  // Until it is answered. A standing order is then moved on to what was sent.
  std::optional<wire::AskForUpdate> ask;
  // Until its last part is sent.
  Transfers::Shared update;
  std::uint16_t next_part = 0;
};

FeedServer::FeedServer(Scheduler& scheduler, Links& links, RosterView& view)
    : scheduler_(scheduler),
      links_(links),
      view_(view),
      transfers_(scheduler, view.chain()),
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
  reader->takes_short_frames = reader->ask->extensions.find(wire::kTakesShortFrames).has_value();
  reader->idle.start(kLongestIdle, [this, reader] { readers_.erase(reader); });
  answer(reader);
}

void FeedServer::answer(Place reader) {
  if (!reader->ask || reader->rest.running() || reader->update || reader->talk.backlog() > 0)
    return;
  const wire::AskForUpdate ask = *reader->ask;
  const Chain& chain = view_.chain();
  if (ask.wait && !chain.has_news_for(ask.height, ask.head)) return;
  const Time now = scheduler_.now();
  if (now < reader->time_due && chain.only_time_since(ask.height, ask.head)) {
    return;
  }
  reader->ask.reset();
  if (ask.rest) {
    // The length of the first answer would show an onlooker when the follower was last online.
    if (reader->time_due != Time::min() && reader->takes_short_frames)
      reader->talk.use_short_frames();
    reader->ask = {.height = chain.rank(), .head = chain.head(), .wait = true, .rest = ask.rest};
    reader->time_due = now + wire::kTimeOnlyWait;
    const Duration rest = *ask.rest;
    // Those who were told of a loss together would otherwise stay in step.
    const Duration least = std::exchange(reader->rest_cut_short, false) ? rest / 2 : rest;
    reader->rest.start(random_.between(least, rest * 17 / 16), [this, reader] { answer(reader); });
  }
  choose_update(*reader, ask);
  send_part(reader);
}

void FeedServer::choose_update(Reader& reader, const wire::AskForUpdate& ask) {
  const Chain& chain = view_.chain();
  const bool news = chain.has_news_for(ask.height, ask.head);
  reader.next_part = 0;
  Bytes evidence = view_.evidence_against(ask.height, ask.head);
  // A peer that is as far as this release can get would otherwise take the authorities for dead.
  if (chain.outdated() && !news && ask.height == chain.rank())
    evidence = chain.proof_of_outdating();
  // One that is ahead gets our head, since only it can tell whether that is in its chain.
  if (!evidence.empty() || (!news && ask.height <= chain.rank())) {
    reader.update =
        std::make_shared<Transfers::Transfer>(Transfers::Transfer{.whole = std::move(evidence)});
    return;
  }
  const Height from = chain.contradicts(ask.height, ask.head) ? 0 : ask.height;
  // A standing order goes on from the newest head, which what it resumed might not reach.
  if (ask.resume && !ask.rest) reader.update = transfers_.find(from, ask.resume->height);
  if (reader.update && ask.resume) {
    reader.next_part = ask.resume->parts;
  } else {
    reader.update = transfers_.begin(from);
  }
}

void FeedServer::send_part(Place reader) {
  const auto part = transfers_.part(*reader->update, reader->next_part++);
  if (!part || part->last) reader->update.reset();
  if (!part) reader->ask.reset();
  reader->idle.start(part ? kLongestIdle : 0s, [this, reader] { readers_.erase(reader); });
  if (part) reader->talk.send(wire::encode(*part));
}

// Behind a queue the repairs need the packets more, so the rest runs on until `due`.
void FeedServer::tell(Place reader, Time due) {
  reader->rest_cut_short = !wide_loss_ && !links_.lags();
  if (reader->rest_cut_short) return answer(reader);
  reader->rest.start_at(due, [this, reader] { answer(reader); });
}

void FeedServer::roster_changed() {
  const Time now = scheduler_.now();
  const Loss loss = latest_loss(*view_.current());
  wide_loss_ = loss == Loss::kWide;
  const bool tells = now >= next_telling_ && loss == Loss::kWorthTelling;
  if (tells || wide_loss_) next_telling_ = now + kBetweenTellings;
  const Duration latest = std::max(kLatestTelling, kTellingGap * std::ssize(readers_));
  for (auto reader = readers_.begin(); reader != readers_.end(); ++reader) {
    // Those whose rest is over would otherwise all be answered at one moment.
    const bool standing = reader->ask && reader->ask->rest && reader->time_due != Time::min();
    if (standing && !reader->rest.running()) {
      reader->rest.start(random_.between(0s, Duration(*reader->ask->rest)),
                         [this, reader] { answer(reader); });
    }
    const Time told = tells ? now + random_.between(kEarliestTelling, latest) : Time::max();
    if (reader->rest.running() && reader->rest.deadline() > told) {
      reader->rest.start_at(told,
                            [this, reader, due = reader->rest.deadline()] { tell(reader, due); });
    }
    answer(reader);
  }
}

}  // namespace lh
