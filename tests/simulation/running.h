#pragma once

#include "cast.h"

namespace lh::sim {

// One of the product's roles, as a program that a test drives.
template <class Inside>
struct Running final : Program {
  Running(Loop& loop, const typename Inside::Options& options) : inside(loop, options) {}
  Inside inside;
};

template <class Inside>
void launch(Member& member, const typename Inside::Options& options) {
  member.node.on = true;
  member.process = std::make_unique<Process>(member.node);
  member.process->defer([&member, options] {
    member.program = std::make_unique<Running<Inside>>(*member.process, options);
  });
}

// One of the scenario's that was killed.
void launch_relay(const Cast& cast, Member& member, std::uint64_t bandwidth);

inline void kill(Member& member) {
  const Acting acting(member.node);
  member.node.on = false;
  member.program.reset();
  member.process.reset();
}

template <class Inside>
Inside& inside(const Member& member) {
  return dynamic_cast<Running<Inside>&>(*member.program).inside;
}

}  // namespace lh::sim
