#include "backend/backend.h"

#include <algorithm>
#include <utility>

#include "backend/alias.h"
#include "runtime/deaf_listener.h"

namespace lh {
namespace {

constexpr Duration kBacklogPause = 5ms;
// Well inside the time that a client gives a connection.
constexpr Duration kLongestAwaited = 15s;

// A backend must never take a connection that was dropped for a visitor's empty stream.
std::unique_ptr<Dialling> dial(Loop& loop, const SocketAddress& address,
                               const std::optional<Endpoint>& source = std::nullopt) {
  return loop.dial(address, Dialling::Close::kWithReset, source);
}

}  // namespace

bool means_down(std::error_code error) {
  switch (error.value()) {
    case ECONNREFUSED:
    case ENOENT:
    case ENOTDIR:
    case EACCES:
    case EPROTOTYPE:
    case EHOSTUNREACH:
    case ENETUNREACH:
      return true;
    default:
      return false;
  }
}

bool means_no_room(std::error_code error) {
  constexpr std::array kErrors{EAGAIN, EMFILE, ENFILE, ENOBUFS, ENOMEM, EADDRNOTAVAIL};
  return std::ranges::count(kErrors, error.value()) > 0;
}

Backend::Backend(Loop& loop, SocketAddress address, std::optional<HostName> name,
                 std::shared_ptr<LoopCommons> commons)
    : loop_(loop),
      address_(std::move(address)),
      name_(std::move(name)),
      commons_(std::move(commons)),
      window_(commons_->window_of(address_)),
      next_probe_(loop) {
  probe();
}

Backend::Backend(Loop& loop, BuiltIn built_in)
    : loop_(loop), built_in_(std::move(built_in)), next_probe_(loop) {}

bool Backend::is_up() {
  if (!built_in_ && looks_.left(loop_.now()) > 0) look();
  return up_;
}

bool Backend::is_distant() const {
  const auto* endpoint = std::get_if<Endpoint>(&address_);
  return !built_in_ && unseen_ && endpoint != nullptr && !endpoint->is_loopback();
}

void Backend::move_to(const SocketAddress& address) {
  if (std::exchange(address_, address) != address) window_ = commons_->window_of(address);
}

void Backend::look() {
  looks_.spend(loop_.now());
  const auto is_seen = [this](const SocketAddress& it) { return loop_.seen_listening(it); };
  const auto named = std::ranges::find_if(named_, is_seen);
  if (named != named_.end()) move_to(*named);
  const bool seen = name_ ? named != named_.end() : is_seen(address_);
  if (seen) {
    unseen_ = false;
    set_up(true);
  } else if (up_ && !unseen_) {
    set_up(false);
  }
}

void Backend::probe() {
  // A probe that hangs is given up by the next.
  next_probe_.start(DialPatience::kMost, [this] { probe(); });
  if (probe_) {
    refusing_ = false;
    hear_nothing();
  }
  if (!name_) return try_address();
  probe_moves_ = 0;
  if (probe_) move_on(address_, probe_moves_);
  if (!named_.empty()) try_address();
  if (lookup_) return;
  lookup_.emplace(loop_, *name_).on_done = [this](std::vector<Endpoint> found) {
    lookup_.reset();
    std::ranges::transform(found, found.begin(), as_dialled);
    if (found.empty() || std::ranges::is_permutation(found, named_)) return;
    named_ = std::move(found);
    move_to(named_.front());
    unseen_ = true;
    probe_moves_ = 0;
    try_address();
  };
}

void Backend::try_address() {
  look();
  if (up_ && !unseen_) return next_probe_.stop();
  probe_ = dial(loop_, address_)->finish([this](std::error_code error) {
    probe_.reset();
    if (means_down(error) && move_on(address_, probe_moves_)) return try_address();
    probe_moves_ = 0;
    learn(error);
  });
}

bool Backend::move_on(const SocketAddress& failed, std::size_t& moves) {
  if (++moves >= named_.size()) return false;
  // Another dial may have moved on already.
  if (address_ != failed) return true;
  const auto at = std::ranges::find(named_, std::get<Endpoint>(failed)) - named_.begin();
  move_to(named_[(at + 1) % named_.size()]);
  unseen_ = true;
  return true;
}

void Backend::learn(std::error_code outcome) {
  if (outcome && !means_down(outcome)) return;
  silent_since_.reset();
  refusing_ =
      outcome == std::errc::connection_refused || outcome == std::errc::no_such_file_or_directory;
  if (outcome) return set_up(false);
  unseen_ = unseen_ || !up_;
  set_up(true);
}

// It may only have a full backlog, so it stays up for as long as a visitor would wait.
void Backend::hear_nothing() {
  if (!silent_since_) silent_since_ = loop_.now();
  if (unseen_ && loop_.now() - *silent_since_ >= kLongestDeafness) up_ = false;
  probe_soon();
}

void Backend::set_up(bool up) {
  up_ = up;
  if (!up) return probe_soon();
  silent_since_.reset();
  probe_.reset();
  next_probe_.stop();
}

void Backend::probe_soon() {
  if (!next_probe_.running()) next_probe_.start(DialPatience::kMost, [this] { probe(); });
}

BackendDial::BackendDial(std::shared_ptr<Backend> backend, Workers& workers, OpenFiles::Lease file,
                         const Caller& caller)
    : backend_(std::move(backend)),
      caller_(caller),
      workers_(workers),
      file_(std::move(file)),
      step_(backend_->loop_),
      limit_(backend_->loop_) {
  limit_.start(caller.awaits ? kLongestAwaited : kLongestDeafness,
               [this] { caller_.awaits ? on_failed(true) : review(); });
  const bool is_free = !backend_->is_distant() && !caller.max_dials;
  is_free && backend_->window_->is_clear(false) ? connect() : join_queue();
}

void BackendDial::join_queue() {
  const DialWindow::Terms terms{caller_.alias, backend_->is_distant(), caller_.max_dials};
  turn_.emplace(backend_->window_, backend_->loop_, terms, [this](Time at) {
    if (!is_wanted()) return on_failed(true);
    step_.start_at(tries_ > 0 ? at + kBacklogPause : at, [this] { connect(); });
  });
}

void BackendDial::review() {
  const Time end = backend_->window_->last_taken() + kLongestDeafness;
  if (backend_->loop_.now() >= end) return on_failed(true);
  limit_.start_at(end, [this] { review(); });
}

void BackendDial::connect() {
  if (backend_->built_in_) return step_.start(0s, [this] { call_built_in(); });
  address_ = backend_->address_;
  const auto source =
      caller_.dials_from_alias ? loopback_source(caller_.alias, address_) : std::nullopt;
  // Other dials wait for this one, and a worker would add two turns of the loop to it.
  if (turn_) return await(*dial(backend_->loop_, address_, source));
  workers_.compute(
      [&loop = backend_->loop_, address = address_, source] { return dial(loop, address, source); },
      lifetime_.guard([this](std::unique_ptr<Dialling> begun) { await(*begun); }));
}

void BackendDial::call_built_in() {
  ++tries_;
  auto pipe = backend_->built_in_(caller_.alias, caller_.client);
  if (!pipe) return wait();
  hand_over(std::move(pipe), {});
}

void BackendDial::await(Dialling& begun) {
  socket_ = begun.finish([this](std::error_code error) { connected(error); });
  dialled_ = backend_->loop_.now();
  step_.start(backend_->patience_.after(tries_++), [this] { time_out(); });
}

void BackendDial::connected(std::error_code error) {
  step_.stop();
  if (means_no_room(error)) return wait();
  if (means_down(error) &&
      (backend_->move_on(address_, moves_) || address_ != backend_->address_)) {
    return connect();
  }
  backend_->learn(error);
  if (error) return on_failed(!means_down(error));
  const bool is_distant = backend_->is_distant();
  const Duration measured = is_distant ? socket_->progress().round_trip : Duration();
  backend_->patience_.note(backend_->loop_.now() - dialled_, measured, is_distant);
  hand_over(pipe_of(std::move(socket_)), measured);
}

void BackendDial::hand_over(std::unique_ptr<Pipe> pipe, Duration round_trip) {
  backend_->window_->note_taken(backend_->loop_.now());
  if (turn_) turn_->note_success(round_trip);
  pipe->hold(std::move(file_));
  on_connected(std::move(pipe));
}

void BackendDial::time_out() {
  backend_->hear_nothing();
  if (!backend_->up_ && !backend_->refusing_) return on_failed(false);
  wait();
}

void BackendDial::wait() {
  socket_.reset();
  backend_->window_->note_loss(backend_->loop_.now());
  turn_ ? turn_->requeue() : join_queue();
}

}  // namespace lh
