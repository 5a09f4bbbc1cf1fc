#include "tally.h"

#include <nlohmann/json.hpp>

#include "cli/command.h"

namespace lh::crowd {
namespace {

constexpr Duration kTick = 100ms;
using Hundredths = std::chrono::duration<std::int64_t, std::centi>;

}  // namespace

std::int64_t slice_of(WallTime time) { return time.time_since_epoch() / kSlice * kSlice.count(); }

Slices::Slices(Scheduler& scheduler, std::function<Json()> record)
    : scheduler_(scheduler),
      record_(std::move(record)),
      slice_(slice_of(scheduler.wall())),
      timer_(scheduler) {
  tick();
}

void Slices::tick() {
  const Time due = scheduler_.now() + kTick;
  timer_.start_at(due, [this, due] {
    lag_ = std::max(lag_, scheduler_.now() - due);
    if (slice_of(scheduler_.wall()) != slice_) print();
    tick();
  });
}

void Slices::print() {
  Json line{{"slice", std::exchange(slice_, slice_of(scheduler_.wall()))},
            {"lag_ms", std::exchange(lag_, {}) / 1ms}};
  line.update(record_());
  print_line(line.dump());
}

void Tally::succeed(const Key& key, Duration wait) {
  ++counts_[key][std::to_string(std::chrono::ceil<Hundredths>(wait).count())];
}

Json Tally::take() {
  Json rows = Json::array();
  for (const auto& [key, counts] : std::exchange(counts_, {})) {
    rows.push_back({key.slice, key.group, counts});
  }
  return rows;
}

}  // namespace lh::crowd
