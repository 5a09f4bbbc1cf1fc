#include "intro/point.h"

#include "base/backoff.h"
#include "base/log.h"
#include "wire/codec.h"

namespace lh {
namespace {

// Each quiet service is probed this often, at eight cells a time. The gap is drawn anew for each
// word, or a guard and a point could match a circuit by its rhythm.
constexpr Duration kShortestTrust = 60s;
constexpr Duration kLongestTrust = 90s;
// For the answer to a registration or a probe, and the same behind a strained guard.
constexpr Duration kAnswerWithin = 5s;
constexpr Duration kEchoInStrain = 30s;
// A registration that lasts this long clears the relay's record.
constexpr Duration kSteady = 30s;
constexpr Duration kLongestPause = 30s;
constexpr Duration kOfflinePause = 2s;
// A slow line is strained for good, and must still be rid of a relay that will not have it.
constexpr Duration kLongestExcuse = 10min;
constexpr Duration kLateOnTheWay = 150ms;
// About what a visitor needs to reach another point.
constexpr Duration kWorthADetour = 400ms;
// After a stall hellos come in a bunch, whose last are prompt.
constexpr Duration kHeldUpFor = 2s;
// Its own, and one to each directory for the descriptor that lists it.
constexpr std::size_t kCircuitsForNewPoint = 6;

}  // namespace

Point::Point(const PointContext& context, const NodeId& relay,
             const std::optional<PointSecrets>& secrets)
    : context_(context),
      relay_(relay),
      registration_(
          wire::Register{secrets ? secrets->registration : Secret::generate(), Desk::kCalmCredit}),
      early_keys_(std::make_shared<EarlyKeys>(context.scheduler, context.random,
                                              secrets ? secrets->signer : Secret::generate())),
      ever_registered_(secrets.has_value()),
      timer_(context.scheduler) {
  begin(wire::intro_token(relay, std::get<wire::Register>(registration_).secret), std::nullopt);
}

Point::Point(const PointContext& context, const NodeId& relay, const Delegation& delegation,
             Revision revision)
    : context_(context),
      relay_(relay),
      early_keys_(
          std::make_shared<EarlyKeys>(context.scheduler, context.random, delegation.signing_seed)),
      timer_(context.scheduler) {
  const wire::IntroToken token = wire::seat_token(relay, delegation.certificate.blinded);
  registration_ =
      wire::RegisterAtSeat{delegation.certificate,
                           delegation.signing_key().sign(wire::kSeatRegistrationLabel, token.bytes),
                           revision, Desk::kCalmCredit};
  const auto draw = [&] {
    return std::chrono::floor<std::chrono::milliseconds>(
        context.random.between(Leeway::kLeast, kMostLeeway));
  };
  begin(token, Leeway{draw(), draw()});
}

void Point::begin(const wire::IntroToken& token, std::optional<Leeway> leeway) {
  key_ = std::make_shared<PointKey>(PointKey{token, early_keys_->intro_key(),
                                             HelloMemory(context_.replay_limit), early_keys_,
                                             early_keys_->keeper(), leeway});
  early_keys_->on_replaced = [this] { offer_early_key(); };
  dial_soon();
}

void Point::wake() {
  // What failed as the network went was not the relay's doing.
  if (!registered()) strikes_ = failed_dials_ = 0;
  if (!circuit_ && turn_ == Turn::kNone) dial_soon();
}

void Point::offer_early_key() {
  if (!registered()) return;
  wire::EarlyOffer offer;
  if (const auto stamp = context_.receiver.early_stamp()) offer.key = early_keys_->offer(*stamp);
  if (!std::exchange(offered_, offer.key.has_value()) && !offered_) return;
  circuit_->send(wire::encode<wire::FromHost>(offer));
}

void Point::set_revision(Revision revision) {
  Revision& told = std::get<wire::RegisterAtSeat>(registration_).revision;
  if (std::exchange(told, revision) == revision) return;
  // The seat may have refused the lower one.
  open_ ? circuit_->send(wire::encode<wire::FromHost>(wire::Serving{revision})) : wake();
}

void Point::dial_soon() {
  if (!context_.network.online()) return timer_.start(kOfflinePause, [this] { dial_soon(); });
  timer_.stop();
  turn_ = Turn::kWanted;
  on_change();
}

void Point::give_turn(Turn turn, Duration spread) {
  if (turn_ == Turn::kNone || turn <= turn_) return;
  turn_ = turn;
  if (turn >= Turn::kUrgent) return line_up();
  timer_.start(context_.random.between(0s, spread), [this] {
    const std::size_t circuits = ever_registered_ || at_seat() ? 1 : kCircuitsForNewPoint;
    ticket_.emplace(context_.pace.gate(), UpkeepGate::Job::kPoint, circuits, [this] { dial(); });
  });
}

void Point::hurry(Duration within) {
  if (turn_ != Turn::kLeisurely) return;
  const Time moment = context_.scheduler.now() + context_.random.between(0s, within);
  timer_.start_at(std::min(moment, timer_.deadline()), [this] { give_turn(Turn::kUrgent, 0s); });
}

// Behind a strained guard, a dial to another point would only wait in the same queue.
bool Point::hopeful() const {
  return registered() || turn_ >= Turn::kUrgent ||
         (circuit_ &&
          (context_.scheduler.now() < dialled_at_ + kUsualDial || !context_.pace.gate().is_calm()));
}

void Point::line_up() {
  ticket_.reset();
  timer_.stop();
  Turnstile& line = turn_ == Turn::kInUse ? context_.pace.dials_in_use() : context_.pace.dials();
  place_.emplace(line, turn_ == Turn::kVisited, [this] { dial(); });
}

// A dial that is slow while the guard is calm waits for a relay further on, which must not be able
// to hold up the host's other dials.
void Point::review_place() {
  place_review_.start(kUsualDial,
                      [this] { context_.pace.gate().is_calm() ? place_.reset() : review_place(); });
}

void Point::dial() {
  ticket_.reset();
  timer_.stop();
  turn_ = Turn::kNone;
  if (!context_.network.online()) {
    place_.reset();
    return dial_soon();
  }
  if (place_) review_place();
  dialled_at_ = context_.scheduler.now();
  circuit_ = context_.network.dial(relay_);
  if (!circuit_) return lose();
  circuit_->on_open = [this] {
    open_ = true;
    registered_at_ = context_.scheduler.now();
    if (std::exchange(was_slow_, false)) await_answer();
    circuit_->send(
        std::visit([](const auto& it) { return wire::encode<wire::FromHost>(it); }, registration_));
    await_echo(registered_at_);
  };
  circuit_->on_message = [this](ByteSpan message) { hear(message); };
  circuit_->on_closed = [this] { lose(); };
}

void Point::probe() {
  timer_.start_at(context_.pace.probe(context_.scheduler.now()), [this] {
    circuit_->send(wire::encode<wire::FromHost>(wire::Probe{}));
    await_echo(context_.scheduler.now());
  });
}

void Point::check() {
  if (!registered() || checked_under_ || !context_.pace.may_probe(context_.scheduler.now())) return;
  if (await_answer()) circuit_->send(wire::encode<wire::FromHost>(wire::Probe{}));
}

// It goes by this point's own best, so that none is left for being far away.
bool Point::await_answer() {
  const auto stalled = [this] {
    // A crowd may itself be why. It can then have the circuit changed now and again, as each of its
    // joins draws a new middle too, but that must count nothing against the point.
    const bool by_crowd = checked_under_ >= wire::kLeastCrowd;
    const bool is_steady = context_.scheduler.now() >= registered_at_ + kSteady;
    if (by_crowd && !(is_steady && desk_->has_detour())) return;
    log::debug("the way to an introduction point is slow, so it is dialled again");
    was_slow_ = !by_crowd;
    lose();
  };
  if (!quickest_ || !circuit_->await_answer(2 * *quickest_, stalled)) return false;
  checked_under_ = 0;
  return true;
}

void Point::end_check() {
  if (!std::exchange(checked_under_, std::nullopt)) return;
  circuit_->note_answer();
  epoch_ = Time::max();
}

void Point::await_echo(Time sent) {
  timer_.start(kAnswerWithin, [this, sent] {
    const bool queued =
        !context_.pace.gate().is_calm() && context_.scheduler.now() < sent + kEchoInStrain;
    queued ? await_echo(sent) : lose();
  });
}

void Point::withdraw() {
  withdrawn_ = true;
  if (desk_) desk_->withdraw(context_.pace.may_withdraw(context_.scheduler.now()));
}

void Point::hear(ByteSpan message) {
  auto decoded = wire::decode<wire::ToHost>(message);
  if (decoded && std::holds_alternative<wire::UnknownKind>(*decoded)) return;
  if (!decoded || std::holds_alternative<wire::Registered>(*decoded) == registered()) return lose();
  trusted_until_ =
      context_.scheduler.now() + context_.random.between(kShortestTrust, kLongestTrust);
  timer_.stop();
  if (const auto* hearing = std::get_if<wire::Hearing>(&*decoded)) {
    heard_ = hearing->heard;
    end_check();
    return on_change();
  }
  if (auto* batch = std::get_if<wire::Introductions>(&*decoded)) {
    const std::size_t count = batch->forwarded.size();
    if (checked_under_) *checked_under_ += count + batch->waiting + batch->turned_away;
    const Time shown = context_.scheduler.now() - std::chrono::milliseconds(batch->clock_ms);
    came_late_ = shown - kLateOnTheWay > epoch_;
    if (shown - kWorthADetour > epoch_) held_up_until_ = context_.scheduler.now() + kHeldUpFor;
    epoch_ = std::min(epoch_, shown);
    return desk_->take(std::move(*batch)) ? on_introductions(count) : lose();
  }
  place_review_.stop();
  place_.reset();
  end_check();
  quickest_ =
      std::min(quickest_.value_or(Duration::max()), context_.scheduler.now() - registered_at_);
  failed_dials_ = 0;
  desk_ = std::make_shared<Desk>(context_.scheduler, context_.admission, context_.receiver,
                                 *circuit_, key_);
  desk_->has_quicker_way = [this] {
    return is_held_up() && context_.network.has_fixes2() && is_any_prompt();
  };
  came_late_ = false;
  held_up_until_ = {};
  if (withdrawn_) desk_->withdraw(false);
  offer_early_key();
  ever_registered_ = heard_ = true;
  registered_at_ = epoch_ = context_.scheduler.now();
  on_change();
}

void Point::lose() {
  const Time now = context_.scheduler.now();
  if (registered() && now - registered_at_ >= kSteady) strikes_ = 0;
  if (registered()) excused_until_ = Time::max();
  const bool excused = !registered() && !context_.pace.gate().is_calm() && now < excused_until_;
  if (excused) excused_until_ = std::min(excused_until_, now + kLongestExcuse);
  if (context_.network.online() && !excused) {
    // One that has never worked is not worth a second try while there are others.
    strikes_ += registered() ? 1 : (ever_registered_ ? 2 : kFailing);
  }
  if (!registered()) ++failed_dials_;
  place_review_.stop();
  place_.reset();
  desk_.reset();
  circuit_.reset();
  checked_under_.reset();
  open_ = false;
  offered_ = false;

  if (strikes_ < kFailing && !excused) {
    dial_soon();
  } else {
    const int doublings = (excused ? std::max(strikes_, failed_dials_) : strikes_) / 2;
    const Duration pause =
        std::max(doubled(250ms, doublings, kLongestPause), excused ? kOfflinePause : 0s);
    timer_.start(context_.random.between(pause / 2, pause), [this] { dial_soon(); });
  }
  on_change();
}

}  // namespace lh
