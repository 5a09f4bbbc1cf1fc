#include "runtime/local_readers.h"

#include "runtime/system_socket.h"

namespace lh {
namespace {

// The end counts as an unread byte.
constexpr std::size_t kEnd = 1;

}  // namespace

// It listens first, so that a reader which it finds cannot have gone unheard.
LocalReaders::Follower::Follower(LocalReaders& readers, const Endpoint& reader,
                                 const Endpoint& writer)
    : readers_(readers), reader_(reader), writer_(writer) {
  readers_.listen(reader_.port);
  may_miss_notice_ = !readers_.notices_;
  const auto found = reader_at(readers_.diagnostics_, reader_, writer_);
  if (!found) {
    delivery_ = Delivery::kDone;
    leave();
    return;
  }
  cookie_ = found->cookie;
  readers_.followers_.emplace(cookie_, this);
}

LocalReaders::Follower::~Follower() { leave(); }

Delivery LocalReaders::Follower::delivery() {
  if (delivery_ == Delivery::kPending) {
    const auto found = reader_at(readers_.diagnostics_, reader_, writer_);
    if (found && found->cookie == cookie_) {
      may_miss_notice_ = !readers_.notices_;
      if (found->unread <= kEnd) delivery_ = Delivery::kDone;
    } else if (may_miss_notice_) {
      delivery_ = Delivery::kLost;
    }
  }
  if (delivery_ != Delivery::kPending) leave();
  return delivery_;
}

void LocalReaders::Follower::leave() {
  readers_.followers_.erase(cookie_);
  if (readers_.followers_.empty()) readers_.notices_.reset();
}

std::size_t LocalReaders::unread(const Endpoint& reader, const Endpoint& writer) const {
  const auto found = reader_at(diagnostics_, reader, writer);
  return found ? found->unread : 0;
}

void LocalReaders::listen(std::uint16_t port) {
  const bool is_new = ports_.insert(port).second;
  if (notices_ && is_new) notices_->narrow_to(ports_);
  if (notices_) return;
  notices_ = CloseNotices::open(loop_, open_());
  if (!notices_) return;
  notices_->narrow_to(ports_);
  notices_->on_closed = [this](const ClosedSocket& closed) {
    const auto place = followers_.find(closed.cookie);
    if (place == followers_.end()) return;
    place->second->delivery_ = closed.unread <= kEnd ? Delivery::kDone : Delivery::kLost;
  };
  notices_->on_missed = [this] {
    for (const auto& [cookie, follower] : followers_) follower->may_miss_notice_ = true;
  };
}

}  // namespace lh
