#include "linux/local_readers.h"

#include "linux/system_socket.h"

namespace lh {
namespace {

// Or a host with one visit at a time would set up its notices for each.
constexpr Duration kLongestIdle = 1s;

}  // namespace

// It listens first, so that a reader which it finds cannot have gone unheard.
LocalReaders::Follower::Follower(LocalReaders& readers, const Endpoint& reader,
                                 const Endpoint& writer)
    : readers_(readers), reader_(reader), writer_(writer) {
  readers_.listen(reader_.port);
  look();
  readers_.rest_if_idle();
}

LocalReaders::Follower::~Follower() {
  if (readers_.followers_.erase(cookie_) > 0) readers_.rest_if_idle();
}

LocalReaders::Follower::Sight LocalReaders::Follower::look() {
  if (sight_.state >= Sight::kClosed) return sight_;
  const auto found = reader_at(readers_.diagnostics_.get(), reader_, writer_);
  if (found && sight_.state == Sight::kUnknown) {
    cookie_ = found->cookie;
    readers_.followers_.emplace(cookie_, this);
    readers_.idle_.stop();
  }
  if (found && found->cookie == cookie_) {
    seen_accepted_ |= found->is_held;
    sight_ = {Sight::kListed, found->unread};
  } else if (sight_.state != Sight::kUnknown) {
    sight_ = {Sight::kOutOfSight};
    if (readers_.notices_) readers_.notices_->read();
  }
  return sight_;
}

// A listener that closes wipes the connections in its backlog too.
void LocalReaders::Follower::take_notice(const ClosedSocket& closed) {
  if (!closed.is_wiped()) {
    sight_ = {Sight::kClosed, closed.unread};
  } else if (seen_accepted_ || is_listening(readers_.diagnostics_.get(), reader_)) {
    sight_ = {Sight::kWiped};
  } else {
    sight_ = {Sight::kNeverAccepted};
  }
}

void LocalReaders::listen(std::uint16_t port) {
  if (diagnostics_.get() < 0) diagnostics_ = FileDescriptor(open_());
  const bool is_new = ports_.insert(port).second;
  if (notices_ && is_new) notices_->narrow_to(ports_);
  if (notices_) return;
  notices_ = CloseNotices::open(loop_, open_());
  if (!notices_) return;
  notices_->narrow_to(ports_);
  notices_->on_closed = [this](const ClosedSocket& closed) {
    const auto place = followers_.find(closed.cookie);
    if (place != followers_.end()) place->second->take_notice(closed);
  };
}

void LocalReaders::rest_if_idle() {
  if (!followers_.empty()) return;
  idle_.start(kLongestIdle, [this] {
    notices_.reset();
    diagnostics_ = FileDescriptor();
    ports_.clear();
  });
}

}  // namespace lh
