// How a node's links share its bandwidth.
#include <algorithm>

#include "link/links.h"

namespace lh {
namespace {

// System calls cost more than ciphers, so bulk moves in large batches.
constexpr std::size_t kBatchCells = 256;
// With one frame more, since the first is short.
constexpr std::size_t kBufferSize = (kBatchCells / FrameStream::kCellsPerFrame + 1) *
                                    FrameStream::frame_size(FrameStream::kCellsPerFrame);
// Under a bandwidth limit: how much may be saved up, and how often links are served.
constexpr Duration kBurst = 50ms;
constexpr Duration kTick = 4ms;
constexpr std::size_t kLimitedCellsPerTurn = 8;
constexpr Duration kAnswersAhead = 500ms;
// Longer than TCP holds an acknowledgement.
constexpr Duration kAcknowledged = 45ms;
// That wait is a part of a quiet link's round trip, so TCP need not allow for it again. Only links
// in the shared window may hurry so, since repeats would fill a thin line.
constexpr Duration kRepeatSlack = 150ms;

}  // namespace

// Holds nothing between calls. A link never writes from inside a read, so both use it, which spares
// the cache. Pages that are never touched cost no memory.
MutableBytes Links::scratch() {
  thread_local const auto buffer = std::make_unique_for_overwrite<ByteArray<kBufferSize>>();
  return *buffer;
}

// Linux goes back to acknowledging at once whenever a wait was in vain. A relay asks again at the
// first read of any link after that. An origin asks only as it uses the same link, or one guard
// would see from its acknowledgements when another had sent something.
void Links::delay_acknowledgements(Link& link) {
  if (!identity_) return link.stream_->socket().delay_acknowledgements();
  const Time now = loop_.now();
  acknowledging_.emplace_back(now, link.weak_from_this());
  for (; acknowledging_.front().first + kAcknowledged < now; acknowledging_.pop_front()) {
    const auto earlier = acknowledging_.front().second.lock();
    if (earlier && !earlier->closed_) earlier->stream_->socket().delay_acknowledgements();
  }
}

void Links::line_up(Link& link) {
  if (!link.in_line_ && link.has_cells() && may_send(link)) join_line(link);
}

bool Links::may_send(Link& link) {
  if (!is_relay_ || lag_.mostly_bulk()) return true;
  // One link for each, or one relay could open enough to fill the window.
  if (const auto& peer = link.peer(); peer && !link.to_relay_) {
    link.to_relay_ = established_link(*peer) == &link && is_relay_(*peer);
    if (link.to_relay_) link.stream_->socket().repeat_after(kRepeatSlack);
  }
  // After a cut, the pings to the dead would each keep a place for a second.
  const bool takes_place = link.to_relay_ && !is_presumed_dead(link);
  return shared_window_.admit(link.shared_from_this(), takes_place
                                                           ? CongestionWindow::Kind::kRelay
                                                           : CongestionWindow::Kind::kGuest);
}

void Links::join_line(Link& link) {
  if (link.in_line_) return;
  link.in_line_ = true;
  line_.push_back(link.shared_from_this());
  if (pace_.running() || std::exchange(flush_due_, true)) return;
  loop_.defer(lifetime_.guard([this] { flush(); }));
}

// One turn for each link that is in line. Returns the cells sent.
std::size_t Links::write_round(std::size_t most, std::size_t each, Link::Order order) {
  std::size_t sent = 0;
  for (std::size_t turns = line_.size(); turns > 0 && sent < most; --turns) {
    const auto link = std::move(line_.front());
    line_.pop_front();
    sent += link->write(std::min(each, most - sent), order);
    link->in_line_ = false;
    if (link->has_cells()) join_line(*link);
  }
  return sent;
}

// Those that have waited longest go first. They keep their places in line, or the links that are
// passed over would lose their turns for quiet cells.
std::size_t Links::write_bulk(std::size_t most) {
  std::vector<std::shared_ptr<Link>> waiting;
  std::ranges::copy_if(line_, std::back_inserter(waiting), &Link::has_bulk);
  std::ranges::stable_sort(waiting, {}, &Link::bulk_turn_);
  std::size_t sent = 0;
  for (const auto& link : waiting) {
    if (sent == most) break;
    const std::size_t fair = std::clamp(most / waiting.size(), kLimitedCellsPerTurn, kBatchCells);
    link->bulk_turn_ = ++bulk_turns_;
    sent += link->write(std::min(fair, most - sent), Link::Order::kBulkFirst);
  }
  return sent;
}

std::optional<Allowance<>> Links::allowance_for(std::uint64_t bandwidth) {
  if (bandwidth == 0) return std::nullopt;
  const Duration each = Duration(1s) * FrameStream::frame_size(1) / bandwidth + 1ns;
  return Allowance(each, std::max<std::int64_t>(kBurst / each, 4));
}

bool Links::pay_for_strangers_answer(std::size_t size) {
  if (!allowance_ || !strangers_answers_) return true;
  const Time now = loop_.now();
  // A short crowd is answered on credit, which holds cells up for half as long.
  if (strangers_answers_->wait(now) > kAnswersAhead) return false;
  const std::size_t cells = (size - 1) / FrameStream::frame_size(1) + 1;
  strangers_answers_->spend(now, cells);
  allowance_->spend(now, cells);
  return true;
}

void Links::flush() {
  flush_due_ = true;
  turn_began_ = loop_.now();
  Duration wait{};
  if (!allowance_) {
    write_round(SIZE_MAX, kBatchCells, Link::Order::kQuietFirst);
  } else {
    const std::size_t most = allowance_->left(turn_began_);
    // Quiet channels on every link go first, but leave a share for bulk. Links take turns, or one
    // that is never empty would keep the others from even answering a ping.
    const std::size_t quiet_share = most - (turn_of_eight_ + most) / 8;
    std::size_t sent = 0;
    const auto fill = [&](std::size_t share, const auto& write) {
      for (std::size_t before = SIZE_MAX; sent < share && std::exchange(before, sent) != sent;)
        sent += write(share - sent);
    };
    const auto quiet = [this](std::size_t room) {
      return write_round(room, kLimitedCellsPerTurn, Link::Order::kQuietOnly);
    };
    fill(quiet_share, quiet);
    fill(most, std::bind_front(&Links::write_bulk, this));
    fill(most, quiet);
    turn_of_eight_ = (turn_of_eight_ + sent) % 8;
    allowance_->spend(turn_began_, sent);
    wait = std::max(kTick, allowance_->wait(turn_began_));
  }
  keep_to_budget();
  flush_due_ = !line_.empty() && wait == 0ns;
  if (flush_due_) {
    loop_.defer(lifetime_.guard([this] { flush(); }));
  } else if (!line_.empty()) {
    pace_.start(wait, [this] { flush(); });
  }
}

}  // namespace lh
