#include "directory/toll_queue.h"

#include <cmath>

#include "base/backoff.h"
#include "base/log.h"
#include "runtime/loop.h"

namespace lh {
namespace {

// About 30 ms: long beside a turn of the loop, and short for whatever has to wait for its end.
constexpr int kTriesInSlice = 256;
// The speed is an average over about so many slices.
constexpr int kSlicesRemembered = 32;
// Between lines in the log.
constexpr Duration kFirstQuiet = 10s;
constexpr Duration kLongestQuiet = 15min;

}  // namespace

Duration TollQueue::time_for(const Rank& rank) const {
  double tries = 0;
  std::size_t tolls = 0;
  for (const auto& [each, payers] : line_) {
    if (each > rank) break;
    tries += std::ldexp(static_cast<double>(payers.size()), each.effort);
    tolls += payers.size();
  }
  const std::size_t at_once = std::clamp<std::size_t>(tolls, 1, threads_.count);
  return scaled(try_time_, tries / static_cast<double>(at_once));
}

void TollQueue::dispatch() {
  for (const auto& [rank, payers] : line_) {
    for (const auto& [arrival, payer] : payers) {
      if (slices_out_ == threads_.count) return;
      if (!payer->search_->on_thread) run_slice(*payer);
    }
  }
}

void TollQueue::run_slice(TollPayer& payer) {
  struct Slice {
    puzzle::Solver solver;
    std::optional<puzzle::Solution> solution;
  };
  report();
  ++slices_out_;
  payer.search_->on_thread = true;
  const auto slice = std::make_shared<Slice>(Slice{payer.search_->solver});
  const auto done = [this, &payer, slice, wanted = std::weak_ptr(payer.search_),
                     began = scheduler_.now()] {
    --slices_out_;
    if (!slice->solution)
      try_time_ += ((scheduler_.now() - began) / kTriesInSlice - try_time_) / kSlicesRemembered;
    if (const auto search = wanted.lock()) {
      *search = {search->effort, slice->solver};
      if (slice->solution) return payer.take(*slice->solution);
    }
    dispatch();
  };
  threads_.run([slice] { slice->solution = slice->solver.run(kTriesInSlice); },
               lifetime_.guard(done));
}

void TollQueue::report() {
  if (scheduler_.now() < quiet_until_) return;
  quiet_until_ = scheduler_.now() + doubled(kFirstQuiet, reports_++, kLongestQuiet);
  std::size_t tolls = 0;
  puzzle::Effort highest = 0;
  for (const auto& [rank, payers] : line_) {
    tolls += payers.size();
    highest = std::max(highest, rank.effort);
  }
  log::info("directories are filling up, and ask tolls of up to {}; the {} owed will take about {}",
            highest, tolls, roughly(time_for(line_.rbegin()->first)));
}

void TollPayer::pay(const Digest& challenge, const TollQueue::Rank& rank, Task on_solved) {
  rest();
  if (std::exchange(challenge_, challenge) != challenge) {
    solution_.reset();
    search_.reset();
  }
  if (!search_ || search_->effort != rank.effort)
    search_ = std::make_shared<Search>(Search{rank.effort, {challenge, rank.effort}});
  if (arrival_ == 0) arrival_ = ++queue_.arrivals_;
  rank_ = rank;
  on_solved_ = std::move(on_solved);
  queue_.line_[rank].emplace(arrival_, this);
  queue_.dispatch();
}

void TollPayer::rest() {
  if (!rank_) return;
  const auto payers = queue_.line_.find(*rank_);
  payers->second.erase(arrival_);
  if (payers->second.empty()) queue_.line_.erase(payers);
  rank_.reset();
  on_solved_ = nullptr;
}

void TollPayer::take(const puzzle::Solution& solution) {
  const Task on_solved = on_solved_;
  solution_ = solution;
  rest();
  search_.reset();
  queue_.dispatch();
  if (on_solved) on_solved();
}

TollQueue::Threads toll_threads(Loop& loop, std::size_t count) {
  return {count,
          [&loop, count, workers = std::shared_ptr<Workers>()](Task work, Task done) mutable {
            if (!workers) workers = std::make_shared<Workers>(loop, count);
            workers->run(std::move(work), std::move(done));
          }};
}

std::string roughly(Duration span) {
  return span < 2min ? fmt::format("{} s", std::max<Duration>(span, 1s) / 1s)
                     : fmt::format("{} min", span / 1min);
}

}  // namespace lh
