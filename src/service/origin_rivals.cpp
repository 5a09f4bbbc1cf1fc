#include "service/origin_rivals.h"

#include "circuit/dial.h"
#include "session/handshake.h"
#include "wire/codec.h"

namespace lh {
namespace {

constexpr int kAttempts = 2;
constexpr double kToDirectory = 4;
constexpr double kToRival = 8;
constexpr Duration kLeastPatience = 3s;
constexpr std::size_t kMostPeriods = 8;

class DialledKnock final : public Knock {
 public:
  DialledKnock(Origin& origin, const ServiceKey& service, const ListedPoint& point,
               std::optional<ClientHandshake> handshake)
      : handshake_(std::move(handshake)), limit_(origin.loop()) {
    if (!handshake_) {
      give_up_after(0s);
      return;
    }
    const wire::Introduce introduce{point.token, std::nullopt, handshake_->message()};
    dial_ = std::make_unique<Dial>(origin, colour_of(service), point.relay,
                                   wire::ToIntroPoint{wire::encode<wire::IntroRequest>(introduce)},
                                   kAttempts);
    dial_->on_failed = [this] { on_answer(Answer::kNone); };
    dial_->on_reply = [this](std::unique_ptr<Circuit> circuit, ByteSpan reply) {
      circuit_ = std::move(circuit);
      circuit_->on_message = [this](ByteSpan message) { hear(message); };
      circuit_->on_closed = [this] { on_answer(Answer::kNone); };
      dial_.reset();
      give_up_after(wire::kLongestIntroduction);
      hear(reply);
    };
  }

 private:
  void give_up_after(Duration span) {
    limit_.start(span, [this] { on_answer(Answer::kNone); });
  }

  void hear(ByteSpan message) {
    const auto reply = wire::decode<wire::IntroReply>(message).value_or(wire::IntroGone{});
    // A point says waiting, then accepted, once each.
    if (reply.index() == progress_ && progress_ < 2) {
      ++progress_;
      return;
    }
    const auto* refused = std::get_if<wire::IntroRefused>(&reply);
    if (refused != nullptr && handshake_->read_refusal(refused->sealed)) {
      return on_answer(Answer::kAlive);
    }
    const auto* unheard = std::get_if<wire::IntroUnheard>(&reply);
    if (std::holds_alternative<wire::IntroGone>(reply) || (unheard != nullptr && unheard->broken))
      return on_answer(Answer::kGone);
    on_answer(std::holds_alternative<wire::IntroBusy>(reply) ? Answer::kBusy : Answer::kNone);
  }

  std::optional<ClientHandshake> handshake_;
  std::unique_ptr<Dial> dial_;
  std::unique_ptr<Circuit> circuit_;
  std::size_t progress_ = 0;
  Timer limit_;
};

std::optional<Rival> rival_in(const Reading& reading, bool is_private) {
  const auto* contents = std::get_if<DescriptorContents>(&reading);
  return contents != nullptr ? std::optional(Rival{*contents, is_private}) : std::nullopt;
}

}  // namespace

std::optional<DhKey> OriginRivals::reader(Period period) const {
  const auto delegation = identity_.delegation(period, origin_.roster()->parameters().period);
  return delegation ? std::optional(host_reader(*delegation)) : std::nullopt;
}

// Secret, so that a visitor cannot make a host build circuits to its directories.
const OriginRivals::KnockIds* OriginRivals::knock_ids(Period period) {
  if (const auto known = knock_ids_.find(period); known != knock_ids_.end()) return &known->second;
  const auto key = reader(period);
  if (!key) return nullptr;
  if (knock_ids_.size() == kMostPeriods) knock_ids_.erase(knock_ids_.begin());
  const auto id_for = [&](std::string_view label) {
    wire::SessionId id;
    std::copy_n(derive(key->secret(), label, {}).bytes.begin(), id.bytes.size(), id.bytes.begin());
    return id;
  };
  return &(knock_ids_[period] = {id_for("knock"), id_for("contest")});
}

std::optional<OriginRivals::Knocked> OriginRivals::recognise(const wire::SessionId& id) {
  for (const Period period : origin_.roster().publishing_periods()) {
    const KnockIds* ids = knock_ids(period);
    if (ids != nullptr && (id == ids->plain || id == ids->contest))
      return Knocked{id == ids->contest};
  }
  return std::nullopt;
}

std::optional<Rival> OriginRivals::read(const wire::Descriptor& descriptor) const {
  if (auto rival = rival_in(read_descriptor(descriptor, identity_.key(), nullptr), false)) {
    return rival;
  }
  const auto key = reader(descriptor.certificate.period);
  return key ? rival_in(read_descriptor(descriptor, identity_.key(), &*key), true) : std::nullopt;
}

Duration OriginRivals::patience() const {
  return std::max(kLeastPatience, origin_.patience(colour_of(identity_.key()), kToRival));
}

void OriginRivals::look_up(std::function<void(std::optional<Rival>)> found, Task ended) {
  const std::vector<Period> periods = origin_.roster().periods();
  if (lookup_ || periods.empty()) return;
  lookup_ = std::make_unique<Lookup>(
      origin_.loop(), origin_.random(), rings_, origin_.courier(colour_of(identity_.key())),
      Lookup::Request{.service = identity_.key(),
                      .client_key = reader(periods.front()),
                      .patience = origin_.patience(colour_of(identity_.key()), kToDirectory)});
  lookup_->on_hint = [found](const Fetched& hint) {
    if (auto rival = rival_in(hint.reading, hint.is_private)) found(std::move(rival));
  };
  lookup_->on_done = [this, found = std::move(found),
                      ended = std::move(ended)](const LookupResult& result) {
    const bool absent = result.outcome == LookupResult::Outcome::kNotFound;
    lookup_.reset();
    turn_.reset();
    if (absent) found(std::nullopt);
    ended();
  };
}

void OriginRivals::look_up_in_turn(std::function<void(std::optional<Rival>)> found) {
  if (turn_ || lookup_) return;
  turn_.emplace(lookups_, false, [this, found = std::move(found)] {
    look_up(found, [] {});
    if (!lookup_) turn_.reset();
  });
}

std::unique_ptr<Knock> OriginRivals::knock(const ListedPoint& point, bool is_private,
                                           bool contest) {
  const std::vector<Period> periods = origin_.roster().periods();
  const KnockIds* ids = periods.empty() ? nullptr : knock_ids(periods.front());
  const wire::Ticket ticket{ids == nullptr ? origin_.random().draw<wire::SessionId>()
                            : contest      ? ids->contest
                                           : ids->plain};
  const auto period = periods.empty() ? std::nullopt : std::optional(periods.back());
  const auto stranger = is_private ? std::optional(DhKey::generate()) : std::nullopt;
  return std::make_unique<DialledKnock>(
      origin_, identity_.key(), point,
      ClientHandshake::start({identity_.key(), point.token.bytes}, point.key,
                             {.resume = ticket, .period = period},
                             stranger ? &*stranger : nullptr));
}

}  // namespace lh
