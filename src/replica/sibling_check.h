#pragma once

#include <map>

#include "replica/knock.h"
#include "replica/membership.h"

namespace lh {

// Before a knock or a lookup that has failed is made again.
inline constexpr Duration kSiblingRetry = 1s;

// What a check has learned without an answer.
struct CheckEvidence {
  // Of the points: how many there are, and of how many the last word is gone, is busy, and is busy
  // or that a knock waits at a host with a queue.
  std::size_t points = 0, gone = 0, busy = 0, queued = 0;
  // A point has just said that it cannot reach the instance.
  bool by_word = false;
  bool urgent = false;
  // Its own guard is.
  bool strained = false;
  Duration patience{};
};
struct CheckVerdict {
  // Or else silent.
  bool busy = false;
  // From the check's start, unless it learns more.
  Duration due{};
  bool operator==(const CheckVerdict&) const = default;
};
CheckVerdict verdict(const CheckEvidence& evidence);

// Finds out whether one other instance is alive. It knocks at one of its points, then at all of
// them, and again at each that fails. Destroying it ends it.
class SiblingCheck {
 public:
  enum class Kind : std::uint8_t {
    // One knock, at an instance that was found silent before.
    kOnce,
    // Nobody waits, so it outlasts a live host's change of guard.
    kRoutine,
    // A visitor or a decision waits.
    kUrgent,
  };
  struct Outcome {
    // Of the knock that was answered, or else of the first.
    Membership::Edition edition = 0;
    // Of the entry whose points were tried.
    std::uint32_t version = 0;
    std::optional<wire::KnockAnswer> answer;
    // Most of its points said so. With neither, it is silent.
    bool busy = false;
    // The knock had no points, so its answer says nothing of further revocations.
    bool only_announced = false;
    // The other hosts that it named.
    Hosts told;
  };

  // `membership` must list that instance for as long as this lives. Each point is tried with each
  // of `keys`.
  SiblingCheck(Origin& origin, Colour colour, const std::vector<KnockKey>& keys,
               const Membership& membership, const InstanceId& id, Kind kind);

  Time began() const { return began_; }
  std::uint32_t version() const { return outcome_.version; }
  // Makes a routine one urgent.
  void hurry();

  // No knock has reached a point for a while, so its own line may be out. It comes once at most,
  // and the handler must not destroy this.
  Task on_stalled;
  // Once.
  Callback<Outcome> on_done;

 private:
  struct Try {
    Try(Scheduler& scheduler, const ListedPoint& listed, KnockKey with)
        : point(listed), key(std::move(with)), pause(scheduler) {}
    ListedPoint point;
    KnockKey key;
    std::unique_ptr<Knocker> knocker;
    Timer pause;
    std::optional<Knocker::Miss> last;
  };

  Duration patience() const;
  void knock(Try& at);
  void widen();
  void note_point_reached();
  void missed(Try& at, Knocker::Miss miss);
  void review(bool by_word);

  Origin& origin_;
  const Colour colour_;
  const Membership& membership_;
  const InstanceId id_;
  Kind kind_;
  const Time began_;
  Outcome outcome_;
  std::list<Try> tries_;
  bool reached_point_ = false;
  bool was_strained_ = false;
  Timer widen_;
  Timer end_;
};

}  // namespace lh
