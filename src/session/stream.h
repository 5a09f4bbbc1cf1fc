#pragma once

#include "session/inbox.h"
#include "session/line.h"
#include "session/read_ahead.h"
#include "session/splice.h"
#include "session/watchdog.h"

namespace lh::session {

// A stream that has less than this to send at a time goes ahead of the others.
inline constexpr std::size_t kQuietRead = 4 << 10;

// Moves one stream's bytes between a pipe and the line, which are the near and far sides of its
// Splice. But for a ReadAhead, it reads only what the far side has room for, and only when the line
// can send it.
class Stream final : private StreamSide {
 public:
  class Owner {
   public:
    // Call `deliver`, or `collect`, soon. Neither comes again until then.
    virtual void wants_to_deliver(wire::StreamId stream) = 0;
    virtual void wants_to_collect(wire::StreamId stream, Lane lane) = 0;

   protected:
    ~Owner() = default;
  };

  Stream(wire::StreamId id, Owner& owner, Scheduler& scheduler, Line& line, SessionBudget& budget,
         Side side);

  void attach(std::unique_ptr<Pipe> pipe, ByteSpan to_pipe);
  bool attached() const { return pipe_ != nullptr; }
  // Bytes that were read before it was attached. If the line has no room, they wait for their turn.
  void send_early(ByteSpan data);
  // Queues them whatever room the line has. They must be within the stream's credit.
  void send_now(ByteSpan data);

  // Asks the far side to hold back, if memory is short. Not before a host has said Opened.
  void mind_budget();

  // From the far side. False if that breaks the protocol.
  [[nodiscard]] bool take_data(ByteSpan data);
  [[nodiscard]] bool take_fin(bool wants_receipt);
  [[nodiscard]] bool take_question(std::uint64_t offset);
  [[nodiscard]] bool take_reading(ReadState reading, std::uint64_t offset);
  [[nodiscard]] bool take_credit(std::uint32_t bytes);
  // No more will come from the far side, which needs no word. The pipe gets all that came, and then
  // a reset. With no pipe, and none expected, the stream is simply over.
  void cut(bool expects_reader);
  // Whether a byte or the end has come.
  bool has_received() const { return received_ > 0 || !expects_data(); }

  // Writes to the pipe, and gives credit for that.
  void deliver(Time now);
  // Reads once from the pipe into the line, through `scratch`.
  void collect(MutableBytes scratch);
  // It waits for the line, or for credit while its own bytes are still on their way.
  bool waits_for_path() const;
  // Reads up to that much more meanwhile.
  void read_ahead(SessionBudget& budget, std::size_t most);
  // It sends one short message after another, as a call, a chat or a terminal does.
  bool is_conversation() const;
  void reset();

  // False once the far side has nothing more to say or to hear.
  bool needs_line() const {
    return !is_cut() && (!complete() || told_.is_pending(their_question_));
  }
  // Whether what it holds is still to be written out if the session ends.
  bool outlives_line() const { return is_cut() || complete(); }
  // The far side has reset it, or is gone.
  bool is_cut() const { return splice_.is_broken(kFar); }
  // Destroy it. That resets the pipe, unless it ended cleanly.
  bool over() const { return over_; }

 private:
  using enum Splice::End;

  // The far side, as the splice sees it.
  void shut_down_writing() override;
  void finish() override {}
  Delivery delivery() const override;
  bool is_sending() const override { return false; }
  bool passes_on() const override { return true; }
  void ask(std::uint64_t offset) override;
  Confirmed confirmed() const override { return heard_; }
  std::uint64_t question() const override { return their_question_; }

  void want_delivery();
  void want_collection(Lane lane = Lane::kBulk);
  bool of_host() const { return side_ == Side::kHost; }
  bool expects_data() const { return splice_.receiving(kFar).is<receiving::Open>(); }
  bool complete() const;
  std::size_t usable_credit() const { return credit_ - std::min(credit_, held_back_); }
  bool pauses_for_receipt(Time now);
  void write_out();
  Transfer read_pipe(MutableBytes into);
  void read_once(MutableBytes scratch);
  void take_read_failure(Transfer::Status status);
  void drop_input();
  void answer_question();
  void volunteer_receipt();
  void send_receipt(const Confirmed& confirmed, Duration delay = {});
  void settle();

  wire::StreamId id_;
  Owner& owner_;
  Line& line_;
  const Side side_;
  std::unique_ptr<Pipe> pipe_;
  // Null until it has had to wait.
  std::unique_ptr<ReadAhead> ahead_;
  Inbox inbox_;
  Splice splice_;
  // Early bytes that found no room. They have had their credit.
  Bytes unsent_;
  std::size_t credit_ = kBaseWindow;
  // Line::queued after its last bytes, and the most records that any of them have been behind.
  std::uint32_t last_queued_ = 0;
  std::uint32_t longest_flight_ = 0;
  std::size_t held_back_ = 0;
  std::uint64_t received_ = 0;
  // The offset that each side has asked about, and the receipts that it has been sent.
  std::uint64_t our_question_ = 0;
  Confirmed heard_;
  std::uint64_t their_question_ = 0;
  Confirmed told_;
  // While later bytes wait for the answer to a question.
  struct Pause {
    // The reader's last progress, or the start of the next pause.
    Time since;
    Duration length;
    std::size_t unread;
  };
  std::optional<Pause> pause_;
  // Reads in a row that have filled no record, up to a conversation's.
  std::uint8_t short_reads_ = 0;
  bool over_ = false;
  bool pipe_full_ = false;
  bool delivery_wanted_ = false;
  bool collection_wanted_ = false;
};

}  // namespace lh::session
