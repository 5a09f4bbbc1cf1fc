#include "feed/seclusion.h"

#include "base/error.h"
#include "base/log.h"
#include "wire/stored.h"

namespace lh {
namespace {

constexpr Duration kStep = 5s;
constexpr int kGapsInWait = 12;

struct StoredSeclusion {
  static constexpr std::string_view kFormat = "seclusion 1";
  std::optional<std::chrono::seconds> left;
  LH_FIELDS(left)
};

}  // namespace

Seclusion::Seclusion(Scheduler& scheduler, Random& random, Duration least, const Path& file)
    : scheduler_(scheduler), random_(random), least_(least), timer_(scheduler) {
  if (file.empty()) return;
  file_.emplace(scheduler, file);
  try {
    const auto stored = wire::restore<StoredSeclusion>(file);
    // A machine that has just started may not have its network yet.
    if (stored && stored->left) {
      saved_ = left_ = std::clamp<Duration>(*stored->left, least / kGapsInWait, 2 * least);
    }
  } catch (const Error& error) {
    log::warning("ignoring how long the guards have been out of reach: {}", error.what());
  }
}

Seclusion::~Seclusion() { save(); }

void Seclusion::set_failing(bool failing) {
  if (!failing) {
    timer_.stop();
    left_.reset();
    return save();
  }
  if (!left_) left_ = random_.between(least_, 2 * least_);
  if (!timer_.running()) count();
}

Duration Seclusion::draw_gap() { return random_.between(least_, 2 * least_) / kGapsInWait; }

void Seclusion::count() {
  if (over()) return;
  timer_.start(std::min(kStep, left_.value()), [this, began = scheduler_.now()] {
    const Duration taken = scheduler_.now() - began;
    if (taken <= kSleep) left_ = std::max<Duration>(left_.value() - taken, 0s);
    if (saved_.value_or(2 * least_) - *left_ >= least_ / kGapsInWait) save();
    count();
  });
}

void Seclusion::save() {
  if (!file_ || std::exchange(saved_, left_) == left_) return;
  StoredSeclusion stored;
  if (left_) stored.left = std::chrono::ceil<std::chrono::seconds>(*left_);
  file_->save(wire::stored_form(stored));
}

}  // namespace lh
