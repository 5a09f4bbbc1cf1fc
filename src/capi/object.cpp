#include "capi/object.h"

namespace lh::capi {

void Object::set_handle(Id id, const lh_event& event) {
  const Lock lock(mutex_);
  id_ = id;
  event_ = event;
  if (announcements_ > 0) announce(lock);
}

void Object::announce() { announce(Lock(mutex_)); }

void Object::announce(const Lock& /*lock*/) {
  ++announcements_;
  changed_.notify_all();
  if (id_ != 0 && !closed_) hub_->add_event(id_, event_);
}

std::uint64_t Object::announcements() const {
  const Lock lock(mutex_);
  return announcements_;
}

bool Object::await_announcement(std::uint64_t seen, const Deadline& deadline) {
  Lock lock(mutex_);
  return await(lock, deadline, [&] { return announcements_ > seen; });
}

void Object::mark_closed(const Lock& /*lock*/) {
  closed_ = true;
  changed_.notify_all();
  hub_->drop_event(id_);
}

void Object::require_open(const Lock& /*lock*/) const {
  if (closed_) throw Problem(LH_CLOSED, "the handle has been closed");
}

}  // namespace lh::capi
