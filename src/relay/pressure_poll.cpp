#include "relay/pressure_poll.h"

#include "wire/codec.h"

namespace lh {
namespace {

constexpr std::size_t kMostUnanswered = 32;
constexpr std::size_t kLongestMessage = 512;
// An answer that has not come is reported after this, and after each doubling.
constexpr Duration kFirstLateness = 125ms;
constexpr Duration kLastLateness = 1s;

}  // namespace

PressurePoll::Question::Question(Scheduler& scheduler, std::unique_ptr<Channel> channel,
                                 std::uint64_t count)
    : talk(std::move(channel), kLongestMessage), number(count), timer(scheduler) {}

void PressurePoll::ask(const Peer& relay) {
  if (asked_.size() == kMostUnanswered) asked_.pop_front();
  const auto question =
      asked_.emplace(asked_.end(), scheduler_, links_.open(relay, Topic::kPressure), ++questions_);
  if (const auto quickest = links_.quickest(relay.id)) {
    question->due = scheduler_.now() + *quickest;
    watch(*question, kFirstLateness);
  }
  question->talk.on_closed = [this, question] { asked_.erase(question); };
  question->talk.on_message = [this, question](ByteSpan message) {
    const auto pressure = wire::decode<wire::Pressure>(message);
    const Time now = scheduler_.now();
    const Sample sample{question->number, pressure ? pressure->queue : wire::Millis(),
                        now - std::min(now, question->due.value_or(now))};
    asked_.erase(question);
    if (pressure) on_sample(sample);
  };
  question->talk.send(wire::encode<wire::PressureRequest>(wire::AskForPressure{}));
}

void PressurePoll::watch(Question& question, Duration late) {
  question.timer.start_at(*question.due + late, [this, &question, late] {
    if (late < kLastLateness) watch(question, 2 * late);
    on_sample({.number = question.number, .late = late});
  });
}

Conversation& PressurePoll::keep(std::unique_ptr<Channel> channel) {
  Conversation& talk =
      talks_.add(std::make_unique<Conversation>(std::move(channel), kLongestMessage));
  talk.on_closed = [this, &talk] { talks_.remove(talk); };
  return talk;
}

void PressurePoll::raise_alarm(const Peer& guard) {
  keep(links_.open(guard, Topic::kPressure))
      .send(wire::encode<wire::PressureRequest>(wire::Alarm{}));
}

void PressurePoll::receive(std::unique_ptr<Channel> channel) {
  Conversation& talk = keep(std::move(channel));
  talk.on_message = [this, &talk](ByteSpan message) {
    const auto request = wire::decode<wire::PressureRequest>(message);
    if (request && std::holds_alternative<wire::Alarm>(*request)) {
      on_alarm();
    } else if (const auto queue = request ? queue_() : std::nullopt) {
      talk.send(wire::encode(wire::Pressure{wire::in_millis(*queue)}));
    }
    talks_.remove(talk);
  };
}

}  // namespace lh
