#include "circuit/stem_courier.h"

#include "wire/intro.h"
#include "wire/sequence.h"

namespace lh {
namespace {

constexpr Duration kAnswerLimit = 10s;
constexpr Duration kInsistAfter = 2s;
// A late answer is likelier in the queue of a full seat than lost, and a hedge would join it there.
constexpr int kRelaxedPatiences = 5;
constexpr int kMostRoutes = 6;
constexpr int kMostMisses = 3;

}  // namespace

StemCourier::StemCourier(Origin& origin, Colour colour, Origin::StemSource stems,
                         std::shared_ptr<Passenger> passenger)
    : origin_(origin),
      colour_(colour),
      stems_(std::move(stems)),
      passenger_(std::move(passenger)),
      step_(origin.hedger(colour), {.can_hedge = [this] { return can_hedge(); },
                                    .hedge = [this] { hedge(); },
                                    .suspect = [this] { return suspect(); },
                                    .insists =
                                        [this] {
                                          return insists_ && !routes_.front().stem->built() &&
                                                 has_had_route_for(kInsistAfter);
                                        }}),
      release_(origin.loop()) {}

bool StemCourier::Route::may_end_at_seat() const {
  return std::ranges::any_of(
      errands, [](const auto& it) { return it.second.passenger && it.second.initiator; });
}

bool StemCourier::has_had_route_for(Duration span) const {
  return !routes_.empty() && origin_.loop().now() >= routes_.front().taken + span;
}

void StemCourier::ask(const NodeId& directory, Bytes request, Answered done) {
  put(directory, std::move(request), std::move(done), false);
}

void StemCourier::ask_in_reserve(const NodeId& directory, Bytes request, Answered done) {
  put(directory, std::move(request), std::move(done), true);
}

void StemCourier::put(const NodeId& directory, Bytes request, Answered done, bool in_reserve) {
  // Where stems keep failing, each further question may spend only a few more.
  routes_tried_ = std::min(routes_tried_, kMostRoutes - 2);
  const std::uint64_t id = next_question_++;
  Question& question = questions_.try_emplace(id, origin_.loop()).first->second;
  question.directory = directory;
  question.request = std::move(request);
  question.done = std::move(done);
  question.in_reserve = in_reserve;
  question.limit.start(kAnswerLimit, [this, id] { pass_limit(id); });

  // The message that it would have joined has left, so it waits for an answer or a hedge.
  if (in_reserve && step_.is_expected() && !routes_.empty() && routes_.front().tags_used > 0 &&
      routes_.front().beginning == 0) {
    for (Route& route : routes_) route.held_back.push_back(id);
    return;
  }
  if (routes_.empty() || routes_.front().tags_used == wire::kMostErrands ||
      routes_.front().misses >= kMostMisses || routes_.front().may_end_at_seat()) {
    return add_route();
  }
  Route& route = routes_.front();
  if (route.stem->built()) send(route, id);
  if (!step_.is_expected() || in_reserve) await_answer(route);
}

// A stem's last relay would have said if the directory were silent, so the stem itself is, unless
// an earlier question has only just taken it.
void StemCourier::pass_limit(std::uint64_t question) {
  const bool is_silent = has_had_route_for(kAnswerLimit / 2);
  if (!insists_) {
    if (is_silent) routes_.front().misses = kMostMisses;
    return finish(question, std::nullopt);
  }
  // That says nothing against the directory, whose answer may only be in a long queue.
  questions_.at(question).limit.start(kAnswerLimit, [this, question] { pass_limit(question); });
  if (is_silent) add_route();
}

// A reserve is asked one round trip after the directory before it.
void StemCourier::await_answer(const Route& route) {
  const bool reserves =
      std::ranges::any_of(questions_, [](const auto& asked) { return asked.second.in_reserve; });
  const Duration more = origin_.patience(colour_, 5) - origin_.patience(colour_, 4);
  const Duration patience = route.stem->patience(1) + (reserves ? more : 0s);
  step_.expect(relaxed_ ? kRelaxedPatiences * patience : patience);
}

void StemCourier::add_route(bool sparing) {
  ++routes_tried_;
  if (std::ssize(routes_) == kMostRoutes) routes_.pop_back();
  const bool has_end = !routes_.empty() && routes_.front().stem->built();
  const NodeId tried = has_end ? routes_.front().stem->last_hop() : NodeId{};
  const auto route = routes_.emplace(routes_.begin());
  route->stem = stems_(tried);
  if (insists_) route->stem->set_rank(Rank::kFetch);
  route->taken = origin_.loop().now();
  const auto send_all = [this, route, sparing](ByteSpan /*reply*/) {
    if (!set_out_) set_out_ = origin_.loop().now();
    route->held_back.clear();
    int reserves = 0;
    for (const auto& [id, question] : questions_) {
      const bool waits = sparing && question.in_reserve && ++reserves > 1;
      waits ? route->held_back.push_back(id) : send(*route, id);
    }
  };
  route->stem->on_reply = send_all;
  route->stem->on_message = [this, route](ByteSpan message) { receive(route, message); };
  route->stem->on_closed = [this, route] { lose(route); };
  route->stem->on_late = [this, route](std::size_t /*position*/) {
    if (route == routes_.begin() && !relaxed_) step_.hedge_now();
  };
  await_answer(*route);
  if (route->stem->built()) send_all({});
}

void StemCourier::send_held_back() {
  if (routes_.empty()) return;
  Route& route = routes_.front();
  for (const std::uint64_t id : std::exchange(route.held_back, {})) {
    if (questions_.contains(id)) send(route, id);
  }
}

void StemCourier::send(Route& route, std::uint64_t question) {
  if (route.tags_used == wire::kMostErrands) return;
  Question& asked = questions_.at(question);
  const RelayInfo* directory = origin_.settled().find(asked.directory);
  if (directory == nullptr) return give_up_soon(question);
  if (!asked.in_reserve) origin_.on_errand(asked.directory);
  const auto tag = static_cast<std::uint8_t>(route.tags_used++);
  const bool rides = passenger_ && !passenger_->sealed.empty() && !asked.in_reserve &&
                     asked.directory == passenger_->seat && asked.request == passenger_->question;
  wire::HopRole role = wire::ToDirectory{asked.request};
  if (rides)
    role = wire::ToIntroPoint{
        wire::encode<wire::IntroRequest>(wire::Ride{asked.request, passenger_->sealed})};
  auto request = std::make_unique<wire::HopRequest>(
      route.stem->request_for(route.stem->path().size(), std::move(role)));
  route.errands.emplace(
      tag, Errand{question, std::nullopt, rides ? std::exchange(passenger_, nullptr) : nullptr});
  ++route.beginning;
  origin_.workers().compute(
      [key = asked.key.value_or(directory->handshake_key), request = std::move(request)] {
        return HopHandshake::begin(key, *request);
      },
      route.lifetime.guard([this, &route, tag, question, rides, relay = asked.directory,
                            in_reserve = asked.in_reserve, noticed = asked.key.has_value()](
                               std::optional<HopHandshake> handshake) {
        if (handshake) {
          route.errands.at(tag).initiator = std::move(handshake->initiator);
          if (!noticed) route.errands.at(tag).asked = wire::KeyNotice::name_of(handshake->create);
          route.stem->trace_handshake(Cause::kDirectory);
          enqueue(route, {true, tag, relay, std::move(handshake->create), rides}, in_reserve);
        }
        if (--route.beginning == 0) flush(route);
        if (!handshake) finish(question, std::nullopt);
      }));
}

// A reserve must follow its leader in one message. Leaders share a cell if the stem's last relay
// can tell them from reserves.
void StemCourier::enqueue(Route& route, const wire::Extend& errand, bool in_reserve) {
  if (!in_reserve && !route.outgoing.empty()) {
    const RelayInfo* middle = origin_.settled().find(route.stem->last_hop());
    wire::Extend marked = errand;
    marked.extensions.set(wire::Leads{});
    const Bytes encoded = wire::encode(marked);
    if (origin_.roster().has_started(Capability::kSteady) && middle != nullptr &&
        middle->capabilities.has(Capability::kSteady) &&
        route.outgoing.size() + encoded.size() <= wire::kOneCellMessage) {
      return append(route.outgoing, encoded);
    }
    flush(route);
  }
  append(route.outgoing, wire::encode(errand));
}

void StemCourier::flush(Route& route) {
  if (!route.outgoing.empty()) route.stem->send(std::exchange(route.outgoing, {}));
}

void StemCourier::receive(Routes::iterator route, ByteSpan message) {
  auto answers = wire::decode_sequence<wire::Extended>(message);
  if (answers.empty()) return lose(route);
  const auto alive = route->lifetime.watch();
  for (wire::Extended& answer : answers) {
    if (!alive.expired()) take_answer(route, std::move(answer));
  }
}

void StemCourier::take_answer(Routes::iterator route, wire::Extended answer) {
  const auto found = route->errands.find(answer.tag);
  if (found == route->errands.end() || !found->second.initiator) return lose(route);
  Errand errand = std::move(route->errands.extract(found).mapped());

  // This stem works, so whatever is still unanswered is the directory's doing.
  routes_.splice(routes_.begin(), routes_, route);
  routes_tried_ = 0;
  step_.stop();
  // Not at once, since this answer may end the lookup.
  if (!route->held_back.empty()) release_.start(0s, [this] { send_held_back(); });
  if (!answer.reply) {
    ++route->misses;
    return finish(errand.question, std::nullopt);
  }
  if (follow_notice(*route, errand, *answer.reply)) return;
  if (errand.passenger) return alight(route, errand, *answer.reply);
  if (!questions_.contains(errand.question)) return;
  origin_.workers().compute(
      [initiator = std::move(*errand.initiator), reply = std::move(*answer.reply)] {
        auto finished = initiator.read(reply);
        return finished ? std::optional(std::move(finished->payload)) : std::nullopt;
      },
      lifetime_.guard([this, route, alive = route->lifetime.watch(),
                       question = errand.question](std::optional<Bytes> payload) {
        // The stem's last relay can forge a refusal, or any other reply that does not open.
        if (!alive.expired()) route->misses = payload ? 0 : route->misses + 1;
        finish(question, std::move(payload));
      }));
}

// A seat that has lost its key counts again long before the settled roster has the new one. Taking
// that from the newest roster would show the seat when this node got the entry.
bool StemCourier::follow_notice(Route& route, const Errand& errand, ByteSpan reply) {
  const auto found = questions_.find(errand.question);
  if (found == questions_.end() || !errand.asked) return false;
  Question& question = found->second;
  const auto key = wire::KeyNotice::open(reply, question.directory, *errand.asked);
  if (!key) return false;
  question.key = key;
  question.in_reserve = false;
  if (route.may_end_at_seat() || route.tags_used == wire::kMostErrands) {
    add_route();
  } else {
    send(route, errand.question);
    await_answer(route);
  }
  return true;
}

// Not on a worker, since the stem's next cell may need the seat's layer.
void StemCourier::alight(Routes::iterator route, const Errand& errand, ByteSpan reply) {
  auto finished = errand.initiator->read(reply);
  auto both = finished ? wire::decode<wire::RideReply>(finished->payload) : std::nullopt;
  route->misses = both ? 0 : route->misses + 1;
  if (reply.size() > wire::kShortReply) {
    for (const auto& [tag, ended] : route->errands) give_up_soon(ended.question);
    auto circuit = std::move(route->stem);
    routes_.erase(route);
    circuit->on_reply = nullptr;
    circuit->on_message = nullptr;
    circuit->on_closed = nullptr;
    circuit->on_late = nullptr;
    if (both) {
      circuit->keep_errand(errand.passenger->seat, std::move(finished->transport.ciphers));
      const auto alive = lifetime_.watch();
      errand.passenger->on_arrived(both->introduction, std::move(circuit));
      if (alive.expired()) return;
    }
  }
  finish(errand.question, both ? std::optional(std::move(both->lookup)) : std::nullopt);
}

void StemCourier::give_up_soon(std::uint64_t question) {
  const auto asked = questions_.find(question);
  if (asked != questions_.end())
    asked->second.limit.start(0s, [this, question] { finish(question, std::nullopt); });
}

void StemCourier::lose(Routes::iterator route) {
  const bool was_in_use = route == routes_.begin();
  routes_.erase(route);
  if (questions_.empty() || !was_in_use) return;
  if (routes_tried_ < kMostRoutes) return add_route();
  if (!routes_.empty()) return;
  for (const auto& [id, question] : questions_) give_up_soon(id);
}

bool StemCourier::can_hedge() const {
  return !questions_.empty() && !routes_.empty() && routes_tried_ < kMostRoutes;
}

bool StemCourier::suspect() {
  if (can_hedge()) routes_.front().stem->suspect();
  return can_hedge();
}

// Questions that have left are likelier in a queue than lost, so the first hedge repeats few.
void StemCourier::hedge() {
  add_route(routes_tried_ == 1 && routes_.front().tags_used > 0 && !passenger_);
}

void StemCourier::finish(std::uint64_t question, std::optional<Bytes> answer) {
  const auto asked = questions_.extract(question);
  if (!asked.empty()) asked.mapped().done(std::move(answer));
}

}  // namespace lh
