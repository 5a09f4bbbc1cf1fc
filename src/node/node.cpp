#include "node/node.h"

namespace lh::node {

Node::Node(SystemLoop& loop, const Path& state, const AccessSettings& access)
    : loop_(loop), settings_(access), access_(loop, state, access) {
  route_.on_dial = [this](const Endpoint& peer) { moves_.note_dial(peer); };
  // No timer fires while it sleeps, so neither of these can wake it.
  moves_.on_moved = [this] { redial(); };
  moves_.on_back = [this] { reconnect(); };
}

Node::~Node() = default;

Client& Node::start_client(const Path& state, Client::Options options) {
  options.origin.state = state;
  options.origin.source = settings_.source;
  options.origin.route = &route_;
  options.keyring = &keyring(state);
  client_.emplace(loop_, options).set_asleep(is_asleep());
  return *client_;
}

Keyring& Node::keyring(const Path& state) { return keys_ ? *keys_ : keys_.emplace(loop_, state); }

void Node::sleep() {
  if (hosting_) hosting_->on_other_loops(&Node::sleep);
  route_.switch_off();
  loop_.stop_clock(true);
  if (client_) client_->set_asleep(true);
  if (hosting_) hosting_->note_asleep();
}

void Node::wake() {
  if (!is_asleep()) return;
  if (hosting_) hosting_->on_other_loops(&Node::wake);
  loop_.stop_clock(false);
  if (client_) client_->set_asleep(false);
  reconnect();
}

void Node::network_changed() {
  if (is_asleep()) return;
  if (hosting_) hosting_->on_other_loops(&Node::network_changed);
  redial();
}

void Node::redial() {
  route_.switch_off();
  reconnect();
}

void Node::reconnect() {
  route_.switch_on();
  if (client_) client_->origin().note_links_cut();
  if (hosting_) hosting_->note_links_cut();
}

}  // namespace lh::node
