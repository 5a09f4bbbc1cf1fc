#pragma once

#include "base/owned.h"
#include "link/conversation.h"
#include "link/links.h"
#include "wire/pressure.h"

namespace lh {

// Asks other relays how long work waits there, and answers them. A relay's own word is needed,
// since a quick core answers on time while its handshakes queue.
class PressurePoll {
 public:
  // What is known of one question's answer. It is reported again whenever more is.
  struct Sample {
    // Counts the questions.
    std::uint64_t number = 0;
    // The relay's word, once that has come.
    Duration queue{};
    // Past the link's quickest round trip.
    Duration late{};
    bool answered = false;
  };

  // This relay's own answer, or nothing if it gives none.
  using Queue = std::function<std::optional<Duration>()>;
  PressurePoll(Scheduler& scheduler, Links& links, Queue queue)
      : scheduler_(scheduler), links_(links), queue_(std::move(queue)) {}

  // One that a listed relay has opened for Topic::kPressure.
  void receive(std::unique_ptr<Channel> channel);

  void ask(const Peer& relay);
  // First reports come in the order of asking, or liars could outvote the rest by being quick.
  Callback<const Sample&> on_sample;
  void raise_alarm(const Peer& guard);
  Callback<const NodeId&> on_alarm;

 private:
  struct Question {
    Question(Scheduler& scheduler, std::unique_ptr<Channel> channel, std::uint64_t count);
    // Nothing once it has been answered, or never will be.
    std::optional<Conversation> talk;
    Sample sample;
    // Enough is known to report it.
    bool known = false;
    bool reported = false;
    Time due;
    Timer timer;
  };

  void watch(Question& question, Time from, Duration wait);
  void report(Question& question);
  Conversation& keep(std::unique_ptr<Channel> channel);

  Scheduler& scheduler_;
  Links& links_;
  const Queue queue_;
  // The oldest first.
  std::list<Question> asked_;
  std::uint64_t questions_ = 0;
  Owned<Conversation> talks_;
};

}  // namespace lh
