#pragma once

#include "client/call_verdict.h"
#include "directory/descriptor.h"
#include "proxy/dialect.h"
#include "wire/session.h"

namespace lh {

class Contact;
class Calls;
class Visits;

// One application's request for a stream, until it is attached. Destroying it before then gives it
// up, and stops the visit if nobody else waits for it. Exactly one callback comes within 30 s.
class Call {
 public:
  ~Call();

  // Call `attach` inside this, or destroy the call.
  Callback<> on_open;
  Callback<const Failure&> on_failed;

  // What the application has given so far, if that may leave before the service has answered.
  std::function<Bytes()> early_bytes;
  // Inside either callback: how many of those have left with the stream's Open.
  std::size_t sent_early() const { return sent_early_; }

  // Joins the stream to the application, as Tunnel::attach does. The call is then of no further
  // use.
  void attach(std::unique_ptr<Pipe> pipe, ByteSpan to_socket = {}, ByteSpan already_read = {});

 private:
  friend class Contact;
  friend class Calls;
  using Event = CallEvidence::Event;

  Call(Visits& visits, const Destination& destination);
  CallEvidence evidence(Event event, const std::optional<Failure>& visit = std::nullopt) const;
  std::optional<Failure> error(const CallEvidence& evidence) const;
  // Fails it, if that is the verdict. It may then have been destroyed.
  void judge(Event event, const std::optional<Failure>& visit = std::nullopt);
  void review();
  bool unserved() const { return !stream_ && !asking_ && !held_; }

  Visits& visits_;
  Destination destination_;
  Time made_;
  Contact* contact_ = nullptr;
  std::optional<wire::StreamId> stream_;
  // It waits for the host's promise.
  bool asking_ = false;
  // What is to be done with it once the host's keys are confirmed.
  Task held_;
  // A backend may have it, so it can go to no other session.
  bool committed_ = false;
  std::size_t sent_early_ = 0;
  // The instance of the last session that it left.
  std::optional<InstanceId> left_;
  // Sessions that have been tried.
  int contacts_ = 0;
  Timer deadline_;
};

}  // namespace lh
