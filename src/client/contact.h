#pragma once

#include "client/call.h"
#include "client/key_watch.h"
#include "client/visits.h"

namespace lh {

// One session with one service, from the visit that starts it to its end, with the calls that wait
// on it. It meets the service again whenever the session needs a circuit.
//
// A call is confirmed only on the host's word: the greeting for one call, and Promise or Opened for
// each of the others. One that waits can move to another session, unless a backend may have it. So
// where a service has other instances, a call asks for a promise before it opens a stream.
class Contact {
 public:
  Contact(Visits& visits, const Visitor& visitor);
  ~Contact();

  // It has no call and no stream, and can be kept for later or destroyed.
  Callback<> on_idle;
  // It has ended, and holds no stream. Destroy it.
  Callback<> on_over;
  // This session cannot serve that call, which has been removed from it.
  Callback<Call&> on_stranded;

  const Visitor& visitor() const { return visitor_; }
  bool takes_calls() const;
  // Whether more than one call has come.
  bool reused() const { return calls_taken_ > 1; }
  bool visiting() const { return visit_ != nullptr; }
  void add_evidence(const Call& call, CallEvidence& evidence);
  std::size_t streams() const { return tunnel_ ? tunnel_->streams() : 0; }
  Call* oldest_call() const { return calls_.empty() ? nullptr : calls_.front(); }

  void add(Call& call);
  // Also resets the call's stream, if it has one.
  void remove(Call& call);
  void attach(Call& call, std::unique_ptr<Pipe> pipe, ByteSpan to_socket, ByteSpan already_read);

 private:
  // Whether some of its bytes have left for the service.
  bool has_sent(const Call& call) const {
    return call.sent_early_ > 0 || (&call == first_ && early_ && !early_->sent().empty());
  }
  bool is_resuming() const { return tunnel_ && (visit_ || retry_.running()); }
  KeyWatch::Network watched_network();
  void met(Meeting& meeting);
  void open_promised(std::uint16_t port, ByteSpan sent);
  void note_instances(const Fetched& descriptor);
  void resume(Visit::Run if_draining);
  std::unique_ptr<Visit> revisit(Visit::Run if_draining, bool resumes = false);
  Bytes request_of(const Call& call) const;
  bool may_send_with_open() const;
  Fetched way_back() const;
  void resume_failed(const Failure& failure, Visit::Run if_draining);
  void stop_resuming();
  bool link_to_guard_is_full();
  bool may_hedge();
  void hedge_request();
  void seek_second_circuit();
  void leave_clogged_circuit();
  void move_to(Meeting& meeting);
  void settle_soon();
  void settle();
  void wind_up();
  void leave_superseded();
  void serve(Call& call);
  void ask(Call& call);
  void answered(bool promised);
  void open(Call& call, ByteSpan request);
  void opened(Call& call, OpenOutcome outcome);
  void confirm(Call& call);
  void turn_away(Call& call, Call::Event answer);
  void strand(Call& call);
  // Those that came later than `asked` are left, since the service may have changed in between.
  void judge_calls(Call::Event event, const Failure& failure, Time asked);
  Time now() const { return visits_.origin().loop().now(); }

  Visits& visits_;
  Visitor visitor_;
  std::unique_ptr<Visit> visit_;
  std::unique_ptr<ClientTunnel> tunnel_;
  // Only while the session resumes.
  std::shared_ptr<LateJoins> late_joins_;
  // For a session whose circuit works, but slowly.
  std::unique_ptr<Visit> second_visit_;
  // For one that is to replace it. Unlike a resume, it goes on when the old circuit speaks.
  std::unique_ptr<Visit> leaving_visit_;
  Hedger::Series second_circuits_;
  // On the link to its guard.
  Time queue_seen_ = Time::min();
  // The session's instance, and its entry in the descriptor by which it was last met.
  InstanceId instance_;
  Fetched home_;
  // It keeps the key that opened it, whatever becomes of the client's keyring.
  std::optional<DhKey> client_key_;
  // By the newest descriptor: a new visit could lead to another instance, and one that shares.
  bool has_others_ = false;
  bool shares_ = false;
  std::list<Call*> calls_;
  // One for each Ask that has had no answer, oldest first. Null if its call has left.
  std::list<Call*> asking_;
  // Those are all that the host has yet to acknowledge, and there is no stream.
  bool only_asking_ = false;
  // Until the visit ends.
  Call* first_ = nullptr;
  std::shared_ptr<EarlyData> early_;
  // The port that the host last said was open.
  std::optional<std::uint16_t> open_port_;
  // When the host last greeted, answered an Ask or confirmed an Open.
  Time confirmed_{};
  std::size_t calls_taken_ = 0;
  bool over_ = false;
  bool settling_ = false;
  KeyWatch keys_;
  Timer retry_;
  Lifetime lifetime_;
};

}  // namespace lh
