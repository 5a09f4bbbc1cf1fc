#include "circuit/line_check.h"

namespace lh {
namespace {

// One may slip through a gap in another program's load.
constexpr int kAnswers = 4;
constexpr Duration kGap = 100ms;
constexpr Duration kJitter = 25ms;

}  // namespace

LineCheck::LineCheck(Scheduler& scheduler, Links& links, Peer guard, Duration distance,
                     std::function<void(bool)> done)
    : scheduler_(scheduler),
      links_(links),
      guard_(std::move(guard)),
      distance_(distance),
      done_(std::move(done)),
      timer_(scheduler) {
  connect();
}

void LineCheck::connect() {
  finish_after(distance_ + kJitter);
  socket_ = links_.connect_only(guard_, [this, began = scheduler_.now()](std::error_code error) {
    hear(error, scheduler_.now() - began);
  });
}

void LineCheck::hear(std::error_code error, Duration taken) {
  // A firewall on this side of the line answers sooner.
  const bool is_guards =
      (!error || error == std::errc::connection_refused) && 2 * taken > distance_;
  if (!is_guards) return finish_after(0s);
  if (++answers_ == kAnswers) return finish_after(0s, true);
  timer_.start(kGap, [this] { connect(); });
}

void LineCheck::finish_after(Duration wait, bool is_clear) {
  timer_.start(wait, [this, done = done_, is_clear] {
    socket_.reset();
    done(is_clear);
  });
}

}  // namespace lh
