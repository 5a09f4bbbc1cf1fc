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

std::uint64_t Quota::used() const {
  std::uint64_t sum = 0;
  for (const auto& [day, bytes] : days_) {
    if (day >= today() - kMonth.count()) sum += bytes;
  }
  return sum;
}

void Quota::correct_date(WallTime confirmed) {
  const Duration start = confirmed.time_since_epoch() - (scheduler_.now() - started_);
  if (start_date_ < start + 24h) return;
  start_date_ = start;
  const std::int64_t day = today();
  std::uint64_t& bytes = days_[day];
  for (auto later = days_.upper_bound(day); later != days_.end(); later = days_.erase(later)) {
    bytes += later->second;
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
  const std::uint64_t margin = most_ / kMarginsInQuota + (spent_ ? most_ / kMonth.count() : 0);
  const bool spent = limits() && used() >= most_ - margin;
  const bool changed = std::exchange(spent_, spent) != spent;
  if (changed || (limits() && counted_ - saved_ >= most_ / kSavesInQuota)) save();
  if (changed && spent) log::warning("it has used its --quota in the last 31 days");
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
