#include "drop/progress.h"

#include <fmt/core.h>

#include <array>

namespace lh::drop {

Progress::Transfer::Transfer(Progress& progress, std::optional<std::uint64_t> size,
                             std::string ticket)
    : progress_(progress), size_(size) {
  const std::lock_guard lock(progress_.mutex_);
  if (!ticket.empty() && progress_.by_ticket_.emplace(ticket, this).second)
    ticket_ = std::move(ticket);
  ++progress_.transfers_;
  progress_.unsized_ += size_ ? 0 : 1;
  progress_.size_ += size_.value_or(0);
}

Progress::Transfer::~Transfer() {
  const std::lock_guard lock(progress_.mutex_);
  progress_.by_ticket_.erase(ticket_);
  --progress_.transfers_;
  progress_.unsized_ -= size_ ? 0 : 1;
  progress_.size_ -= size_.value_or(0);
  progress_.done_ -= done_;
}

void Progress::Transfer::advance(std::size_t bytes) {
  const std::lock_guard lock(progress_.mutex_);
  done_ += bytes;
  progress_.done_ += bytes;
}

std::uint64_t Progress::Transfer::questions() const {
  const std::lock_guard lock(progress_.mutex_);
  return questions_;
}

bool Progress::is_idle() const {
  const std::lock_guard lock(mutex_);
  return transfers_ == 0;
}

std::string Progress::line() const {
  const std::lock_guard lock(mutex_);
  if (transfers_ == 0) return "";
  std::string text =
      fmt::format("{} transfer{}: {}", transfers_, transfers_ == 1 ? "" : "s", format_size(done_));
  if (unsized_ > 0 || size_ == 0) return text;
  return fmt::format("{} of {} ({}%)", text, format_size(size_), done_ * 100 / size_);
}

std::string Progress::ask_after(const std::string& ticket) {
  const std::lock_guard lock(mutex_);
  const auto found = by_ticket_.find(ticket);
  const bool known = found != by_ticket_.end();
  if (known) ++found->second->questions_;
  return fmt::format(R"({{"done":{},"size":{}}})", known ? found->second->done_ : 0,
                     known ? found->second->size_.value_or(0) : 0);
}

std::string format_size(std::uint64_t bytes) {
  constexpr std::array kUnits{"kB", "MB", "GB", "TB"};
  if (bytes < 1000) return fmt::format("{} byte{}", bytes, bytes == 1 ? "" : "s");
  double size = static_cast<double>(bytes) / 1000;
  std::size_t unit = 0;
  for (; size >= 999.95 && unit + 1 < kUnits.size(); ++unit) size /= 1000;
  return fmt::format("{:.1f} {}", size, kUnits.at(unit));
}

}  // namespace lh::drop
