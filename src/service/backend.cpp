#include "service/backend.h"

#include <algorithm>
#include <utility>

namespace lh {
namespace {

constexpr Duration kProbeGap = 2s;
constexpr Duration kSlowDial = 500ms;
constexpr Duration kLongestDial = 7s;
constexpr Duration kBacklogPause = 25ms;

// As opposed to the host having run out of something, or the backend being slow.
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

// The last eighth of the files is not for visitors, who could otherwise leave none for guards, the
// state folder or a look at another service's backend.
bool is_reserved(const Loop& loop, const Dialling& dialling) {
  return dialling.files_before() >= loop.open_file_limit() / 8 * 7;
}

// A backend must never take a connection that was dropped for a visitor's empty stream.
std::unique_ptr<Dialling> dial(Loop& loop, const SocketAddress& address) {
  return loop.dial(address, Dialling::Close::kWithReset, std::nullopt);
}

}  // namespace

Backend::Backend(Loop& loop, SocketAddress address)
    : loop_(loop), address_(std::move(address)), next_probe_(loop) {
  probe();
}

bool Backend::is_up() {
  if (looks_.left(loop_.now()) > 0) look();
  return up_;
}

void Backend::look() {
  looks_.spend(loop_.now());
  const bool seen = loop_.seen_listening(address_);
  if (seen) {
    unseen_ = false;
    set_up(true);
  } else if (up_ && !unseen_) {
    set_up(false);
  }
}

void Backend::probe() {
  look();
  if (up_ && !unseen_) return;
  // A probe that hangs is given up by the next.
  next_probe_.start(kProbeGap, [this] { probe(); });
  probe_ = dial(loop_, address_)->finish([this](std::error_code error) {
    probe_.reset();
    learn(error);
  });
}

void Backend::learn(std::error_code outcome) {
  if (means_down(outcome)) return set_up(false);
  if (outcome) return;
  unseen_ = unseen_ || !up_;
  set_up(true);
}

void Backend::set_up(bool up) {
  up_ = up;
  if (up) {
    next_probe_.stop();
  } else if (!next_probe_.running()) {
    next_probe_.start(kProbeGap, [this] { probe(); });
  }
}

BackendDial::BackendDial(std::shared_ptr<Backend> backend, Workers& workers)
    : backend_(std::move(backend)),
      workers_(workers),
      retry_(backend_->loop_),
      limit_(backend_->loop_) {
  limit_.start(kSlowDial, [this] {
    slow_ = true;
    ++backend_->slow_dials_;
    limit_.start(kLongestDial - kSlowDial, [this] { on_done(nullptr); });
  });
  connect();
}

BackendDial::~BackendDial() { backend_->slow_dials_ -= slow_ ? 1 : 0; }

void BackendDial::connect() {
  workers_.compute(
      [&loop = backend_->loop_, address = backend_->address_] {
        auto begun = dial(loop, address);
        if (is_reserved(loop, *begun)) begun.reset();
        return begun;
      },
      lifetime_.guard([this](std::unique_ptr<Dialling> begun) {
        if (!begun) return on_done(nullptr);
        socket_ = begun->finish([this](std::error_code error) { connected(error); });
      }));
}

void BackendDial::connected(std::error_code error) {
  // A Unix socket's backlog is full. For TCP the kernel does the retrying.
  if (error.value() == EAGAIN) {
    socket_.reset();
    return retry_.start(kBacklogPause, [this] { connect(); });
  }
  backend_->learn(error);
  on_done(error ? nullptr : std::move(socket_));
}

}  // namespace lh
