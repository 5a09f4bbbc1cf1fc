#pragma once

#include "relay/late_links.h"
#include "relay/side.h"

namespace lh {

// Passes cells between two channels: along a circuit, or across a rendezvous point. Credit returns
// to a sender only as its cells leave by the other side, which bounds the queue.
class Bridge final : Channel::Owner {
 public:
  // `size` is how many bytes of each cell cross.
  Bridge(Side first, Side second, std::size_t size);
  Bridge(const Bridge&) = delete;
  Bridge& operator=(const Bridge&) = delete;

  // Either side has closed, or has sent a bad cell. The owner must destroy this.
  Callback<> on_closed;
  // If set, it is asked when the first side sends its first cell. True closes the bridge instead.
  std::function<bool()> stops_first_cell;
  // For a stem, which may have lain in stock since its next hop was last heard. The first cell to
  // cross ends the watch if it comes from there, and otherwise starts its wait.
  void watch_first_use(std::unique_ptr<LateLinks::Watch> watch) { watch_ = std::move(watch); }

 private:
  void on_cell(Channel& channel, CellBody body) override;
  void on_sent(Channel& channel, std::size_t cells) override;
  void on_ended(Channel& channel) override;
  void on_rest(Channel& channel) override { sides_.at(index_of(channel)).rest(); }
  void note_use(std::size_t from);
  std::size_t index_of(const Channel& channel) const;

  std::array<Side, 2> sides_;
  // Cells that this relay had queued itself, for which no credit is owed.
  std::array<std::size_t, 2> own_cells_;
  std::size_t size_;
  std::unique_ptr<LateLinks::Watch> watch_;
};

}  // namespace lh
