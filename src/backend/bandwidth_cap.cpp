#include "backend/bandwidth_cap.h"

#include "session/filter_pipe.h"
#include "wire/cell.h"

namespace lh {
namespace {

// A host is busy while a round takes longer. Past twice this, turns are as short as they can be.
// Half of it can be saved up.
constexpr Duration kLongestRound = 500ms;
// Past this no service has room, whatever it has used. At the least cap, a longer round makes
// transfers so slow that their servers give up.
constexpr Duration kFullRound = 750ms;
// So 16 transfers fit in a round, or under a higher cap one for each 32 kB/s.
constexpr std::uint64_t kTurnsInASecond = 32;
constexpr std::uint64_t kLeastTurn = 2 << 10;
constexpr std::uint64_t kMostTurn = 16 << 10;
// A little less than a visit costs besides its bytes. The rest is paid as overhead.
constexpr std::uint64_t kSetUp = 6 << 10;
// A service that has had more than its part is within it again after so long.
constexpr Duration kLongestDebt = 1min;
// A client takes a long silence for a broken path, but learns a delay that grows by small steps.
constexpr Duration kFirstAckHold = 200ms;
constexpr Duration kAckHoldStep = 50ms;
constexpr Duration kLongestAckHold = 4s;

}  // namespace

// One direction of one session.
class BandwidthCap::Turn {
 public:
  // A stream's. It keeps its place among the others until it has been let through.
  class Place {
   public:
    explicit Place(Turn& turn) : turn_(turn) {}
    Place(const Place&) = delete;
    Place& operator=(const Place&) = delete;
    ~Place() { leave(); }

    template <class Span>
    Transfer pass(Pipe& pipe, Transfer (Pipe::*move)(Span), Span bytes, std::size_t least_cost) {
      const std::size_t most = turn_.left();
      if (most == 0) {
        if (!number_) number_ = turn_.numbers_++;
        return {Transfer::kWouldBlock};
      }
      leave();
      const Transfer moved = (pipe.*move)(bytes.first(std::min(most, bytes.size())));
      if (moved.status == Transfer::kDone) turn_.spend(std::max(moved.size, least_cost));
      return moved;
    }
    // At its last try.
    bool was_stopped() const { return number_.has_value(); }
    void wait(Task task) {
      turn_.waiting_[*number_] = std::move(task);
      turn_.await_next();
    }
    void leave() {
      if (number_) turn_.waiting_.erase(*std::exchange(number_, std::nullopt));
    }

   private:
    Turn& turn_;
    std::optional<std::uint64_t> number_;
  };

  Turn(Part& part, Clock& clock) : part_(part), clock_(clock), wake_(cap_.scheduler_) {}

 private:
  std::size_t left() {
    if (left_ == 0 && cap_.scheduler_.now() >= next_) left_ = cap_.size_of_turn(clock_);
    return left_;
  }
  void spend(std::size_t bytes) {
    left_ -= std::min(left_, bytes);
    part_.pay(bytes);
    const Time paid = cap_.pay(clock_, bytes, cap_.scheduler_.now());
    if (left_ == 0) next_ = paid;
  }
  void await_next() {
    wake_.start_at(std::max(next_, cap_.scheduler_.now()), [this] {
      if (waiting_.empty()) return;
      if (left() == 0) return await_next();
      const auto first = waiting_.extract(waiting_.begin());
      await_next();
      first.mapped()();
    });
  }

  Part& part_;
  BandwidthCap& cap_ = part_.cap_;
  Clock& clock_;
  std::size_t left_ = 0;
  Time next_ = Time::min();
  std::uint64_t numbers_ = 0;
  std::map<std::uint64_t, Task> waiting_;
  Timer wake_;
};

// One session's acknowledgements that leave in cells of their own.
class BandwidthCap::AckTurn {
 public:
  explicit AckTurn(Part& part) : part_(part) {}

  bool take(Duration waited) {
    BandwidthCap& cap = part_.cap_;
    const Time now = cap.scheduler_.now();
    if (now < next_ && waited < longest_) return false;
    longest_ = std::clamp(waited + kAckHoldStep, kFirstAckHold, kLongestAckHold);
    // Any more are overhead, or a crowd would leave a debt that outlasted it.
    next_ = cap.sending_.load();
    if (next_ > now + kLongestAckHold) return true;
    cap.paid_ += kCellSize;
    part_.pay(kCellSize);
    next_ = cap.pay(cap.sending_, kCellSize, now);
    return true;
  }

 private:
  Part& part_;
  Time next_ = Time::min();
  Duration longest_ = kFirstAckHold;
};

struct BandwidthCap::Turns {
  Turns(BandwidthCap& cap, Part& part)
      : sending(part, cap.sending_), receiving(part, cap.receiving_), acks(part) {}
  Turn sending;
  Turn receiving;
  AckTurn acks;
};

class BandwidthCap::Metered final : public FilterPipe {
 public:
  Metered(BandwidthCap& cap, std::unique_ptr<Pipe> pipe, std::shared_ptr<Turns> turns)
      : FilterPipe(std::move(pipe)), cap_(cap), turns_(std::move(turns)) {}

  Transfer read(MutableBytes into) override {
    // However short it is, it may leave in a cell of its own.
    const Transfer got = reads_.pass(inner(), &Pipe::read, into, kCellSize);
    if (got.size > 0) cap_.paid_ += std::max(got.size, kCellSize);
    return got;
  }
  Transfer write(ByteSpan bytes) override {
    if (!is_sender_gone_) return writes_.pass(inner(), &Pipe::write, bytes, 0);
    // These have crossed the line, and no more can follow. To hold them would only keep others out.
    writes_.leave();
    return inner().write(bytes);
  }
  void note_sender_gone() override { is_sender_gone_ = true; }
  void when_readable(Task task) override {
    reads_.was_stopped() ? reads_.wait(std::move(task)) : inner().when_readable(std::move(task));
  }
  void when_writable(Task task) override {
    writes_.was_stopped() ? writes_.wait(std::move(task)) : inner().when_writable(std::move(task));
  }
  bool is_gated() const override { return reads_.was_stopped() || inner().is_gated(); }

 private:
  BandwidthCap& cap_;
  const std::shared_ptr<Turns> turns_;
  Turn::Place reads_{turns_->sending};
  Turn::Place writes_{turns_->receiving};
  bool is_sender_gone_ = false;
};

BandwidthCap::BandwidthCap(Scheduler& scheduler, std::uint64_t rate, LoopCommons& commons,
                           std::function<std::uint64_t()> sent)
    : scheduler_(scheduler),
      rate_(rate),
      sending_(commons.sending_paid_until),
      receiving_(commons.receiving_paid_until),
      parts_(commons.capped_services),
      sent_(std::move(sent)),
      overhead_(commons.overhead) {
  const std::scoped_lock lock(overhead_.mutex);
  if (!overhead_.looked) overhead_.looked = scheduler.now();
}

std::shared_ptr<BandwidthCap::Turns> BandwidthCap::Part::make_turns() {
  return std::make_shared<Turns>(cap_, *this);
}

std::unique_ptr<Pipe> BandwidthCap::meter(std::unique_ptr<Pipe> pipe,
                                          std::shared_ptr<Turns> turns) {
  return std::make_unique<Metered>(*this, std::move(pipe), std::move(turns));
}

std::function<bool(Duration)> BandwidthCap::ration_acks(std::shared_ptr<Turns> turns) {
  return [turns = std::move(turns)](Duration waited) { return turns->acks.take(waited); };
}

bool BandwidthCap::has_room() { return is_round_within(kLongestRound); }

bool BandwidthCap::is_round_within(Duration longest) {
  pay_overhead();
  return std::max(sending_.load(), receiving_.load()) <= scheduler_.now() + longest;
}

bool BandwidthCap::Part::has_room() {
  const bool is_within_part = paid_until_ <= cap_.scheduler_.now();
  return cap_.is_round_within(is_within_part ? kFullRound : kLongestRound);
}

void BandwidthCap::Part::admit() {
  cap_.paid_ += kSetUp;
  cap_.pay(cap_.sending_, kSetUp, cap_.scheduler_.now());
  pay(kSetUp);
}

void BandwidthCap::Part::pay(std::uint64_t bytes) {
  const Time now = cap_.scheduler_.now();
  paid_until_ =
      std::min(std::max(paid_until_, now) + cap_.cost(2 * cap_.parts_ * bytes), now + kLongestDebt);
}

Duration BandwidthCap::cost(std::uint64_t bytes) const {
  const std::chrono::duration<double> seconds(static_cast<double>(bytes) /
                                              static_cast<double>(rate_));
  return std::chrono::ceil<Duration>(seconds);
}

Time BandwidthCap::pay(Clock& clock, std::uint64_t bytes, Time since) const {
  Time before = clock.load();
  Time after;
  do {
    after = std::max(before, since - kLongestRound / 2) + cost(bytes);
  } while (!clock.compare_exchange_weak(before, after));
  return after;
}

// Framing, acknowledgements, refusals and upkeep. Nothing here can hold those back, so all loops'
// together are charged half of the cap at most. Or a crowd that is only refused would keep
// everybody out.
void BandwidthCap::pay_overhead() {
  const std::uint64_t before = std::exchange(paid_, std::max(paid_, sent_()));
  const std::scoped_lock lock(overhead_.mutex);
  const Time since = overhead_.looked.value_or(scheduler_.now());
  const Time now = std::max(since, scheduler_.now());
  overhead_.looked = now;
  const std::uint64_t unpaid = overhead_.unpaid + paid_ - before;
  if (unpaid == 0) return;
  const double share = in_seconds(now - since) / 2;
  const auto due = std::min(unpaid, static_cast<std::uint64_t>(share * static_cast<double>(rate_)));
  pay(sending_, due, since);
  // Up to a second's worth waits for the next look.
  overhead_.unpaid = std::min(unpaid - due, rate_);
}

std::size_t BandwidthCap::size_of_turn(const Clock& clock) {
  pay_overhead();
  const bool crowded = clock.load() > scheduler_.now() + 2 * kLongestRound;
  return crowded ? kLeastTurn : std::clamp(rate_ / kTurnsInASecond, kLeastTurn, kMostTurn);
}

}  // namespace lh
