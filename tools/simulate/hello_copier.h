#pragma once

#include <deque>

#include "base/scheduler.h"
#include "machine/node.h"
#include "wire/intro.h"

namespace lh::sim {

// Has a relay pass on copies of the hellos that it is given, while its node `copies_hellos`: at
// once and later, to the host that each was for, and to every other that it has seen visited.
// The linker diverts IntroPoint::handle here, so the product has no hook for it.
class HelloCopier {
 public:
  HelloCopier(Node& node, Scheduler& scheduler);
  HelloCopier(const HelloCopier&) = delete;
  HelloCopier& operator=(const HelloCopier&) = delete;
  ~HelloCopier() { node_.on_introduction = nullptr; }

 private:
  void copy(const wire::IntroRequest& request, const Node::Introduce& introduce);

  Node& node_;
  Scheduler& scheduler_;
  std::deque<wire::IntroToken> tokens_;
  std::deque<Timer> later_;
};

}  // namespace lh::sim
