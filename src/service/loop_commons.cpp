#include "service/loop_commons.h"

#include <fmt/core.h>

namespace lh {

// A server that listens on every address is the same by both of those that `localhost` has.
std::string place_of(const SocketAddress& address) {
  if (const auto* endpoint = std::get_if<Endpoint>(&address)) {
    const bool is_twin = endpoint->is_loopback() && !endpoint->is_v4();
    return is_twin ? fmt::format("127.0.0.1:{}", endpoint->port) : endpoint->to_string();
  }
  std::error_code unknown;
  const Path real = std::filesystem::weakly_canonical(std::get<Path>(address), unknown);
  return (unknown ? std::get<Path>(address) : real).string();
}

DialTurn::DialTurn(std::shared_ptr<BackendRecord> record, Loop& loop, Task on_turn)
    : record_(std::move(record)), loop_(loop), on_turn_(lifetime_.guard(std::move(on_turn))) {
  const std::scoped_lock lock(record_->turns_mutex);
  place_ = record_->turns.insert(record_->turns.end(), this);
  if (record_->turns.size() == 1) wake();
}

DialTurn::~DialTurn() {
  const std::scoped_lock lock(record_->turns_mutex);
  const bool was_first = place_ == record_->turns.begin();
  record_->turns.erase(place_);
  if (was_first && !record_->turns.empty()) record_->turns.front()->wake();
}

std::shared_ptr<BackendRecord> LoopCommons::record_of(const std::string& place) {
  const std::scoped_lock lock(mutex_);
  if (auto known = records_[place].lock()) return known;
  auto made = std::make_shared<BackendRecord>();
  records_[place] = made;
  // Now and then, so that thousands of backends cost no more each than a few.
  if (records_.size() > 2 * kept_) {
    std::erase_if(records_, [](const auto& record) { return record.second.expired(); });
    kept_ = records_.size();
  }
  return made;
}

void LoopCommons::add_loop(const Secret& id) {
  const std::scoped_lock lock(mutex_);
  loops_.push_back(id);
}

std::vector<Secret> LoopCommons::loops() const {
  const std::scoped_lock lock(mutex_);
  return loops_;
}

}  // namespace lh
