#pragma once

#include "base/expiring.h"
#include "base/random.h"
#include "session/handshake.h"

// Early data: an application's first bytes wait at the rendezvous point for the host.
//
// They are secret once the host has erased the key that they were sealed to, which it does by its
// own clock, whatever any relay says. They arrive at most once, because they are record 0 of a
// session, every attempt that the client can still accept leads to that session, and no session is
// begun twice.
namespace lh {

// The client's side, for one visit.
class EarlyData {
 public:
  // `peek` gives what the application has sent so far. `may_leave` is asked later, on sealing.
  EarlyData(
      Scheduler& scheduler, std::function<Bytes()> peek,
      std::function<bool()> may_leave = [] { return true; })
      : scheduler_(scheduler),
        peek_(std::move(peek)),
        may_leave_(std::move(may_leave)),
        claimed_(scheduler.now()) {}

  // Call it once for each hello of the visit, and put the result in.
  std::optional<wire::Claim> claim();
  // The message for the rendezvous point, which must then be sent. Nothing unless this is the only
  // hello so far, it has a claim, and the key is the service's.
  std::optional<Bytes> seal(const ClientHandshake& handshake, const wire::EarlyKey& key);
  // The same for a blind hello, for which `claim` is not called: nothing if there has been another.
  std::optional<Bytes> seal_blind(const ClientHandshake& handshake, const wire::EarlyKey& key);
  // The host has refused, under seal and before any join, the one hello that could open it. The
  // visit goes on as if nothing had been sent.
  void take_back() { stamp_.reset(); }
  // What has been sealed, if anything.
  ByteSpan sent() const { return stamp_ ? ByteSpan(bytes_) : ByteSpan(); }
  // The host may have forgotten the claim, so no greeting can be trusted to name its session.
  bool stale() const;

 private:
  [[nodiscard]] bool take_request();

  Scheduler& scheduler_;
  std::function<Bytes()> peek_;
  std::function<bool()> may_leave_;
  Bytes bytes_;
  wire::ClaimId id_;
  Time claimed_;
  int hellos_ = 0;
  std::optional<wire::EarlyStamp> stamp_;
};

// One service's memory of which claim leads to which session. An entry costs about 200 bytes.
class Claims {
 public:
  explicit Claims(Scheduler& scheduler, std::size_t most = 65536)
      : scheduler_(scheduler), greetings_(scheduler, most) {}

  wire::EarlyStamp make_stamp() const;

  struct Entry {
    wire::Greeting greeting;
    // If not, the session must not be begun again.
    bool is_new = true;
    // Whether early data may be taken from this hello's circuit.
    bool takes_early = false;
  };
  // `fresh` is the greeting for a new session. Nothing if the early data went to another run of the
  // service, which may have delivered it.
  std::optional<Entry> enter(const wire::Claim& claim, const wire::Greeting& fresh);

 private:
  wire::EarlyStamp stamp_from(ByteSpan salt) const;

  Scheduler& scheduler_;
  Secret secret_ = Secret::generate();
  Expiring<wire::ClaimId, wire::Greeting> greetings_;
  // A later hello could not be recorded, so until then a first one may belong with it.
  Time deaf_until_ = Time::min();
};

// One introduction point's early keys: the present one, and for a moment the one before. They are
// replaced by the clock alone, so that a visitor learns nothing of other visits from them.
class EarlyKeys {
 public:
  EarlyKeys(Scheduler& scheduler, Random& random, const Secret& signer_seed = Secret::generate());

  // The key that the descriptor is to list for the point.
  DhKey intro_key() const { return link_key(signer_); }
  Secret signer_seed() const { return signer_.seed(); }
  wire::EarlyKey offer(const wire::EarlyStamp& stamp);
  const wire::KeeperId& keeper() const { return keeper_; }
  Callback<> on_replaced;

  // Whether a circuit's first payload is the early message of the visit with that claim.
  static bool marks(ByteSpan payload, const wire::ClaimId& claim);
  // For such a payload. Nothing unless it was sealed in that handshake, to a key that is still
  // here.
  std::optional<Bytes> open(ByteSpan payload, const HostHandshake& handshake) const;

 private:
  struct Key {
    DhKey secret;
    Time ends;
  };
  void replace();
  void plan();

  Scheduler& scheduler_;
  Random& random_;
  NodeKey signer_;
  const wire::KeeperId keeper_ = random_.draw<wire::KeeperId>();
  std::optional<Key> present_;
  std::optional<Key> former_;
  // Until then nobody can know a key, and replacing it need not wake an idle host.
  bool ever_offered_ = false;
  Timer timer_;
};

}  // namespace lh
