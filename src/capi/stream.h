#pragma once

#include "capi/byte_queue.h"
#include "capi/object.h"
#include "crypto/dh.h"
#include "session/pipe.h"

namespace lh::capi {

// What a socket is between a daemon and a program: a bounded buffer each way, and how each ended.
class Stream final : public Object, public std::enable_shared_from_this<Stream> {
 public:
  // A visitor's, and a service's.
  explicit Stream(std::shared_ptr<Hub> hub) : Object(std::move(hub)) {}
  Stream(std::shared_ptr<Hub> hub, const std::optional<DhPublic>& client)
      : Object(std::move(hub)), of_service_(true), client_(client) {}

  // For the application. lanternhouse.h describes them.
  const std::optional<DhPublic>& client() const { return client_; }
  int await_open(const Deadline& deadline);
  std::ptrdiff_t read(MutableBytes into, const Deadline& deadline);
  std::ptrdiff_t write(ByteSpan bytes, const Deadline& deadline);
  void shut_down();
  int flush(const Deadline& deadline);
  // How many have that fate or a better one.
  std::uint64_t bytes_up_to(Fate fate) const;
  void mark_read(std::uint64_t bytes);
  void close();
  void reset();
  void abandon() override;

  // For the loop. What has been written, and not yet read from its pipe.
  Bytes unsent(std::size_t most) const;
  // Once. The session already holds `sent_early` of those.
  std::unique_ptr<Pipe> open_pipe(Scheduler& scheduler, std::size_t sent_early,
                                  std::shared_ptr<void> kept = nullptr);
  void fail(const Problem& problem);
  bool was_reset() const;
  // On the loop, after the application has done something. Only the loop touches it.
  Callback<> on_change;

 private:
  class OwnPipe;

  void wake_loop(const Lock& lock);
  void ask(const Lock& lock);
  void cut(const Lock& lock);
  bool has_left_unread(const Lock& lock) const { return is_closed(lock) && !in_.empty(); }
  // Cuts it. But a node's close has a time limit, and so can first wait for the end's receipt.
  void refuse_unread(const Lock& lock);
  void give_up(const Lock& lock);
  int report_problem(const Lock& lock);
  Confirmed receipts() const;
  void count_delivery(const Lock& lock);
  // As in Confirmed.
  std::uint64_t last_offset() const { return written_ + (wrote_end_ ? 1 : 0); }

  const bool of_service_ = false;
  const std::optional<DhPublic> client_;
  ByteQueue in_;
  ByteQueue out_;
  bool open_ = false;
  bool got_end_ = false;
  bool wrote_end_ = false;
  bool closed_by_node_ = false;
  // The application has left, and its peer gets a reset once `out_` is empty.
  bool cut_ = false;
  std::optional<Problem> problem_;
  // The application has heard of that, or has caused it.
  bool knows_problem_ = false;
  // What it has taken from `in_`, and how much of that it may be said to have read.
  std::uint64_t taken_ = 0;
  std::uint64_t marked_ = UINT64_MAX;
  std::uint64_t written_ = 0;
  // The offset that a flush awaits, and the one that has been asked about.
  std::uint64_t flushing_ = 0;
  std::uint64_t question_ = 0;
  Confirmed confirmed_;
  // The loop is to be woken once `in_` holds no more than this.
  std::optional<std::size_t> awaited_level_;
  bool waking_ = false;
  bool counts_as_undelivered_ = false;
};

}  // namespace lh::capi
