#include "access/transport_probe.h"

namespace lh {
namespace {

constexpr int kProbeGap = 10s / Transport::kWatchEvery;
constexpr int kFrozenAfter = 5s / Transport::kWatchEvery;

}  // namespace

TransportProbe::TransportProbe(Loop& loop, Transport& transport, std::string method)
    : loop_(loop), transport_(transport), method_(std::move(method)) {
  transport.on_watched = lifetime_.guard([this] { look(); });
  look();
}

void TransportProbe::look() {
  ++since_dial_;
  const Transport::Method* offered = transport_.method(method_);
  if (socket_ && (offered == nullptr || was_taken())) socket_.reset();
  if (socket_ || offered == nullptr || since_dial_ < kProbeGap) return;
  since_dial_ = 0;
  connected_ = false;
  // The kernel takes 0.0.0.0 and :: for loopback.
  socket_ = Socket::connect(loop_, offered->address, [this](std::error_code error) {
    // Not every transport listens on TCP, so a refusal shows nothing.
    if (error) return socket_.reset();
    connected_ = true;
    socket_->shut_down_writing();
  });
}

bool TransportProbe::was_taken() {
  if (!connected_) return false;
  ByteArray<1> byte{};
  // An end that is unread counts as a byte.
  return socket_->read(byte).status != Transfer::kWouldBlock || socket_->left_unread().bytes == 0;
}

std::optional<std::string> TransportProbe::trouble() const {
  if (auto why = transport_.trouble()) return why;
  if (!socket_ || since_dial_ < kFrozenAfter) return std::nullopt;
  return "the transport program takes no connections; end it, and it is started again";
}

}  // namespace lh
