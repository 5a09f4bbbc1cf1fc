#pragma once

#include "base/time.h"
#include "crypto/blinding.h"
#include "crypto/dh.h"
#include "crypto/puzzle.h"
#include "wire/early.h"
#include "wire/extensions.h"
#include "wire/one_of.h"

// What clients and hosts say to an introduction point. See docs/protocol/introduction.md.
namespace lh::wire {

// Names one registration at one relay. A descriptor lists it, and only its host knows the secret.
using IntroToken = Tagged<struct IntroTokenRole, 16>;
IntroToken intro_token(const NodeId& relay, const Secret& secret);

struct ListedPoint {
  NodeId relay;
  IntroToken token;
  DhPublic key;
  LH_FIELDS(relay, token, key)
  bool operator==(const ListedPoint&) const = default;
};

// Stands for a token in all that is signed or sealed for a point at a seat.
IntroToken seat_token(const NodeId& relay, const BlindedKey& key);

// Drawn by the point and replaced often, so that work cannot be saved up.
using PuzzleSeed = Tagged<struct PuzzleSeedRole, 16>;

inline constexpr std::size_t kMostSealedIntroduction = 1536;
inline constexpr std::size_t kMostSealedRefusal = 128;
// A point calls a host unheard that owes it an answer, and says nothing for this long.
inline constexpr Duration kHostSilence = 3s;
// No introduction waits longer than this at a point for its outcome.
inline constexpr Duration kLongestIntroduction = 6s;
// From this age a point answers for a host that is alive and has not.
inline constexpr Duration kHostOverdue = 5s;
// A host has joined an introduction's rendezvous, or refused it, this long after the point had it.
inline constexpr Duration kLongestJoin = 7s;
// For a session that resumes, it goes on trying until then, and the client keeps the rendezvous.
inline constexpr Duration kLongestResumeJoin = 25s;

// Fewer late introductions than this at one point have met a slow path, and do not show that their
// host lacks room.
inline constexpr std::size_t kLeastCrowd = 5;

// No point keeps a registration for longer than this after its circuit has ended.
inline constexpr Duration kLongestLease = 3min;
// A visitor waits for the end of a lease that is no longer than this.
inline constexpr Duration kLongestShortLease = 12s;

struct Work {
  PuzzleSeed seed;
  puzzle::Solution solution;
  LH_FIELDS(seed, solution)
};

struct Introduce {
  IntroToken token;
  // Nothing on a first try. Work that is stale, false or used before counts as none.
  std::optional<Work> work;
  // The first message of the end-to-end handshake.
  Bytes sealed;
  Extensions<> extensions = greased();
  LH_FIELDS(token, work, sealed, extensions)
};

// What an introduction's work must solve.
Digest intro_challenge(const IntroToken& token, const PuzzleSeed& seed, ByteSpan sealed);

// From a host. Its reply is empty, and Register follows.
struct Attend {
  Extensions<> extensions;
  LH_FIELDS(extensions)
};

// To a seat: a lookup, and a blind hello for the service that it finds. Answered with RideReply.
struct Ride {
  // A DirectoryRequest, which must be GetDescriptor.
  Bytes lookup;
  Bytes sealed;
  Extensions<> extensions;
  LH_FIELDS(lookup, sealed, extensions)
};

// The body of ToIntroPoint.
using IntroRequest = OneOf<Kind<0, Introduce>, Kind<1, Attend>, Kind<2, Ride>>;
LH_MESSAGE(IntroRequest);

// To a client. The outcomes are IntroAccepted, IntroBusy, IntroGone and IntroUnheard. The
// handshake's reply is one of the last three, or IntroWaiting, which is followed by exactly one
// outcome. IntroRefused may follow IntroAccepted. After IntroGone or IntroUnheard a point may
// keep the circuit, to say IntroGone once if the lease ends, and IntroBack.
struct IntroWaiting {
  std::optional<EarlyKey> early_key;
  // The service is at work on a queue. A second introduction would only lengthen it.
  bool crowded = false;
  Extensions<> extensions = greased();
  LH_FIELDS(early_key, crowded, extensions)
};
struct IntroAccepted {
  Extensions<> extensions;
  LH_FIELDS(extensions)
};
struct IntroBusy {
  // For the next try at this same point. The seed is good for 20 s at least.
  PuzzleSeed seed;
  puzzle::Effort effort = 0;
  // The least pause before that try, with the time spent on the puzzle counted in.
  std::chrono::milliseconds retry_after{};
  // The host has the introduction and may yet join, so the client must leave that rendezvous.
  bool overdue = false;
  Extensions<> extensions;
  LH_FIELDS(seed, effort, retry_after, overdue, extensions)
};
struct IntroGone {
  enum class Why : std::uint8_t {
    // The host is there, and does not take this hello.
    kDeclined,
    kWithdrawn,
    // The token has neither a circuit nor a lease.
    kLapsed,
    kMaxValue = kLapsed,
  };
  Why why = Why::kDeclined;
  Extensions<> extensions;
  LH_FIELDS(why, extensions)
};
struct IntroRefused {
  // Sealed by the service, for this introduction alone.
  Bytes sealed;
  Extensions<> extensions;
  LH_FIELDS(sealed, extensions)
};
// On IntroUnheard: the host is answering, and this hello was held up on the way.
struct HeldUp {
  static constexpr ExtensionTag kTag = may_ignore(1);
};
// The host is registered but silent. It may be dead, or behind a long queue.
struct IntroUnheard {
  // Its circuit has ended, and its lease has not.
  bool broken = false;
  // And that lease is no longer than kLongestShortLease.
  bool short_lease = false;
  // It has lately answered late, so this is likelier a slow line than its end.
  bool slow = false;
  Extensions<> extensions;
  LH_FIELDS(broken, short_lease, slow, extensions)
};
// The host has registered or spoken again, so another introduction may reach it.
struct IntroBack {
  Extensions<> extensions;
  LH_FIELDS(extensions)
};
using IntroReply =
    OneOf<Kind<0, IntroWaiting>, Kind<1, IntroAccepted>, Kind<2, IntroBusy>, Kind<3, IntroGone>,
          Kind<4, IntroRefused>, Kind<5, IntroUnheard>, Kind<6, IntroBack>>;
LH_MESSAGE(IntroReply);

struct RideReply {
  // A DirectoryReply.
  Bytes lookup;
  // An IntroReply: IntroWaiting, after which all goes as at any point, or IntroGone.
  Bytes introduction;
  LH_FIELDS(lookup, introduction)
};
LH_MESSAGE(RideReply);

// A host has up to 2^credit introductions unanswered from one point.
using Credit = std::uint8_t;
inline constexpr Credit kMostCredit = 11;

// Takes the place of any earlier registration of the same token.
struct Register {
  Secret secret;
  Credit credit = 0;
  Extensions<> extensions = greased();
  LH_FIELDS(secret, credit, extensions)
};

inline constexpr std::string_view kSeatRegistrationLabel = "seat registration";

// In place of Register, to be sent the hellos that ride in lookups of the certificate's key.
struct RegisterAtSeat {
  lh::Certificate certificate;
  // Of the seat's token, by the certified key.
  Signature signature;
  // As in Serving. It does not take the place of a registration with a higher one.
  std::uint64_t revision = 0;
  Credit credit = 0;
  Extensions<> extensions;
  LH_FIELDS(certificate, signature, revision, credit, extensions)
};

// The last revision that this host has sealed. A seat that holds a higher one passes on no hello,
// since the service may have moved or become private.
struct Serving {
  std::uint64_t revision = 0;
  Extensions<> extensions;
  LH_FIELDS(revision, extensions)
};

// Late: it was too long on its way, to a host that has room.
enum class Verdict : std::uint8_t { kAccepted, kBusy, kGone, kLate, kMaxValue = kLate };

struct Answer {
  // A point numbers what it forwards on a circuit from 0.
  std::uint32_t number = 0;
  Verdict verdict = Verdict::kGone;
  LH_FIELDS(number, verdict)
};

// For an introduction that was accepted, and then could not be served.
struct LateRefusal {
  std::uint32_t number = 0;
  Bytes sealed;
  LH_FIELDS(number, sealed)
};

// Behind: introductions have lately had to wait. Full: and no more credit will come soon.
enum class Load : std::uint8_t { kCalm, kBehind, kFull, kMaxValue = kFull };

// Each answer gives its credit back.
// On Answers: the host has room and a quicker way to another point, so visitors should go there.
struct Detour {
  static constexpr ExtensionTag kTag = may_ignore(1);
};

struct Answers {
  Credit credit = 0;
  Load load = Load::kCalm;
  std::vector<Answer> answers;
  std::vector<LateRefusal> refusals;
  // The service is stopping, and takes only hellos that resume its sessions.
  bool withdrawn = false;
  Extensions<> extensions;
  LH_FIELDS(credit, load, answers, refusals, withdrawn, extensions)
};

// What the point is to give visitors from now on, for at most kEarlyKeyLife.
struct EarlyOffer {
  std::optional<EarlyKey> key;
  Extensions<> extensions;
  LH_FIELDS(key, extensions)
};
// Asks whether the circuit still works. The point answers with Hearing.
struct Probe {
  Extensions<> extensions;
  LH_FIELDS(extensions)
};
using FromHost = OneOf<Kind<0, Register>, Kind<1, Answers>, Kind<2, EarlyOffer>,
                       Kind<3, RegisterAtSeat>, Kind<4, Serving>, Kind<5, Probe>, LaterKinds>;
LH_MESSAGE(FromHost);

struct Registered {
  Extensions<> extensions = greased();
  LH_FIELDS(extensions)
};

struct Forwarded {
  // Verified by the point.
  puzzle::Effort effort = 0;
  // How long the point has held it.
  std::uint16_t waited_ms = 0;
  Bytes sealed;
  LH_FIELDS(effort, waited_ms, sealed)
};

struct Introductions {
  // How many more are waiting for a credit.
  std::uint16_t waiting = 0;
  // Since the point sent Registered, by which the host can tell how long this was on its way.
  std::uint32_t clock_ms = 0;
  std::vector<Forwarded> forwarded;
  // Told busy since the last of these, for the host's operator.
  std::uint16_t turned_away = 0;
  Extensions<> extensions;
  LH_FIELDS(waiting, clock_ms, forwarded, turned_away, extensions)
};

// The host has been silent for so long that another instance may take over, or has now been heard
// again.
struct Hearing {
  bool heard = false;
  Extensions<> extensions;
  LH_FIELDS(heard, extensions)
};
using ToHost = OneOf<Kind<0, Registered>, Kind<1, Introductions>, Kind<2, Hearing>, LaterKinds>;
LH_MESSAGE(ToHost);

}  // namespace lh::wire
