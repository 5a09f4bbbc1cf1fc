#include "node/node.h"

namespace lh::node {

Node::Node(SystemLoop& loop, const Path& state, const AccessSettings& access)
    : loop_(loop), source_(access.source), access_(loop, state, access) {}

Client& Node::start_client(const Path& state, Client::Options options) {
  options.origin.state = state;
  options.origin.source = source_;
  options.origin.route = &route_;
  options.keyring = &keyring(state);
  client_.emplace(loop_, options).set_asleep(is_asleep());
  return *client_;
}

Host& Node::start_host(const Path& state, Host::Options options) {
  options.state = state;
  options.source = source_;
  options.route = &route_;
  return host_.emplace(loop_, options);
}

Keyring& Node::keyring(const Path& state) { return keys_ ? *keys_ : keys_.emplace(loop_, state); }

void Node::sleep() {
  route_.switch_off();
  loop_.stop_clock(true);
  if (client_) client_->set_asleep(true);
}

void Node::wake() {
  if (!is_asleep()) return;
  loop_.stop_clock(false);
  if (client_) client_->set_asleep(false);
  reconnect();
}

void Node::network_changed() {
  if (is_asleep()) return;
  route_.switch_off();
  reconnect();
}

void Node::reconnect() {
  route_.switch_on();
  // After the links have heard of their end.
  loop_.defer(lifetime_.guard([this] {
    if (client_) client_->origin().reconnect();
    if (host_) host_->origin().reconnect();
  }));
}

}  // namespace lh::node
