#pragma once

#include "session/inbox.h"
#include "session/line.h"
#include "session/pipe.h"

namespace lh::session {

// Moves one stream's bytes between a pipe and the line. It has no send buffer: it reads only what
// the far side has room for, and only when the line can send it.
class Stream {
 public:
  class Owner {
   public:
    // Call `deliver`, or `collect`, soon. Neither comes again until then.
    virtual void wants_to_deliver(wire::StreamId stream) = 0;
    virtual void wants_to_collect(wire::StreamId stream, bool was_quiet) = 0;

   protected:
    ~Owner() = default;
  };

  // What a host's backend wrote before it reset is passed on even if that must wait for credit.
  Stream(wire::StreamId id, Owner& owner, Scheduler& scheduler, Line& line, SessionBudget& budget,
         bool of_host);

  void attach(std::unique_ptr<Pipe> pipe, ByteSpan to_pipe);
  bool attached() const { return pipe_ != nullptr; }
  // Bytes that were read before it was attached. If the line has no room, they wait for their turn.
  void send_early(ByteSpan data);

  // Asks the far side to hold back, if memory is short. Not before a host has said Opened.
  void mind_budget();

  // From the far side. False if that breaks the protocol.
  [[nodiscard]] bool take_data(ByteSpan data);
  [[nodiscard]] bool take_fin(bool wants_receipt);
  [[nodiscard]] bool take_question();
  [[nodiscard]] bool take_receipt();
  [[nodiscard]] bool take_credit(std::uint32_t bytes);
  // Hands over what the pipe will take at once, and ends without a word to the far side.
  void take_reset();
  // The same, but only once it is attached and the pipe has taken all that came, or has stalled.
  void reset_after_delivery();

  // Writes to the pipe, and gives credit for that.
  void deliver(Time now);
  // Reads once from the pipe into the line, through `scratch`.
  void collect(MutableBytes scratch);
  void reset();

  // False once the far side has nothing more to say or to hear.
  bool needs_line() const { return !cut_ && (!complete() || owes_receipt_); }
  // Whether what it holds is still to be written out if the session ends.
  bool outlives_line() const { return cut_ || complete(); }
  // Destroy it. That resets the pipe, unless it ended cleanly.
  bool over() const { return over_; }

 private:
  void want_delivery();
  void want_collection(bool was_quiet = false);
  bool complete() const { return sent_fin_ && got_fin_ && !awaits_receipt_; }
  std::size_t usable_credit() const { return credit_ - std::min(credit_, held_back_); }
  bool write_out();
  void pipe_failed();
  Delivery watch_delivery();
  void deliver_last_bytes();
  void answer_question();
  void pass_end();
  void settle();

  wire::StreamId id_;
  Owner& owner_;
  Line& line_;
  const bool of_host_;
  std::unique_ptr<Pipe> pipe_;
  Inbox inbox_;
  // Early bytes that found no room. They have had their credit.
  Bytes unsent_;
  Timer patience_;
  Timer end_timer_;
  bool end_overdue_ = false;
  std::size_t credit_ = kBaseWindow;
  std::size_t held_back_ = 0;
  bool sent_fin_ = false;
  bool got_fin_ = false;
  bool shut_down_ = false;
  bool awaits_receipt_ = false;
  bool owes_receipt_ = false;
  // The application has reset it. What it wrote before is still passed on, but never as a clean
  // end: once a write has taken the error, a read reports a plain end of file.
  bool failed_ = false;
  // The far side has reset it.
  bool cut_ = false;
  bool finished_ = false;
  bool evicted_ = false;
  bool over_ = false;
  bool pipe_full_ = false;
  bool delivery_wanted_ = false;
  bool collection_wanted_ = false;
};

}  // namespace lh::session
