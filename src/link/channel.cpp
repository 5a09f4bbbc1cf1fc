#include "link/channel.h"

#include "link/link.h"
#include "wire/fragments.h"

namespace lh {

Channel::Channel(Link* link, std::uint32_t id, std::optional<Topic> opens)
    : link_(link), id_(id), opens_(opens), peer_(link != nullptr ? link->peer() : std::nullopt) {}

Channel::~Channel() {
  if (link_ != nullptr) link_->hang_up(*this);
}

CellBody Channel::append() {
  if (link_ != nullptr) {
    link_->enqueue(*this);
  } else if (queue_.empty()) {
    queue_.emplace_back();  // Somewhere to write, which is never sent.
  }
  return std::span(queue_.back().bytes).last<kCellBodySize>();
}

void Channel::append_message(ByteSpan message) {
  do {
    wire::write_fragment(message, append());
  } while (!message.empty());
}

void Channel::release(std::size_t cells, std::size_t backlog) {
  if (link_ != nullptr) link_->release(*this, cells, backlog);
}

void Channel::keep(std::size_t bytes) {
  if (link_ != nullptr) link_->keep(*this, bytes);
}

Tracer::Label Channel::set_cause(Cause cause) {
  const Tracer* tracer = link_ != nullptr ? link_->tracer() : nullptr;
  has_cause_ = true;
  return label_ = tracer != nullptr ? tracer->label(cause, {}) : label_;
}

std::size_t Channel::company() const { return link_ != nullptr ? link_->channels_.size() : 0; }

Duration Channel::link_delay() const { return link_ != nullptr ? link_->delay() : 0s; }

Channel::Source Channel::source() const { return link_ != nullptr ? link_->source_ : Source(); }

std::size_t Channel::held_up() const { return link_ != nullptr ? link_->held_up() : 0; }

std::optional<Digest> Channel::link_transcript() const {
  if (link_ == nullptr || !link_->established()) return std::nullopt;
  return link_->transcript();
}

std::optional<Endpoint> Channel::node_address() const {
  if (!peer_ || link_ == nullptr || !link_->established()) return std::nullopt;
  return link_->stream_->socket().remote();
}

void Channel::abandon() {
  if (link_ != nullptr) link_->abandon(*this);
}

void Channel::fail_soon(Scheduler& scheduler) {
  scheduler.defer(lifetime_.guard([this] { fail(); }));
}

void Channel::fail() {
  if (owner_ != nullptr) owner_->on_ended(*this);
}

}  // namespace lh
