#include "capi/listener.h"

namespace lh::capi {
namespace {

// Further visitors are told that the service is busy.
constexpr std::size_t kBacklog = 1024;

}  // namespace

std::shared_ptr<Stream> Listener::accept(const Deadline& deadline) {
  Lock lock(mutex_);
  if (!await(lock, deadline, [this] { return !waiting_.empty(); })) return nullptr;
  auto stream = std::move(waiting_.front());
  waiting_.pop_front();
  if (!waiting_.empty()) announce(lock);
  return stream;
}

void Listener::abandon() {
  const Lock lock(mutex_);
  mark_closed(lock);
  for (const auto& stream : std::exchange(waiting_, {})) stream->reset();
}

std::size_t Listener::backlog_left() const {
  const Lock lock(mutex_);
  return is_closed(lock) ? 0 : kBacklog - waiting_.size();
}

bool Listener::offer(std::shared_ptr<Stream> stream) {
  const Lock lock(mutex_);
  if (is_closed(lock) || waiting_.size() >= kBacklog) return false;
  waiting_.push_back(std::move(stream));
  announce(lock);
  return true;
}

void Listener::turn_away(const DhPublic& client) {
  const Lock lock(mutex_);
  for (auto& stream : std::exchange(waiting_, {})) {
    stream->client() == client ? stream->reset() : waiting_.push_back(std::move(stream));
  }
}

}  // namespace lh::capi
