#pragma once

#include "base/allowance.h"
#include "base/random.h"
#include "circuit/trunk.h"

namespace lh {

struct Stem {
  std::unique_ptr<Circuit> circuit;
  // A client's: the vanguard's trunk that it came from, which serves nothing else.
  std::shared_ptr<Trunk> trunk;
};

// Unused stems of one colour, as many as recent demand calls for.
class StemPool {
 public:
  // What the guard has said of the network. It is unknown while a visit is ahead of its terms.
  enum class Room : std::uint8_t { kUnknown, kRationed, kAmple };

  struct Source {
    // Starts a circuit, or gives none if no path can be picked.
    std::function<Stem()> build;
    // Whether nothing that has been learned since speaks against the path.
    std::function<bool(const Circuit&)> is_sound;
    // Whether no guard answers. The pool then builds nothing ahead of need, until its next
    // `review`.
    std::function<bool()> is_offline = [] { return false; };
    // Once it has worked, the pool builds ahead of need only if this is ample. See `resume`.
    std::function<Room()> room = [] { return Room::kAmple; };
    // An idle pool that has lost every circuit builds the first within this time. It is 0 for a
    // host.
    std::function<Duration()> spread = [] { return 0s; };
  };

  StemPool(CircuitContext& context, Random& random, std::size_t least, Source source);

  // The newest that is ready, since it is the likeliest to work; else one under construction. It
  // does not end at `unwanted_end`, unless it had to be started now.
  Stem take(const NodeId& unwanted_end = {});
  // The same, with neither that end nor that vanguard. It starts none, and so may give none.
  Stem take_from_stock(const NodeId& unwanted_end, const NodeId& unwanted_vanguard);
  // Something is waiting for a circuit, so no rest may stand in the way.
  void hurry();
  void resume() {
    if (std::exchange(held_, false)) refill();
  }
  // Makes the next `take` give one with another vanguard, if one is ready.
  void avoid_once(const NodeId& vanguard);
  // Drops the circuits that are no longer sound, or all of them, and builds others.
  void review(bool drop_all = false);

  std::size_t ready() const { return ready_.size(); }
  bool any_of(const std::function<bool(const Circuit*)>& test) const;
  // Whether its circuits have lately been getting built.
  bool works() const { return works_ || empty_.running(); }
  Callback<> on_works_changed;

 private:
  struct Entry {
    Entry(Scheduler& scheduler, Stem made) : stem(std::move(made)), timer(scheduler) {}
    Stem stem;
    Timer timer;
    std::list<Entry>* list = nullptr;
    std::uint64_t number = 0;
  };
  using List = std::list<Entry>;

  bool idle() const;
  bool in_demand() const;
  bool frugal() const;
  // A client that seldom visits, in a large network, keeps one stem, and none in a congestion.
  bool sparing() const;
  std::size_t needed() const;
  bool is_sound(const Entry& entry) const;
  void restock();
  void replace();
  bool is_short() const { return refuser_ != nullptr && refuser_->holds_back(); }
  void refill();
  void refill_when_free();
  bool start_one();
  void move(List::iterator entry, List& to);
  void finished(List::iterator entry);
  void overdue(List::iterator entry);
  void failed(List::iterator entry);
  void refused(List::iterator entry, std::size_t position);
  void set_works(bool works);
  static Stem hand_over(List::iterator entry);

  CircuitContext& context_;
  Random& random_;
  const std::size_t least_;
  const Source source_;
  Demand demand_;
  Rate steady_demand_{10s};
  // How many the next refill builds beyond its need.
  std::size_t stock_ = 0;
  List ready_;
  List building_;
  // Overdue, so no longer counted on, but still welcome.
  List late_;
  std::uint64_t started_ = 0;
  int failures_ = 0;
  // Of the guard that has refused a stem, until one is built.
  ForkPacer* refuser_ = nullptr;
  bool was_full_ = false;
  bool held_ = false;
  // A sparing pool was left with no stem while its guard rationed, and has yet to rebuild it.
  bool forgone_ = false;
  Time last_needed_ = Time::min();
  bool works_ = false;
  // Nothing is built ahead of need while it runs.
  Timer pause_;
  Timer leisure_;
  Timer empty_;
  Timer rest_;
  Intake::Ticket ticket_;
  bool refill_due_ = false;
  Lifetime lifetime_;
};

}  // namespace lh
