#include "relay/pressure_poll.h"

#include "wire/codec.h"

namespace lh {
namespace {

// So the slower the answers, the fewer the questions.
constexpr std::size_t kMostUnanswered = 8;
constexpr Duration kLongestWait = 20s;
constexpr Duration kDialAndAnswer = 400ms;
constexpr std::size_t kLongestMessage = 512;
// An answer that has not come is reported after this, and after each doubling. That counts from no
// later than kDialAndAnswer, or a peer that seems far away would hold up all later reports.
constexpr Duration kFirstLateness = 125ms;
constexpr Duration kLastLateness = 1s;

}  // namespace

PressurePoll::Question::Question(Scheduler& scheduler, std::unique_ptr<Channel> channel,
                                 std::uint64_t count)
    : talk(std::in_place, std::move(channel), kLongestMessage),
      sample{.number = count},
      timer(scheduler) {}

void PressurePoll::ask(const Peer& relay) {
  const Time asked_at = scheduler_.now();
  while (!asked_.empty() && asked_at >= asked_.front().due + kLongestWait) asked_.pop_front();
  if (asked_.size() >= kMostUnanswered) return;
  Question& question =
      asked_.emplace_back(scheduler_, links_.open(relay, Topic::kPressure), ++questions_);
  question.due = asked_at + links_.quickest(relay.id).value_or(kDialAndAnswer);
  watch(question, std::min(question.due, asked_at + kDialAndAnswer), kFirstLateness);
  question.talk->on_closed = [this, &question] {
    question.talk.reset();
    report(question);
  };
  question.talk->on_message = [this, &question](ByteSpan message) {
    const Time now = scheduler_.now();
    question.sample.queue = wire::decode<wire::Pressure>(message).value_or(wire::Pressure{}).queue;
    question.sample.late = now - std::min(now, question.due);
    question.sample.answered = true;
    question.talk.reset();
    report(question);
  };
  question.talk->send(wire::encode<wire::PressureRequest>(wire::AskForPressure{}));
}

void PressurePoll::watch(Question& question, Time from, Duration wait) {
  question.timer.start_at(from + wait, [this, &question, from, wait] {
    if (wait < kLastLateness) watch(question, from, 2 * wait);
    question.sample.late = std::max(from + wait, question.due) - question.due;
    report(question);
  });
}

// Whoever hears of a sample may ask more, so the list is left in order first.
void PressurePoll::report(Question& question) {
  std::vector<Sample> samples;
  if (question.reported) samples.push_back(question.sample);
  question.known = true;
  if (!question.talk) question.timer.stop();
  for (Question& next : asked_) {
    if (!next.known) break;
    if (!std::exchange(next.reported, true)) samples.push_back(next.sample);
  }
  asked_.remove_if([](const Question& old) { return old.reported && !old.talk; });
  for (const Sample& sample : samples) on_sample(sample);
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
  const NodeId from = channel->peer().value();
  Conversation& talk = keep(std::move(channel));
  talk.on_message = [this, &talk, from](ByteSpan message) {
    const auto request = wire::decode<wire::PressureRequest>(message);
    if (request && std::holds_alternative<wire::Alarm>(*request)) {
      on_alarm(from);
    } else if (const auto queue = request ? queue_() : std::nullopt) {
      talk.send(wire::encode(wire::Pressure{wire::in_millis(*queue)}));
    }
    talks_.remove(talk);
  };
}

}  // namespace lh
