#include "intro/origin_network.h"

#include "circuit/dial.h"
#include "roster/rulings.h"
#include "wire/codec.h"
#include "wire/intro.h"

namespace lh {
namespace {

constexpr int kAttempts = 3;
constexpr Duration kDial = 8s;
// Behind a strained guard, a dial that began again would only go to the back of the same queues.
constexpr Duration kDialInStrain = 25s;

class DialledCircuit final : public PointCircuit {
 public:
  DialledCircuit(Origin& origin, Colour colour, const NodeId& relay,
                 const Callback<const std::vector<NodeId>&>& on_reached)
      : origin_(origin),
        colour_(colour),
        dial_(std::make_unique<Dial>(
            origin, colour, relay,
            wire::ToIntroPoint{wire::encode<wire::IntroRequest>(wire::Attend{})}, kAttempts,
            kDialInStrain)) {
    overdue_.start(kDial, [this] {
      if (!origin_.strained(colour_)) on_closed();
    });
    dial_->on_failed = [this] { on_closed(); };
    dial_->on_reply = [this, on_reached](std::unique_ptr<Circuit> circuit, ByteSpan reply) {
      if (!reply.empty()) return;
      overdue_.stop();
      circuit_ = std::move(circuit);
      on_reached(circuit_->path());
      // A point that hears nothing turns visitors away, so answers must not wait behind joins.
      circuit_->send_first();
      circuit_->on_message = [this](ByteSpan message) { on_message(message); };
      circuit_->on_closed = [this] { on_closed(); };
      dial_.reset();
      on_open();
    };
  }

  void send(ByteSpan message) override { circuit_->send(message); }
  bool backed_up() const override { return circuit_->backed_up(); }

  bool await_answer(Duration least, const Task& stalled) override {
    if (!origin_.roster().has_started(Capability::kSteady)) return false;
    const auto hops = static_cast<double>(circuit_->path().size());
    overdue_.start(std::max(origin_.patience(colour_, hops), least), [this, stalled] {
      origin_.when_pins_answer(colour_, circuit_->path(), wait_.guard(stalled));
    });
    return true;
  }
  void note_answer() override {
    overdue_.stop();
    wait_.renew();
  }

 private:
  Origin& origin_;
  const Colour colour_;
  Timer overdue_{origin_.loop()};
  Lifetime wait_;
  std::unique_ptr<Dial> dial_;
  std::unique_ptr<Circuit> circuit_;
};

}  // namespace

std::optional<NodeId> OriginNetwork::pick(const std::vector<NodeId>& taken) {
  const Roster& roster = origin_.settled();
  // One operator's outage should not take two points.
  const RelayInfo* picked =
      roster.pick(origin_.random(), Purpose::kMeeting, [&](const RelayInfo& relay) {
        return std::ranges::none_of(taken, [&](const NodeId& id) {
          const RelayInfo* held = roster.find(id);
          return held != nullptr && same_family(*held, relay);
        });
      });
  return picked != nullptr ? std::optional(picked->id) : std::nullopt;
}

std::uint32_t OriginNetwork::weight(const NodeId& relay) const {
  const RelayInfo* listed = origin_.settled().find(relay);
  return listed != nullptr ? listed->weight : 0;
}

std::unique_ptr<PointCircuit> OriginNetwork::dial(const NodeId& relay) {
  // A point may outlast its relay's bar: at a seat, retired or frozen.
  if (is_banned(origin_.settled(), relay)) return nullptr;
  return std::make_unique<DialledCircuit>(origin_, colour_, relay, on_reached);
}

}  // namespace lh
