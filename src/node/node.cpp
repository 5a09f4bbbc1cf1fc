#include "node/node.h"

namespace lh::node {

Node::Node(SystemLoop& loop, const Path& state, const AccessSettings& access)
    : loop_(loop), source_(access.source), access_(loop, state, access) {}

Client& Node::start_client(const Path& state, Client::Options options) {
  options.origin.state = state;
  options.origin.source = source_;
  options.origin.route = &route_;
  options.key_reader = &keys_.emplace(loop_, state);
  return client_.emplace(loop_, options);
}

Host& Node::start_host(const Path& state, Host::Options options) {
  options.state = state;
  options.source = source_;
  options.route = &route_;
  return host_.emplace(loop_, options);
}

}  // namespace lh::node
