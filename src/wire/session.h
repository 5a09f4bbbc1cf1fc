#pragma once

#include <chrono>

#include "base/confirmed.h"
#include "crypto/blinding.h"
#include "crypto/noise.h"
#include "wire/cell.h"
#include "wire/early.h"
#include "wire/hop.h"
#include "wire/intro.h"

// What a client and a service say to each other, end to end. See docs/protocol/session.md.
namespace lh::wire {

inline constexpr std::string_view kSessionPrologue = "lanternhouse session 3";

// The three handshake messages, as the relays see them. Each has one size whatever it holds.
// A reader takes a longer one too, since a later feature may need more room.
inline constexpr std::size_t kHelloSize = 256 + noise::kKemKeyOverhead;
inline constexpr std::size_t kGreetingSize = 192 + noise::kKemReplyOverhead;
inline constexpr std::size_t kRefusalSize = 64;

using SessionId = Tagged<struct SessionRole, 16>;

// Names a session, and lets its client prove that it owns it.
struct Ticket {
  SessionId id;
  Secret secret;
  LH_FIELDS(id, secret)
};

struct Resume {
  SessionId id;
  // Good for one handshake only.
  Secret proof;
  LH_FIELDS(id, proof)
};

// The payload of the client's handshake message.
struct Hello {
  NodeId rendezvous;
  Cookie cookie;
  std::uint16_t port = 0;
  std::optional<Resume> resume;
  // Never together with `resume`.
  std::optional<Claim> claim;
  // That of the descriptor which listed the point. It tells the host when it may forget the hello.
  // A blind hello has `minute_of` its network time here, since its key cannot be replaced.
  std::optional<Period> period;
  // The rendezvous point's handshake key. If the host looked it up, a visitor could tell which
  // roster it has, and so which relay serves it the roster.
  DhPublic rendezvous_key;
  Extensions<> extensions = greased();
  LH_FIELDS(rendezvous, cookie, port, resume, claim, period, rendezvous_key, extensions)
};
LH_MESSAGE(Hello);

inline Period minute_of(WallTime time) {
  return Period{static_cast<std::uint64_t>(time.time_since_epoch() / 1min)};
}

enum class Greeted : std::uint8_t {
  // The host has kept room for one stream, so the application can be answered now.
  kPortOpen,
  kPortClosed,
  kResumed,
  // The port is open, but only an Open can tell whether there is room.
  kPortCrowded,
  kMaxValue = kPortCrowded,
};

// The payload of the service's reply. The ticket of a resumed session stays as it was.
struct Greeting {
  Greeted verdict = Greeted::kPortClosed;
  Ticket ticket;
  // Of the point that the hello came by.
  KeeperId keeper;
  Extensions<> extensions = greased();
  LH_FIELDS(verdict, ticket, keeper, extensions)
};
LH_MESSAGE(Greeting);

// The service's answer, over the introduction circuit, when it will not come to the rendezvous.
struct Refusal {
  enum class Reason : std::uint8_t {
    kBusy,
    kRendezvousFailed,
    kKeyRejected,
    kUnknownSession,
    // Another instance serves, which the visitor's descriptor may not yet list.
    kStandingBy,
    kMaxValue = kStandingBy,
  };
  Reason reason = Reason::kBusy;
  // With kBusy, and the pause with kStandingBy too.
  std::uint32_t effort = 0;
  std::chrono::milliseconds retry_after{};
  Extensions<> extensions;
  LH_FIELDS(reason, effort, retry_after, extensions)
};
LH_MESSAGE(Refusal);

// The front of every payload once it is opened. Frames follow it, if it is a record.
struct SessionHeader {
  enum class Kind : std::uint8_t {
    kRecord,
    kAck,
    kGoodbye,
    // An acknowledgement on one of two circuits, whose `number` counts the records that came by it.
    kStripeAck,
    kMaxValue = kStripeAck,
  };
  Kind kind = Kind::kAck;
  // How many times the client has moved to a new circuit.
  std::uint32_t epoch = 0;
  // How many records the sender has received, and the number of this one, both modulo 2^32.
  std::uint32_t received = 0;
  std::uint32_t number = 0;
  LH_FIELDS(kind, epoch, received, number)
};
LH_MESSAGE(SessionHeader);

inline constexpr std::size_t kSessionHeaderSize = 13;
inline constexpr std::size_t kRecordSize = kPayloadSize - kTagSize - kSessionHeaderSize;

// Counted from 0 by the client, and never used twice in a session.
enum class StreamId : std::uint32_t {};

namespace frame {

// The rest of the record is zero.
struct Padding {};
// Followed by `size` bytes.
struct Data {
  StreamId stream{};
  std::uint16_t size = 0;
  LH_FIELDS(stream, size)
};
struct Open {
  StreamId stream{};
  std::uint16_t port = 0;
  // The client's application is waiting to hear the outcome.
  bool awaited = false;
  LH_FIELDS(stream, port, awaited)
};
struct Opened {
  StreamId stream{};
  LH_FIELDS(stream)
};
struct Refused {
  StreamId stream{};
  // The port is open, but the host or its backend has no room.
  bool busy = false;
  LH_FIELDS(stream, busy)
};
// The other side may send this many more bytes.
struct Credit {
  StreamId stream{};
  std::uint32_t bytes = 0;
  LH_FIELDS(stream, bytes)
};
// The clean end of the sender's direction.
struct Fin {
  StreamId stream{};
  bool wants_receipt = false;
  LH_FIELDS(stream, wants_receipt)
};
struct Reset {
  StreamId stream{};
  LH_FIELDS(stream)
};
// Asks for a Receipt up to that offset, without ending the client's direction.
struct Question {
  StreamId stream{};
  std::uint64_t offset = 0;
  LH_FIELDS(stream, offset)
};
// What became of the other side's bytes before that offset, or with kLost of those after it.
struct Receipt {
  StreamId stream{};
  ReadState reading = ReadState::kRead;
  std::uint64_t offset = 0;
  LH_FIELDS(stream, reading, offset)
};
// Asks the host to promise a stream to that port, as a greeting does. No backend hears of it, so
// the client is still free to take its application to another instance.
struct Ask {
  std::uint16_t port = 0;
  // An application is waiting for the answer. If not, the promise is for the next that comes.
  bool awaited = false;
  LH_FIELDS(port, awaited)
};
// One for each Ask, in order.
struct Promise {
  bool given = false;
  LH_FIELDS(given)
};
// Means nothing, but its record must be acknowledged.
struct Ping {};
// The client is to open no more streams, and to say goodbye after its last.
struct Drain {};
// The directories may lead to another host, so the client is to resume by these points. An empty
// list takes that back.
struct WayBack {
  std::vector<ListedPoint> points;
  bool is_private = false;
  LH_FIELDS(points, is_private)
  bool operator==(const WayBack&) const = default;
};

}  // namespace frame

// Frames have no extensions: a later release adds a skippable kind.
using Frame =
    OneOf<Kind<0, frame::Padding>, Kind<1, frame::Data>, Kind<2, frame::Open>,
          Kind<3, frame::Opened>, Kind<4, frame::Refused>, Kind<5, frame::Credit>,
          Kind<6, frame::Fin>, Kind<7, frame::Reset>, Kind<8, frame::Receipt>, Kind<9, frame::Ping>,
          Kind<10, frame::Drain>, Kind<11, frame::WayBack>, Kind<12, frame::Question>,
          Kind<13, frame::Ask>, Kind<14, frame::Promise>, LaterKinds>;
LH_MESSAGE(Frame);

inline constexpr std::size_t kDataHeaderSize = 7;

// A skippable frame with no body. The client promises to forget, whenever it moves to a new
// circuit, the records that came out of order. So the host may then take back those that it still
// holds.
inline constexpr std::uint8_t kPurgeKind = 130;

// The bodies of two more skippable frames. They are not among Frame's kinds, since a reader must
// step over one that does not decode, as release 0.4.1 does. See docs/protocol/keys.md.

// Asks the host to show that it has that period's signing key.
struct KeyChallenge {
  static constexpr std::uint8_t kKind = 128;
  Period period{};
  // The transcript of the handshake in which the client was given its ticket.
  Digest handshake;
  LH_FIELDS(period, handshake)
};
LH_MESSAGE(KeyChallenge);

struct KeyProof {
  static constexpr std::uint8_t kKind = 129;
  lh::Certificate certificate;
  std::optional<GenerationProof> generation;
  // The certificate's signer's, of the challenge.
  Signature signature;
  LH_FIELDS(certificate, generation, signature)
};
LH_MESSAGE(KeyProof);

}  // namespace lh::wire
