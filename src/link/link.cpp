// A link's life: dialling, watching for silence, and closing.
#include "link/link.h"

#include "link/links.h"
#include "wire/link.h"

namespace lh {
namespace {

constexpr Duration kDialLimit = 4s;
constexpr Duration kAcceptLimit = 10s;
// For a pong. An origin has a standby guard for a quick way out, and too few links to measure lag.
constexpr Duration kRelaysWait = 2500ms;
constexpr Duration kOriginsWait = 10s;
constexpr Duration kMarkedWait = 100ms;
// Before a ping for a late answer. Any sooner, and a brief queue sets off a ping on every link.
// Half of it counts towards the wait for the pong.
constexpr Duration kAnswerWait = 1s;
// Between relays, a link may be stalled after the first of these, and is pinged after both. The
// roster tells of a death sooner, and each ping costs a full peer five acknowledgements.
constexpr Duration kRelaysAnswerWait = 3s;
constexpr Duration kRostersTurn = 9s;
// How much longer than expected a link's first round trip must be to suggest a stall, and a later
// one. Shorter delays are mostly queues, which another ping would only join.
constexpr Duration kFirstSurprise = 200ms;
constexpr Duration kSurprise = 1s;
constexpr Duration kLongGap = 5s;
constexpr std::uint32_t kPingNumbers = 1 << 30;
static_assert(kPingNumbers < ProxyWindow::kFirstPing);

}  // namespace

Link::Link(Links& links, const std::optional<NodeId>& peer)
    : links_(links),
      peer_(peer),
      dialled_(peer.has_value()),
      silence_limit_(links.loop_),
      last_heard_(links.loop_.now()),
      next_id_(dialled_ ? 1 : 2),
      notice_wait_(links.loop_) {}

Link::~Link() {
  while (!channels_.empty()) detach(*channels_.begin()->second);
}

// In a congested network a dial needs longer than usual, and one that is given up and begun again
// has cost a dozen packets for nothing. A node that hears nobody may be cut off instead, and then a
// fresh dial finds its way back sooner.
Duration Link::dial_limit(bool last_address) const {
  const bool connected = links_.loop_.now() < links_.last_heard_ + kLongestLinkStall;
  const bool likely_slow =
      links_.silent_.contains(*peer_) || (last_address && links_.is_relay(*peer_));
  return connected && likely_slow ? kLongestLinkStall : stretched(kDialLimit);
}

void Link::dial(std::vector<Endpoint> addresses) {
  const Endpoint address = addresses.front();
  addresses.erase(addresses.begin());
  const auto failed = [this, addresses](Cause cause) {
    // A peer speaks the same versions at each of its addresses.
    if (!addresses.empty() && !handshake_->mismatch()) return dial(addresses);
    links_.versions_.dial_failed(*peer_, *handshake_, links_.loop_.now());
    close(cause);
  };
  silence_limit_.start(dial_limit(addresses.empty()), [failed] { failed(Cause::kSilent); });
  const auto done = [this, failed,
                     began = links_.loop_.now()](std::optional<LinkHandshake::Result> result) {
    if (!result) return failed(Cause::kEnded);
    links_.versions_.dial_worked();
    links_.silent_.erase(*peer_);
    links_.named_.emplace(*peer_, this);
    if (links_.identity_) links_.dialled_.push_back(weak_from_this());
    start(std::move(*result));
    // TCP's handshake, then ours. On an origin's line, a proxy or a middlebox may answer the first.
    const Duration taken = links_.loop_.now() - began;
    const Duration ours = links_.loop_.now() - *std::exchange(timed_since_, std::nullopt);
    min_rtt_.lower_to(links_.identity_ ? taken / 2 : ours);
    smooth_round_trip(taken / 2);
    // The peer learns from our first frame that the handshake was no replay.
    if (links_.identity_ && !has_cells()) notify({0, wire::kIdlePong});
    heard();
  };
  const LinkIdentity* own = links_.identity_ ? &*links_.identity_ : nullptr;
  const Links::Options& options = links_.options_;
  handshake_ = options.route != nullptr
                   ? std::make_unique<LinkHandshake>(*options.route, own, *peer_, address, done)
                   : std::make_unique<LinkHandshake>(links_.loop_, own, *peer_, address,
                                                     options.source, done);
  handshake_->on_sent = [this](std::size_t bytes) {
    timed_since_ = links_.loop_.now();
    links_.count_handshake(bytes);
  };
}

void Link::accept(std::unique_ptr<Socket> socket) {
  silence_limit_.start(kAcceptLimit, [this] { close(); });
  const auto done = [this](std::optional<LinkHandshake::Result> result) {
    if (!result) {
      links_.versions_.accept_failed(*handshake_, links_.loop_.now());
      return close();
    }
    if (result->claimed) claim_ = {*result->claimed, links_.loop_.now()};
    if (!claim_) silence_limit_.stop();
    start(std::move(*result));
  };
  handshake_ = std::make_unique<LinkHandshake>(*links_.identity_, std::move(socket), done);
  handshake_->may_answer = std::bind_front(&Links::may_answer, &links_, std::cref(*this));
  handshake_->on_sent = std::bind_front(&Links::count_handshake, &links_);
}

void Link::start(LinkHandshake::Result result) {
  // A relay takes no short frame, or it would pass on far more than it was sent.
  stream_ = std::make_unique<FrameStream>(std::move(result.socket), std::move(result.ciphers),
                                          !links_.identity_);
  if (dialled_ ? !links_.dials_directly() : links_.options_.behind_proxy)
    proxy_window_ = std::make_unique<ProxyWindow>();
  // A guard that dies ends all its users' links at once. A reset is one packet for each, while an
  // orderly close is four, and both kernels repeat those for minutes if they fill the line.
  if (!dialled_ && !claim_) stream_->socket().reset_on_close(true);
  transcript_ = result.transcript;
  handshake_.reset();
  await_cells();
  if (has_cells()) links_.line_up(*this);
}

void Link::close(Cause cause) {
  if (std::exchange(closed_, true)) return;
  const auto self = shared_from_this();
  silence_limit_.stop();
  notice_wait_.stop();
  // Or the kernel would go on sending what is left, for minutes, to a peer that is gone or full.
  if (cause == Cause::kSilent && stream_) stream_->socket().reset_on_close(true);
  handshake_.reset();
  links_.recycle(last_words_, last_words_.size());
  links_.held_ -= std::exchange(buffered_, 0);
  links_.forget(*this, cause);
  while (!channels_.empty()) {
    Channel& channel = *channels_.begin()->second;
    detach(channel);
    channel.fail();
  }
  for (const auto& done : std::exchange(probes_, {})) done(false);
}

bool Link::has_ids_left() const { return next_id_ < links_.options_.channel_ids; }

bool Link::can_open() const { return has_ids_left() && channels_.size() < Links::kMostPerLink; }

std::unique_ptr<Channel> Link::open(Topic topic) {
  auto channel = std::make_unique<Channel>(this, next_id_, topic);
  channels_.add(next_id_, *channel);
  ++links_.channel_count_;
  next_id_ += 2;
  await_answer();
  return channel;
}

void Link::probe(std::function<void(bool)> done) {
  probes_.push_back(std::move(done));
  if (established() && !silence_.awaits_pong()) ping();
}

void Link::await_answer() {
  if (silence_limit_.running()) return;
  const bool in_mesh = peer_ && links_.is_relay(*peer_);
  const Duration wait = std::max(in_mesh ? kRelaysAnswerWait : kAnswerWait, 3 * round_trip_);
  silence_limit_.start(wait + stretched(links_.lags() ? 1s : 0s), [this, in_mesh] {
    silence_.stalled = is_held_up();
    if (!in_mesh) return ping(kAnswerWait / 2);
    silence_limit_.start(kRostersTurn, [this] { ping(); });
  });
}

void Link::time_round_trip() {
  // While one is unanswered it is repeated, so that the first pong is the one that is timed.
  if (!timed_since_) {
    timed_since_ = links_.loop_.now();
    ping_ = (ping_ + 2) % kPingNumbers;
  }
  notify({0, ping_});
}

void Link::take_round_trip(Duration sample) {
  min_rtt_.lower_to(sample);
  min_rtt_.watch(sample, last_heard_);
  if (const auto due = std::exchange(pong_due_, std::nullopt))
    links_.lag_.record(*due, last_heard_);
  smooth_round_trip(sample);
}

void Link::time_answer(Duration taken) {
  if (!links_.identity_) min_rtt_.lower_to(taken);  // Its dial gave only a bound.
  min_rtt_.watch(taken, links_.loop_.now());
}

// Every limit on silence grows with the round trip, and it is seldom measured. So a sample that may
// span a stall is followed by another, which replaces it if it is much shorter.
void Link::smooth_round_trip(Duration sample) {
  const Duration surprising = round_trip_ == 0s ? kFirstSurprise : 2 * round_trip_ + kSurprise;
  // Under lag a late answer is no news, and pings would be much of the load.
  if (sample > surprising && !links_.lags()) time_round_trip();
  const bool afresh = round_trip_ == 0s || sample < round_trip_ / 2;
  round_trip_ = afresh ? sample : round_trip_ + (sample - round_trip_) / 4;
}

void Link::sample_lag() {
  if (timed_since_) return;
  links_.lag_.expect(pong_due_.emplace(links_.loop_.now() + quickest()));
  time_round_trip();
}

// When every neighbour is late, giving one up would only add a dial to the queue.
Duration Link::stretched(Duration limit) const {
  return std::min(limit + 4 * links_.known_lag(), kLongestLinkStall);
}

// While TCP is repeating something, a ping would only queue behind that.
void Link::ping(Duration waited) {
  if (!silence_.awaits_pong()) silence_.pinged_at = links_.loop_.now();
  silence_.ping = Silence::Ping::kAwaitingPong;
  const bool sends = !is_held_up();
  if (sends) time_round_trip();
  const Duration wait = (links_.identity_ ? kRelaysWait : kOriginsWait) - waited + 4 * round_trip_;
  await_pong(links_.is_presumed_dead(*this) ? wait_if_marked() : stretched(wait), sends);
}

// A cut and a full queue look the same from here, and to close a link for a queue would add a dial
// and the rebuilding of its circuits to that queue. So the roster gets time to say which it is.
void Link::await_pong(Duration wait, bool sent) {
  silence_limit_.start(wait, [this, sent] {
    const auto self = shared_from_this();
    read();  // It may be this process that was stopped.
    if (!silence_.awaits_pong() || closed_) return;
    silence_.stalled = is_held_up();
    const bool ignored = sent && !silence_.stalled;
    const bool too_long = links_.loop_.now() >= silence_.pinged_at + kLongestLinkStall;
    ignored || too_long || links_.is_presumed_dead(*this) ? close(Cause::kSilent) : ping();
  });
}

bool Link::is_held_up() const {
  return links_.is_relay_ && peer_ && overdue(kAnswerWait + round_trip_);
}

void Link::doubt() {
  silence_.marked = true;
  if (silence_.awaits_pong() || is_held_up()) ping();
}

// The authorities have done the waiting, unless this link has been heard meanwhile.
Duration Link::wait_if_marked() const {
  const Duration quiet = links_.loop_.now() - last_heard_;
  return stretched(std::max(kRelaysWait - quiet, kMarkedWait) + 2 * round_trip_);
}

Time Link::in_touch_since() const {
  const Time now = links_.loop_.now();
  return now > last_heard_ + kLongGap ? now : gap_ended_;
}

void Link::heard() {
  const Time before = std::exchange(last_heard_, links_.loop_.now());
  links_.last_heard_ = last_heard_;
  if (last_heard_ > before + kLongGap) gap_ended_ = last_heard_;
  silence_limit_.stop();
  silence_ = {};
  if (const auto claim = std::exchange(claim_, std::nullopt)) {
    peer_ = claim->id;
    take_round_trip(last_heard_ - claim->answered_at);
    links_.remember(*this);
  }
  for (auto& done : std::exchange(probes_, {})) {
    links_.loop_.defer(links_.lifetime_.guard([done = std::move(done)] { done(true); }));
  }
}

void Link::list_holders(std::vector<Holder>& holders) {
  const auto self = shared_from_this();
  if (buffered_ > 0 || !last_words_.empty()) {
    const Time since = last_words_.empty() ? buffered_since_ : last_words_.front().since;
    holders.push_back({since, [self] { self->close(); }});
  }
  for (const auto& [id, channel] : channels_) {
    const Time since =
        std::min(channel->queue_.empty() ? Time::max() : channel->queue_.front().since,
                 channel->kept_ == 0 ? Time::max() : channel->kept_since_);
    if (since == Time::max()) continue;
    holders.push_back({since, [self, id = id] {
                         if (Channel* found = self->find(id)) found->abandon();
                       }});
  }
}

void Link::count_buffers() {
  if (closed_) return;
  // A few notices may wait for ever on a link that is in good order.
  const std::size_t held = stream_->held() + (notices_due_ ? notices_.size() * sizeof(Notice) : 0);
  if (buffered_ == 0 && held > 0) buffered_since_ = links_.loop_.now();
  links_.held_ += held - std::exchange(buffered_, held);
}

void Link::keep(Channel& channel, std::size_t bytes) {
  if (channel.kept_ == 0) channel.kept_since_ = last_heard_;
  links_.held_ += bytes - std::exchange(channel.kept_, bytes);
}

void Link::abandon(Channel& channel) {
  links_.recycle(channel.queue_, channel.queue_.size());
  hang_up(channel);
  channel.fail_soon(links_.loop_);
}

void Link::detach(Channel& channel) {
  leave_lane(channel);
  links_.leave_awake(channel);
  links_.recycle(channel.queue_, channel.queue_.size());
  keep(channel, 0);
  channels_.erase(channel.id_);
  --links_.channel_count_;
  channel.link_ = nullptr;
}

}  // namespace lh
