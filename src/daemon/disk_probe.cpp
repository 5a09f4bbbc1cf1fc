#include "daemon/disk_probe.h"

#include "base/disk_hold.h"
#include "base/log.h"

namespace lh {
namespace {

constexpr Duration kGap = 1min;
constexpr Duration kIdleGap = 30min;
constexpr Duration kFreshFor = 1s;
constexpr Duration kPatience = 1s;

}  // namespace

DiskProbe::DiskProbe(Scheduler& scheduler, Task write)
    : scheduler_(scheduler), write_(std::move(write)) {
  next_.start(kGap, [this] { probe(); });
}

void DiskProbe::refresh(const Task& done) {
  waiting_.push_back(done);
  const bool fresh = scheduler_.now() < fresh_until_ || is_disk_held(scheduler_);
  if (!patience_.running()) patience_.start(fresh ? 0s : kPatience, [this] { answer(); });
  if (!fresh) probe();
}

void DiskProbe::probe() {
  if (began_) return;
  if (is_disk_held(scheduler_)) return next_.start(kGap, [this] { probe(); });
  began_ = scheduler_.now();
  run_on_disk(scheduler_, write_, lifetime_.guard([this](const auto& failure) {
    if (!std::exchange(failure_, failure) && failure) log::warning("{}", *failure);
    began_.reset();
    fresh_until_ = scheduler_.now() + kFreshFor;
    next_.start_deferrable(scheduler_.is_idle() ? kIdleGap : kGap, [this] { probe(); });
    answer();
  }));
}

void DiskProbe::answer() {
  patience_.stop();
  for (const Task& done : std::exchange(waiting_, {})) done();
}

std::optional<std::string> DiskProbe::trouble() const {
  if (began_ && scheduler_.now() > *began_ + kDiskHungAfter)
    return "its disk has stopped answering";
  return failure_ ? std::optional("it cannot use its disk: " + *failure_) : std::nullopt;
}

}  // namespace lh
