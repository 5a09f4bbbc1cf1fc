#include "relay/quota.h"

#include <fmt/core.h>

#include <sstream>

#include "base/error.h"
#include "base/log.h"

namespace lh {
namespace {

constexpr std::chrono::days kMonth{31};
// A blank line after it promises another at the end, which shows a cut. Release 0.4.0 writes
// neither, and skips both.
constexpr std::string_view kHeading = "traffic 1\n";
// More than count, in case the date turns out to be ahead.
constexpr std::size_t kDaysKept = 64;
// A greeting, and the packets that open and close its connection.
constexpr std::uint64_t kBytesForConnection = 2000;
// The file is written each time that this part of the quota has gone, so a crash forgets no more.
constexpr std::uint64_t kSavesInQuota = 10'000;
// For what comes between two counts, and for dials that are refused afterwards.
constexpr std::uint64_t kMarginsInQuota = 100;
// What is kept for each later day, which is about a third of its even share.
constexpr std::uint64_t kReservesInQuota = 100;

std::uint64_t left_of(std::uint64_t quota, std::uint64_t used) {
  const std::uint64_t usable = quota - quota / kMarginsInQuota;
  return usable - std::min(usable, used);
}

// A packet of one cell and its acknowledgement have a fifth as much in headers.
std::uint64_t on_the_wire(const Links::Traffic& traffic) {
  return (traffic.sent + traffic.received) * 6 / 5 + traffic.connections * kBytesForConnection;
}

std::map<std::int64_t, std::uint64_t> read_days(const Path& file) {
  std::map<std::int64_t, std::uint64_t> days;
  const auto content = read_file(file);
  if (!content) return days;
  const std::string_view text = text_of(*content);
  std::istringstream lines{std::string(text)};
  lines.ignore(kHeading.size());
  bool is_whole =
      text.starts_with(kHeading) && text.ends_with(lines.peek() == '\n' ? "\n\n" : "\n");
  for (std::uint16_t day = 0; lines >> day;) is_whole &= !(lines >> days[day]).fail();
  if (is_whole && lines.eof() && !days.empty()) return days;
  throw Error(fmt::format("{} is damaged; delete it to count the quota afresh", file.string()));
}

}  // namespace

std::uint64_t rate_within(std::uint64_t quota) { return quota / ((kMonth + 24h) / 1s) * 41 / 100; }

Quota::Quota(Scheduler& scheduler, const Links::Traffic& traffic, std::uint64_t most,
             const Path& file)
    : scheduler_(scheduler),
      traffic_(traffic),
      most_(most),
      file_(scheduler, file),
      days_(read_days(file)),
      counted_(on_the_wire(traffic)) {
  // The clock may be years behind, or have been ahead at the last start.
  if (!days_.empty())
    start_date_ = std::max<Duration>(start_date_, std::chrono::days(days_.rbegin()->first));
  review();
}

Quota::~Quota() {
  count();
  if (counted_ != saved_) save();
}

void Quota::set_most(std::uint64_t most) {
  const bool lifted = std::exchange(most_, most) > 0 && most == 0;
  review();
  if (lifted) save();
}

std::uint64_t Quota::used() const { return used_since(today() - kMonth.count()); }

std::uint64_t Quota::used_since(std::int64_t first_day) const {
  std::uint64_t sum = 0;
  for (const auto& [day, bytes] : days_) {
    if (day >= first_day) sum += bytes;
  }
  return sum;
}

// Every window that holds today must keep the reserve for its later days. One that no longer has
// that much shares out what it has, but not in parts too small to be worth a return.
std::uint64_t Quota::left_today() const {
  const std::int64_t day = today();
  const std::uint64_t reserve = most_ / kReservesInQuota;
  const std::uint64_t todays = used_since(day);
  std::uint64_t allowed = most_;
  for (std::int64_t later = 1; later <= kMonth.count(); ++later) {
    const std::uint64_t left = left_of(most_, used_since(day + later - kMonth.count()) - todays);
    allowed = std::min(allowed, left - later * std::min(reserve, left / (later + 1)));
  }
  return std::min(std::max({allowed, reserve / 2, todays}) - todays, left_of(most_, used()));
}

void Quota::correct_date(WallTime confirmed) {
  const Duration start = confirmed.time_since_epoch() - (scheduler_.now() - started_);
  if (std::chrono::abs(start_date_ - start) < 24h) return;
  const std::int64_t false_day = today();
  start_date_ = start;
  const std::int64_t true_day = today();
  for (const auto& [day, bytes] : std::exchange(days_, {})) {
    // A slow clock may have dated any of them. Tomorrow may be a true day, by a clock that was only
    // seconds ahead.
    const bool is_false = false_day < true_day || day > true_day + 1;
    days_[is_false ? std::max<std::int64_t>(day - (false_day - true_day), 0) : day] += bytes;
  }
  save();
}

std::int64_t Quota::today() const {
  return (start_date_ + (scheduler_.now() - started_)) / std::chrono::days(1);
}

void Quota::count() {
  const std::uint64_t all = on_the_wire(traffic_);
  days_[today()] += all - std::exchange(counted_, all);
  while (days_.size() > kDaysKept) days_.erase(days_.begin());
}

void Quota::review() {
  timer_.start(1s, [this] { review(); });
  count();
  // It does not come back for a few minutes' worth.
  const bool spent = limits() && left_today() <= (spent_ ? most_ / kReservesInQuota / 4 : 0);
  const bool was_used_up = std::exchange(used_up_, limits() && left_of(most_, used()) == 0);
  const bool changed = std::exchange(spent_, spent) != spent || used_up_ != was_used_up;
  if (changed || (limits() && counted_ - saved_ >= most_ / kSavesInQuota)) save();
  if (used_up_ && !was_used_up) log::warning("it has used its --quota in the last 31 days");
  on_count();
}

void Quota::save() {
  saved_ = counted_;
  std::string text = std::string(kHeading) + "\n";
  for (const auto& [day, bytes] : days_) text += fmt::format("{} {}\n", day, bytes);
  text += "\n";
  file_.save(copy_of(bytes_of(text)));
}

}  // namespace lh
