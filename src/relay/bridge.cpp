#include "relay/bridge.h"

namespace lh {

Bridge::Bridge(Side first, Side second, std::size_t size)
    : sides_{std::move(first), std::move(second)},
      own_cells_{sides_[0].channel->queued(), sides_[1].channel->queued()},
      size_(size) {
  for (const Side& side : sides_) {
    side.channel->set_owner(*this);
    if (!side.ciphers) side.channel->never_rest();
  }
}

std::size_t Bridge::index_of(const Channel& channel) const {
  return &channel == sides_[0].channel.get() ? 0 : 1;
}

void Bridge::on_cell(Channel& channel, CellBody body) {
  const std::size_t from = index_of(channel);
  if (from == 0 && stops_first_cell && std::exchange(stops_first_cell, nullptr)()) {
    return on_closed();
  }
  if (!sides_[from].read(body, size_)) return on_closed();
  sides_[1 - from].write(body.first(size_));
  if (watch_) note_use(from);
}

void Bridge::note_use(std::size_t from) {
  if (from == 1) return watch_.reset();
  if (watch_->waiting()) return;
  watch_->await_sign_of_life([this] {
    ++own_cells_[0];
    sides_[0].say_late();
    watch_.reset();
  });
}

void Bridge::on_sent(Channel& channel, std::size_t cells) {
  const std::size_t to = index_of(channel);
  const std::size_t own = std::min(cells, own_cells_[to]);
  own_cells_[to] -= own;
  sides_[1 - to].channel->release(cells - own, channel.queued());
}

void Bridge::on_ended(Channel& /*channel*/) { on_closed(); }

}  // namespace lh
