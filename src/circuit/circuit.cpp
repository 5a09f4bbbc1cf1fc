#include "circuit/circuit.h"

#include "base/backoff.h"
#include "circuit/trunk.h"
#include "wire/codec.h"
#include "wire/onion.h"

namespace lh {
namespace {

constexpr std::size_t kUsualHops = 4;
// Enough to fill the link's next batch, and little enough that a quiet stream is soon heard.
constexpr std::size_t kMostQueued = 256;
// Beyond the credit in hand, so that new credit finds something waiting.
constexpr std::size_t kQueuedAhead = 16;
// Quiet channels that wait for the socket.
constexpr std::size_t kCrowd = 8;
constexpr std::size_t kQueue = 2;
// A session's last acknowledgement, resets and goodbye are fewer, or have not waited so long.
constexpr std::size_t kFewPayloads = 8;
constexpr Duration kStale = 1s;

constexpr int kMostRefusals = 5;
// Longer than a guard may hold a fork.
constexpr Duration kForkLimit = 15s;
// A resume or a point has no other way, and behind a slow guard would only lose its place.
constexpr Duration kMoreForWhatExists = 10s;
// After a vanguard's refusal, from a circuit's start. Its pauses grow with the guard's lag, and
// could come to 42 s.
constexpr Duration kLastRetry = 8s;
constexpr Duration kPauseAfterRefusal = 100ms;
constexpr Duration kGuardWatch = 250ms;
// A late first hop strains for this many times as long as it was late.
constexpr int kStrainForLateness = 8;

Cause cause_of(const wire::HopRole& role) {
  if (std::holds_alternative<wire::Forward>(role) ||
      std::holds_alternative<wire::KeepTrunk>(role)) {
    return Cause::kStem;
  }
  if (std::holds_alternative<wire::ToDirectory>(role)) return Cause::kDirectory;
  return std::holds_alternative<wire::ToIntroPoint>(role) ? Cause::kIntroduction
                                                          : Cause::kRendezvous;
}

}  // namespace

Circuit::Circuit(CircuitContext& context, const Peer& guard)
    : context_(context),
      guard_(guard),
      channel_(context.links.open(guard, Topic::kCircuit)),
      started_at_(context.loop.now()),
      asked_at_(started_at_),
      timer_(context.loop) {
  path_.reserve(kUsualHops);
  layers_.reserve(kUsualHops);
  channel_->set_owner(*this);
}

Circuit::Circuit(CircuitContext& context, TrunkPath trunks)
    : Circuit(context, trunks.front()->guard()) {
  trunks_ = std::move(trunks);
  path_ = trunks_.back()->path();
  if (path_.size() >= 2) vanguard_ = &context_.vanguards[{path_[0], path_[1]}];
}

Circuit::~Circuit() {
  enlist(nullptr);
  // A closed channel's last cells leave first, so this fork would pass earlier ones and spend their
  // steps.
  if (!trunks_.empty()) channel_->abandon();
  // And on a full line, what a session has given up would hold up all that go on.
  if (carries_payloads_ && channel_->queued() > kFewPayloads &&
      channel_->queued_since() < context_.loop.now() - kStale) {
    channel_->abandon();
  }
}

std::unique_ptr<Circuit> Circuit::failed(CircuitContext& context) {
  return std::make_unique<Circuit>(context, Peer{});
}

void Circuit::extend(const NodeId& relay, const DhPublic& key, wire::HopRole role) {
  path_.push_back(relay);
  if (path_.size() == 2) vanguard_ = &context_.vanguards[{path_[0], relay}];
  steps_.push_back({key, std::move(role)});
  // Without a link it is about to close.
  if (steps_.size() == 1 && channel_->peer()) start_step();
}

void Circuit::set_rank(Rank rank) {
  if (turn_.rank() == Rank::kSharedTrunk) return;
  turn_.set_rank(rank);
  if (!trunks_.empty()) trunks_.back()->set_rank(rank);
}

void Circuit::keep_errand(const NodeId& relay, CipherPair ciphers) {
  if (context_.is_steady()) signals_.ask_point(path_.size());
  path_.push_back(relay);
  layers_.push_back(std::move(ciphers));
}

wire::HopRequest Circuit::request_for(std::size_t position, wire::HopRole role) const {
  wire::HopRequest request{static_cast<std::uint8_t>(position), std::move(role)};
  const bool introduces =
      context_.yields && std::holds_alternative<wire::ToIntroPoint>(request.role);
  if (context_.is_steady() && (introduces || std::holds_alternative<wire::Forward>(request.role)))
    request.extensions.set(wire::TellIfLate{});
  // A later hop would learn this node's release from it.
  if (context_.yields && position == 0 && context_.entrance == 0 && context_.has_fixes2())
    request.extensions.set(wire::WarnOfLottery{});
  return request;
}

// True if it has to wait, in which case it starts the step later or closes.
bool Circuit::await_trunks() {
  const auto late =
      std::ranges::find_if(trunks_, [](const auto& trunk) { return !trunk->ready(); });
  if (late == trunks_.end()) return false;
  if (std::ranges::any_of(trunks_, &Trunk::ended)) {
    abandon();
    return true;
  }
  (*late)->await(lifetime_.guard([this](std::optional<std::size_t> refuser) {
    start_step();
    if (refuser) on_refused(*refuser);
  }));
  return true;
}

bool Circuit::await_passes() {
  const auto unpaid = std::ranges::find_if(
      trunks_, [](const auto& trunk) { return !trunk->purse().covers_fork(); });
  if (unpaid == trunks_.end()) return false;
  const bool priced = (*unpaid)->terms().effort > 0;
  (*unpaid)->purse().await(lifetime_, turn_.rank(), [this, priced, since = context_.loop.now()] {
    // A hedge, or more upkeep, would only wait behind this one for the same solver.
    const Time now = context_.loop.now();
    if (priced && now - since > context_.pace.calm_patience(1))
      context_.strain.hold(path_[0], now, kStrainForLateness * (now - since));
    ask();
  });
  return true;
}

// Only what opens a channel to the guard takes a turn.
bool Circuit::await_turn() {
  if (has_turn_ || (trunks_.empty() && !layers_.empty()) || !context_.heeds_refusals) return false;
  return !context_.pacer(path_[0]).try_pass(turn_, [this] {
    has_turn_ = true;
    ask();
  });
}

void Circuit::start_step() {
  if (await_trunks()) return;
  // A trunk has a limit of its own. Its guard may be holding the fork, so no hop takes the blame.
  if (!trunks_.empty() && !steps_.front().is_trunk() && !fork_limit_.running()) {
    const auto give_up = [this] {
      layers_.clear();
      close();
    };
    fork_limit_.start(kForkLimit, [this, give_up] {
      turn_.rank() <= Rank::kPoint ? fork_limit_.start(kMoreForWhatExists, give_up) : give_up();
    });
  }
  const Step& step = steps_.front();
  const std::size_t position = path_.size() - steps_.size();
  auto request = std::make_unique<const wire::HopRequest>(request_for(position, step.role));
  if (request->extensions.find(wire::TellIfLate::kTag))
    step.forwards() ? signals_.ask_forwarder(position) : signals_.ask_point(position);
  context_.workers.compute(
      [key = step.key, request = std::move(request)] { return HopHandshake::begin(key, *request); },
      lifetime_.guard([this](std::optional<HopHandshake> handshake) {
        if (!handshake) return abandon();
        steps_.front().handshake = std::move(handshake);
        ask();
      }));
}

void Circuit::ask() {
  if (await_trunks() || await_passes() || await_turn()) return;
  has_turn_ = false;
  awaiting_reply_ = true;
  const wire::Create& create = steps_.front().handshake->create;
  if (trunks_.empty() && !layers_.empty()) {
    trace_handshake(cause_of(steps_.front().role));
    return send(wire::encode(wire::Extend{false, 0, path_[layers_.size()], create}));
  }
  if (refusals_ > 0) {
    channel_ = context_.links.open(guard_, Topic::kCircuit);
    channel_->set_owner(*this);
  }
  link_was_open_ = context_.links.round_trip(path_[0]).has_value();
  asked_at_ = context_.loop.now();
  signals_.note_sent();
  trace_handshake(cause_of(steps_.front().role));
  channel_->append_message(wire::encode(wrap_in_forks(create)));
  if (link_was_open_ && trunks_.empty()) watch_guard();
}

// Each try takes new steps, and so has new layers.
wire::Opening Circuit::wrap_in_forks(wire::Opening inner) {
  layers_.clear();
  for (std::size_t hop = trunks_.size(); hop-- > 0;) {
    const auto [head, keys] = trunks_[hop]->take_step();
    wire::ForkRequest request{path_[hop + 1], std::move(inner), trunks_[hop]->purse().spend()};
    if (hop + 1 == trunks_.size() && (hop == 0 || !steps_.front().is_trunk()) &&
        context_.is_steady()) {
      request.extensions.set(wire::TellIfLate{});
      signals_.ask_forwarder(hop);
    }
    inner = wire::CircuitFork{
        head, keys.seal_request(wire::encode_padded(request, wire::fork_padding(hop)))};
    layers_.insert(layers_.begin(), keys.at_origin());
  }
  return inner;
}

void Circuit::trace_handshake(Cause cause) {
  if (Tracer* tracer = context_.loop.tracer()) tracer->count_handshake(channel_->set_cause(cause));
}

void Circuit::watch_guard(Duration patience) {
  timer_.start(patience, [this] {
    context_.strain.hold(path_[0], context_.loop.now(), kGuardWatch);
    watch_guard(kGuardWatch);
    context_.on_guard_suspected(path_[0]);
  });
}

// A pinned relay is asked again, since another circuit would need it too. A later one is not, or it
// could signal to the guard by how often it refuses.
void Circuit::refused() {
  awaiting_reply_ = false;
  if (!steps_.front().own_choice()) return close();
  const std::size_t position = layers_.size();
  if (position < trunks_.size()) trunks_[position]->note_refusal();
  if (position == 0) context_.pacer(path_[0]).note_refusal();
  // At a client only the guard has that say, or a later hop could stop one visit's hedges and look
  // for that in another.
  if (position == 0 || !context_.yields) {
    context_.strain.refused(path_[0], path_[std::min<std::size_t>(position, 1)],
                            context_.loop.now());
  }
  // The next try is a new fork, on a channel of its own.
  if (position <= 1) channel_ = std::make_unique<Channel>(nullptr, 0, std::nullopt);
  if (++refusals_ > kMostRefusals || position > 1) {
    abandon();
  } else if (position == 0 && context_.heeds_refusals) {
    timer_.start(0s, [this] { ask_again(0); });
  } else {
    const Duration most =
        doubled(kPauseAfterRefusal, refusals_ - 1, 1s) + context_.pace.extra_pause();
    const Time now = context_.loop.now();
    // It does not close sooner, since its owner would start another with no pause.
    const Time deadline = std::max(started_at_ + kLastRetry, now);
    timer_.start_at(std::min(now + context_.random.between(most / 2, most), deadline),
                    [this, position, deadline] {
                      context_.loop.now() >= deadline ? close() : ask_again(position);
                    });
  }
  on_refused(position);
}

// The refuser may have passed the fork on all the same. A hop beyond its neighbour would then know
// the handshake or the cookie again, and so whose circuit this is.
void Circuit::ask_again(std::size_t refuser) {
  if (path_.size() - steps_.size() <= refuser + 1) return ask();
  std::holds_alternative<wire::Await>(steps_.front().role) ? close() : start_step();
}

// A fork is slow, and echoes show whether its pins are why.
void Circuit::measure_pins() {
  trunks_.front()->measure();
  if (trunks_.size() > 1 && context_.is_steady() && !strained() && !trunks_[1]->owes_echo())
    trunks_[1]->measure();
}

void Circuit::note_guard_delay(Duration taken) {
  if (context_.has_left(path_[0])) return;
  const Time now = context_.loop.now();
  context_.pace.note_first_hop(taken - context_.links.quickest(path_[0]).value_or(taken));
  context_.strain.lag_until(path_[0], context_.pace.lag() > 0s ? now + Pace::kLagLasts : now);
}

void Circuit::note_round_trip(std::size_t position, Duration taken, Duration own_delay) {
  const Time now = context_.loop.now();
  timer_.stop();
  if (position == 0) {
    note_guard_delay(taken);
    const Duration late = taken - context_.pace.calm_patience(1);
    if (late > 0s) context_.strain.hold(path_[0], now, kStrainForLateness * late);
    context_.on_guard_timed(path_[0], taken + own_delay);
  }
  if (position == 2) {
    context_.pace.note_stem(taken - 3 * context_.links.quickest(path_[0]).value_or(taken));
    context_.on_middle_timed(taken);
  }
  // The guard may have had to dial the vanguard, which triples that sample. A client has so few
  // that it would expect the same of every link.
  const bool usual = !signals_.was_late() && !context_.has_left(path_[0]);
  if (usual && (position != 1 || !context_.yields)) context_.pace.record(position, taken);
  if (position == 1) {
    vanguard_->timed(taken, now);
    context_.on_vanguard_timed(std::max(taken - context_.pace.usual(1), 0ns));
  }
}

void Circuit::finish_step(Bytes reply) {
  timer_.stop();
  const Time now = context_.loop.now();
  const Duration taken = now - asked_at_;
  if (reply.empty()) {
    if (layers_.empty() && link_was_open_) note_guard_delay(taken);
    return refused();
  }
  // Only the hop before the new one can pass on its reply.
  if (layers_.size() + steps_.size() != path_.size()) return close();
  awaiting_reply_ = false;
  finishing_ = true;
  if (!trunks_.empty() &&
      taken > context_.pace.calm_patience(static_cast<double>(layers_.size() + 1))) {
    measure_pins();
  }
  trunks_.clear();
  fork_limit_.stop();
  // The time to open a link is no part of a round trip.
  if (link_was_open_ && layers_.empty()) context_.links.time_answer(path_[0], taken);
  if (link_was_open_ || !layers_.empty())
    note_round_trip(layers_.size(), taken, asked_at_ - started_at_);
  if (std::exchange(overdue_, false)) context_.hedger.regret();
  context_.workers.compute(
      [initiator = std::move(steps_.front().handshake->initiator), reply = std::move(reply)] {
        return initiator.read(reply);
      },
      lifetime_.guard([this](auto finished) { add_layer(std::move(finished)); }));
}

bool Circuit::is_legal_reply(ByteSpan payload) {
  if (!layers_.empty()) return !steps_.front().forwards() || payload.empty();
  // Otherwise a thief of the guard's identity key could have the real guard answer, over a second
  // link.
  const auto link = channel_->link_transcript();
  return link && std::ranges::equal(payload, link->bytes);
}

void Circuit::add_layer(std::optional<noise::Initiator::Finished> finished) {
  if (!finished || !is_legal_reply(finished->payload)) return close();
  finishing_ = false;
  if (steps_.front().is_trunk()) on_fork_seed(finished->transport.fork_seed);
  layers_.push_back(std::move(finished->transport.ciphers));
  if (steps_.size() == 1 && steps_.front().own_choice() && !steps_.front().is_trunk())
    context_.strain.built(path_[0], context_.loop.now());
  if (std::holds_alternative<wire::Forward>(steps_.front().role)) context_.on_stem_built();
  steps_.pop_front();
  if (layers_.size() == 2) vanguard_->heard = context_.loop.now();
  const auto alive = lifetime_.watch();
  built() ? on_reply(finished->payload) : start_step();
  if (!alive.expired()) catch_up();
}

void Circuit::catch_up() {
  const auto alive = lifetime_.watch();
  while (!held_.empty() && !finishing_) {
    ByteArray<kCellBodySize> body = held_.front();
    held_.pop_front();
    receive(body);
    if (alive.expired()) return;
  }
  if (ended_ && !finishing_) close();
}

void Circuit::on_cell(Channel& /*channel*/, CellBody body) {
  if (!finishing_) return receive(body);
  std::ranges::copy(body, held_.emplace_back().begin());
}

// In answer to a fork, an earlier hop may say that the next refused it or was not reached. Its cell
// has zeros where the next hop's tag would be, and the layers from there on are given up.
// With a late signal comes the position of the hop that sent it.
std::pair<Circuit::Peeled, std::size_t> Circuit::peel(CellBody body) {
  for (std::size_t hop = 0; hop < layers_.size(); ++hop) {
    if (!trunks_.empty() && wire::is_padded(body, kPayloadSize, layer_size(hop))) {
      layers_.erase(layers_.begin() + static_cast<std::ptrdiff_t>(hop), layers_.end());
      break;
    }
    if (!wire::peel(layers_[hop].receive, body, hop)) return {Peeled::kInvalid, hop};
    if (!carries_payloads_ && std::ranges::equal(body.first(kPayloadSize), wire::kLateSignal) &&
        wire::is_padded(body, kPayloadSize, layer_size(hop + 1))) {
      return {signals_.take(hop) ? Peeled::kLateSignal : Peeled::kInvalid, hop};
    }
  }
  return {Peeled::kPayload, 0};
}

// A guard is asked only on a vanguard's trunk, and its word goes for all that waits for that one.
// They will leave it before it is overdue, so its probe is prompted here.
void Circuit::hear_signal(std::size_t position) {
  if (position > 1) return report_late(position);
  for (Circuit* other : context_.followers) {
    if (other->vanguard_ != vanguard_) continue;
    context_.loop.defer(other->lifetime_.guard([other] {
      if (!other->built() || other->signals_.waiting()) other->report_late(1);
    }));
  }
  if (!strained()) context_.on_vanguard_suspected({path_[0], path_[1]});
}

void Circuit::report_late(std::size_t position) {
  signals_.note_late();
  on_delay(position);
  on_late(position);
}

void Circuit::receive(CellBody body) {
  channel_->release(1);
  const auto [peeled, sender] = peel(body);
  if (peeled == Peeled::kInvalid) return close();
  if (peeled == Peeled::kLateSignal) return hear_signal(sender + 1);
  signals_.note_answer();
  const std::size_t size = layers_.empty() ? kCellBodySize : kPayloadSize;
  if (!wire::is_padded(body, size, layer_size(layers_.size()))) return close();
  if (layers_.size() >= 2) vanguard_->heard = context_.loop.now();
  if (carries_payloads_) {
    ++context_.payloads_received;
    return on_payload(body.first(size));
  }

  const auto result = assembler_.add(body.first(size), kMostHopMessage);
  if (result == wire::Assembler::Result::kInvalid) return close();
  if (result == wire::Assembler::Result::kPartial) return;
  Bytes message = assembler_.take();
  if (built()) return on_message(message);
  if (!awaiting_reply_) return close();
  if (layers_.empty()) return finish_step(std::move(message));

  auto answer = wire::decode<wire::Extended>(message);
  if (answer && answer->tag == 0 && answer->reply) return finish_step(std::move(*answer->reply));
  const auto alive = lifetime_.watch();
  if (layers_.size() == 1) context_.on_vanguard_suspected({path_[0], path_[1]});
  if (!alive.expired()) close();
}

void Circuit::send(ByteSpan message) {
  signals_.note_sent();
  asked_at_ = context_.loop.now();
  do {
    wire::write_fragment(message, next_payload());
    send_payload();
  } while (!message.empty());
}

MutableBytes Circuit::next_payload() {
  if (!draft_) draft_ = channel_->append();
  return draft_->first(kPayloadSize);
}

void Circuit::send_payload() {
  const CellBody body = *std::exchange(draft_, std::nullopt);
  std::fill(body.begin() + kPayloadSize, body.end(), 0);
  for (std::size_t hop = layers_.size(); hop-- > 0;) wire::wrap(layers_[hop].send, body, hop);
}

void Circuit::rest() {
  for (CipherPair& layer : layers_) layer.rest();
}

bool Circuit::backed_up() const { return channel_->held_up() >= kCrowd; }

bool Circuit::should_yield() const { return channel_->held_up() >= kQueue; }

bool Circuit::writable() const {
  owes_writable_ = channel_->queued() >= std::min(kMostQueued, channel_->credit() + kQueuedAhead);
  return !owes_writable_;
}

void Circuit::on_sent(Channel& /*channel*/, std::size_t /*cells*/) {
  if (owes_writable_ && writable()) on_writable();
}

void Circuit::suspect() {
  if (path_.empty()) return;
  overdue_ = awaiting_reply_;
  on_delay(std::nullopt);
  if (!trunks_.empty()) measure_pins();
  context_.on_guard_suspected(path_[0]);
  if (path_.size() >= 2 && !strained()) context_.on_vanguard_suspected({path_[0], path_[1]});
}

Duration Circuit::patience(std::size_t more_hops) const {
  Duration total{};
  std::size_t round_trips = path_.empty() || context_.links.round_trip(path_[0]) ? 0 : 2;
  for (std::size_t hop = 0; hop < path_.size() + more_hops; ++hop) {
    if (hop < trunks_.size() ? trunks_[hop]->ready() : hop < layers_.size()) continue;
    total += context_.pace.usual(static_cast<double>(hop + 1));
    round_trips += hop + 1;
  }
  const auto count = static_cast<double>(round_trips);
  const Duration spent =
      awaiting_reply_ ? std::min(context_.loop.now() - asked_at_,
                                 context_.pace.usual(static_cast<double>(layers_.size() + 1)))
                      : 0s;
  return std::max(total + context_.pace.patience(count) - context_.pace.usual(count),
                  context_.pace.patience(count)) -
         spent;
}

void Circuit::enlist(std::list<Circuit*>* list) {
  if (list == list_) return;
  if (list_ != nullptr) list_->erase(place_);
  list_ = list;
  if (list != nullptr) place_ = list->insert(list->end(), this);
}

void Circuit::abandon() {
  channel_->abandon();
  turn_.leave();
  // Between a refusal and the next try there may be no channel to end.
  if (refusals_ > 0) timer_.start(0s, [this] { close(); });
}

void Circuit::on_ended(Channel& /*channel*/) {
  ended_ = true;
  if (!path_.empty() && !context_.links.round_trip(path_[0])) context_.on_guard_suspected(path_[0]);
  if (!finishing_) close();
}

void Circuit::close() {
  // Nothing may reach the owner after this, even if it keeps the circuit for a while.
  channel_->abandon();
  channel_ = std::make_unique<Channel>(nullptr, 0, std::nullopt);
  lifetime_.renew();
  enlist(nullptr);
  timer_.stop();
  fork_limit_.stop();
  turn_.leave();
  held_.clear();
  trunks_.clear();
  on_closed();
}

}  // namespace lh
