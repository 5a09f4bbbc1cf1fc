#include "tally.h"

#include <nlohmann/json.hpp>

namespace lh::crowd {
namespace {

constexpr Duration kTick = 100ms;
constexpr std::int64_t kCoarsestMicroseconds = 10'000;

// Two figures, or hundredths of a second if those are finer.
std::string rounded_up(Duration wait) {
  const std::int64_t microseconds = wait / 1us;
  std::int64_t step = 1;
  while (step < kCoarsestMicroseconds && microseconds > 100 * step) step *= 10;
  return std::to_string((microseconds + step - 1) / step * step);
}

}  // namespace

Slices::Slices(Scheduler& scheduler, const Arguments& arguments, std::function<Json()> record)
    : scheduler_(scheduler),
      record_(std::move(record)),
      begin_(scheduler.now() +
             (WallTime(1s * arguments["begin"].number(0, 1ULL << 33)) - scheduler.wall())),
      length_(arguments["slice"].number(1, 3600)),
      slice_(of(scheduler.now())),
      timer_(scheduler) {
  tick();
}

std::vector<Option> Slices::options() {
  return {{"begin", "SECONDS", "The run's time 0, since 1970", Option::kValue, "0"},
          {"slice", "SECONDS", "Between two records", Option::kValue, "10"}};
}

std::int64_t Slices::of(Time time) const {
  const std::int64_t seconds = std::chrono::floor<std::chrono::seconds>(time - begin_).count();
  const std::int64_t length = length_.count();
  return seconds - (seconds % length + length) % length;
}

void Slices::tick() {
  const Time due = scheduler_.now() + kTick;
  timer_.start_at(due, [this, due] {
    lag_ = std::max(lag_, scheduler_.now() - due);
    if (of(scheduler_.now()) != slice_) print();
    tick();
  });
}

void Slices::print() {
  Json line{{"at_s", std::exchange(slice_, of(scheduler_.now()))},
            {"lag_ms", std::exchange(lag_, {}) / 1ms}};
  line.update(record_());
  print_line(line.dump());
}

void Tally::succeed(const Key& key, Duration first, Duration last) {
  ++counts_[key]["first:" + rounded_up(first)];
  ++counts_[key]["last:" + rounded_up(last)];
}

Json Tally::take() {
  Json rows = Json::array();
  for (const auto& [key, counts] : std::exchange(counts_, {})) {
    rows.push_back({key.slice, key.labels, counts});
  }
  return rows;
}

}  // namespace lh::crowd
