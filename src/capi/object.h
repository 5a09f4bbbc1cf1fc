#pragma once

#include "capi/hub.h"

namespace lh::capi {

// What a handle stands for. The application's threads and the node's loop share it, under its lock.
class Object {
 public:
  explicit Object(std::shared_ptr<Hub> hub) : hub_(std::move(hub)) {}
  Object(const Object&) = delete;
  Object& operator=(const Object&) = delete;
  virtual ~Object() = default;

  const std::shared_ptr<Hub>& hub() const { return hub_; }
  // From now on its changes bring that event.
  void set_handle(Id id, const lh_event& event);
  // Tells those who wait, in a call or for an event, to look again.
  void announce();
  std::uint64_t announcements() const;
  // Waits until there have been more than `seen`. False if the time ran out first.
  bool await_announcement(std::uint64_t seen, const Deadline& deadline);
  // Its node is being closed, and its handle is gone.
  virtual void abandon() = 0;

 protected:
  using Lock = std::unique_lock<std::mutex>;

  void announce(const Lock& lock);
  void mark_closed(const Lock& lock);
  bool is_closed(const Lock& /*lock*/) const { return closed_; }
  bool has_handle(const Lock& /*lock*/) const { return id_ != 0; }
  void require_open(const Lock& lock) const;

  // False if the time ran out first. Throws if the handle is closed.
  template <class Ready>
  bool await(Lock& lock, const Deadline& deadline, const Ready& ready) {
    const bool in_time = deadline.await(changed_, lock, [&] { return closed_ || ready(); });
    require_open(lock);
    return in_time;
  }

  mutable std::mutex mutex_;

 private:
  const std::shared_ptr<Hub> hub_;
  std::condition_variable changed_;
  Id id_ = 0;
  lh_event event_{};
  std::uint64_t announcements_ = 0;
  bool closed_ = false;
};

}  // namespace lh::capi
