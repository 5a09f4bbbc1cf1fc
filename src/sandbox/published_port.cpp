#include "sandbox/published_port.h"

#include <sys/socket.h>

#include "base/error.h"
#include "base/log.h"
#include "base/polling.h"
#include "door/addresses.h"
#include "linux/raw_address.h"
#include "linux/system_socket.h"
#include "sandbox/furnishing.h"
#include "sandbox/host_pipe.h"
#include "sandbox/program_streams.h"

namespace lh {
namespace {

constexpr Duration kLookEvery = 100ms;
constexpr std::uint16_t kFirstSourcePort = 32768;
// For the kernel to give up all that the program left in a socket.
constexpr int kMostLooksForEnd = 20;
// Further visitors stay in the backlog outside, where the host sees them. That is half the size of
// the program's, or this many.
constexpr std::size_t kMostWaiting = 16;
constexpr std::size_t kLeastBacklog = 64;

}  // namespace

struct PublishedPort::Visit {
  std::array<OpenFiles::Lease, 2> files;
  std::unique_ptr<Socket> host;
  Endpoint source;
  // While the program has no room for it.
  PollPauses pauses;
  std::unique_ptr<Socket> dialling;
  std::optional<Pump> pump;
  // Once the program has ended: how far its answer had got, and since when.
  std::optional<std::uint64_t> taken;
  Time stalled_since;
  // Once that has lasted too long: whether the pump holds all the rest.
  bool is_kept = false;
  int looks_for_end = 0;
  // The pump owns it.
  int host_descriptor = -1;
};

PublishedPort::PublishedPort(SystemLoop& loop, const Enclosure& enclosure, std::uint16_t port,
                             const SocketAddress& outside)
    : loop_(loop),
      enclosure_(enclosure),
      inside_{any_loopback_port().ip, port},
      diagnostics_(enclosure.open_diagnostics()),
      readers_(loop, [&enclosure] { return enclosure.open_diagnostics(); }),
      listener_(reserve_port(loop, outside, [this](auto socket) { admit(std::move(socket)); })) {
  follow();
}

PublishedPort::~PublishedPort() = default;

Outflow PublishedPort::wind_up() {
  Outflow all = Outflow::kDelivered;
  std::erase_if(visits_, [&](Visit& visit) {
    const Outflow sending = visit.pump->wind_up(Splice::kFar);
    const std::uint64_t taken = visit.pump->passed(Splice::kFar);
    if (std::exchange(visit.taken, taken) != taken || sending != Outflow::kAwaitsReader) {
      visit.stalled_since = loop_.now();
    }
    // Or any visitor could keep a server that has ended from being started again.
    if (!visit.is_kept && loop_.now() - visit.stalled_since > kLongestQuiet) keep_for_client(visit);
    const bool dropped = !visit.is_kept && visit.looks_for_end > kMostLooksForEnd;
    if (!dropped && !visit.is_kept) all = std::max(all, sending);
    dropped_any_ |= dropped;
    return dropped;
  });
  return all;
}

void PublishedPort::keep_for_client(Visit& visit) {
  const std::size_t held = visit.pump->held(Splice::kFar);
  const auto rest = visit.pump->rest_from(Splice::kFar, room_);
  const std::size_t more = visit.pump->held(Splice::kFar) - held;
  room_ -= std::min(room_, more);
  if (more == 0) ++visit.looks_for_end;
  // With no end, a process that the program left behind holds the connection, or has reset it.
  visit.is_kept = rest && (rest->is_whole || visit.looks_for_end > kMostLooksForEnd);
}

Fate PublishedPort::hand_over(const Path& state) {
  Fate fate = Fate::kRead;
  for (Visit& visit : visits_) {
    if (!visit.is_kept || visit.pump->wind_up(Splice::kFar) == Outflow::kDelivered) continue;
    const auto rest = visit.pump->rest_from(Splice::kFar, AnswerFinisher::kMostBytes);
    dropped_any_ |= !rest;
    if (rest && !leave_to_client(state, visit.host_descriptor, *rest)) return Fate::kLost;
    fate = Fate::kInDoubt;
  }
  return dropped_any_ ? Fate::kLost : fate;
}

// A server that listens on `localhost` may take either address.
std::optional<std::size_t> PublishedPort::find_program() {
  for (Endpoint address : {any_loopback_port(), *Endpoint::parse("[::1]:0")}) {
    address.port = inside_.port;
    const auto backlog = backlog_limit(diagnostics_.get(), address);
    if (!backlog) continue;
    inside_ = address;
    return backlog;
  }
  return std::nullopt;
}

void PublishedPort::follow() {
  next_look_.start(kLookEvery, [this] { follow(); });
  const auto backlog = find_program();
  if (deaf_.is_due(loop_.now())) look_at_backlog();
  if (!backlog || deaf_.has_hung()) return listener_->stop_listening();
  try {
    listener_->listen_again();
    listen(listener_->descriptor(), static_cast<int>(std::max(*backlog / 2, kLeastBacklog)));
    pace_visitors();
    warned_ = false;
  } catch (const Error& error) {
    if (!std::exchange(warned_, true)) log::warning("{}", error.what());
  }
}

// The host cannot see this, since its connections have been accepted here.
void PublishedPort::look_at_backlog() {
  const auto kernel = [this] { return FileDescriptor(enclosure_.open_diagnostics()); };
  unattended_ = unattended_callers_at(kernel(), inside_);
  // Another worker may be well, and would have no way to show it once the port was closed.
  if (unattended_ > 0 && may_have_idle_listener(kernel(), inside_)) unattended_ = 0;
  const bool had_hung = deaf_.has_hung();
  deaf_.note(loop_.now(), unattended_ > 0 && !is_any_attended() ? unattended_ : 0, joined_);
  if (deaf_.has_hung() && !had_hung) {
    log::warning("port {} has accepted no connection for a minute, so it is closed until it does",
                 inside_.port);
  }
}

void PublishedPort::pace_visitors() {
  const bool has_room = waiting_.size() < kMostWaiting && loop_.files().left() >= 2;
  has_room ? listener_->resume() : listener_->pause();
}

void PublishedPort::admit(std::unique_ptr<Socket> socket) {
  OpenFiles& files = loop_.files();
  const std::optional<Endpoint> host = socket->remote();
  Visit& visit = waiting_.emplace_back();
  visit.source =
      visitor_address(host ? load<std::uint32_t>(ByteSpan(host->ip).last(4)) : random_());
  visit.files = {files.take(), files.take()};
  visit.host = std::move(socket);
  visit.host->reset_on_close(true);
  visit.host->when_broken([this, place = std::prev(waiting_.end())] {
    if (!place->dialling && was_cut(*place->host)) waiting_.erase(place);
  });
  dial_next();
}

// One at a time. If handshakes overlap while the backlog fills, the kernel completes some for the
// caller alone, and the program never hears of them.
void PublishedPort::dial_next() {
  pace_visitors();
  if (waiting_.empty() || waiting_.front().dialling) return;
  // A server may open its two listeners one after the other.
  if (!inside_.is_v4()) find_program();
  Visit& visit = waiting_.front();
  Endpoint source = inside_.is_v4() ? visit.source : as_6to4(visit.source);
  // A new one each time, since the last may lead to a worker that is stuck.
  source.port = kFirstSourcePort + random_.below(UINT16_MAX - kFirstSourcePort);
  if (is_backlog_full(diagnostics_.get(), inside_, source)) {
    return next_dial_.start(visit.pauses.next(), [this] { dial_next(); });
  }
  const int opened = enclosure_.open_socket(inside_.is_v4() ? AF_INET : AF_INET6, SOCK_STREAM);
  if (!inside_.is_v4()) set_option(opened, IPPROTO_IP, IP_FREEBIND, 1);
  visit.dialling =
      dial_on(loop_, opened, inside_, source, readers_)->finish([this](std::error_code error) {
        join(error);
      });
}

void PublishedPort::join(std::error_code error) {
  const auto place = waiting_.begin();
  if (error == std::errc::address_in_use) {
    place->dialling.reset();
    return next_dial_.start(place->pauses.next(), [this] { dial_next(); });
  }
  if (error) {
    waiting_.erase(place);
    return dial_next();
  }
  visits_.splice(visits_.end(), waiting_, place);
  ++joined_;
  auto program = pipe_of(std::move(place->dialling));
  program->ask(0);
  place->host_descriptor = descriptor_of(*place->host);
  auto outside = host_pipe(loop_, std::move(place->host));
  Pump& pump = place->pump.emplace(loop_, std::move(outside), std::move(program));
  pump.on_ended = [this, place](bool /*clean*/) {
    // A server that takes one at a time now turns to the next, whose end waits on our seeing that.
    const auto next = std::next(place);
    if (next != visits_.end()) next->pump->expect_reading();
    visits_.erase(place);
    pace_visitors();
  };
  pump.open();
  dial_next();
}

}  // namespace lh
