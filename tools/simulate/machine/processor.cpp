#include "machine/processor.h"

#include "machine/costs.h"
#include "machine/machine.h"
#include "machine/node.h"

namespace lh::sim {
namespace {

constexpr Duration kSleepersCredit = 3ms;

}  // namespace

Thread::Thread(Node& node, int weight) : node_(node), weight_(weight), wake_(node.machine) {}

Thread::~Thread() {
  if (waiting_) node_.machine.processor().waiting_.erase(standing_);
}

void Thread::wake_at(Time time) {
  if (waiting_ || time >= wake_.deadline()) return;
  wake_.start_at(time, [this] {
    if (node_.machine.now() < busy_until_) return wake_at(busy_until_);
    node_.machine.processor().enter(*this);
  });
}

Processor::Processor(Machine& machine, std::size_t cores, double speed)
    : machine_(machine), slowness_(1 / speed), free_at_(cores), dispatch_(machine) {}

void Processor::charge(Duration work) {
  if (!running_) return;
  const Duration taken = scaled(work, slowness_);
  charged_ += taken;
  machine_.now_ += taken;
}

void Processor::block(Duration wait) {
  if (running_) machine_.now_ += wait;
}

void Processor::interrupt(Duration work) {
  if (running_) return charge(work);
  Time& core = first_free();
  const Duration taken = scaled(work, slowness_);
  core = std::max(core, machine_.now()) + taken;
  machine_.usage().cpu.back() += taken;
}

void Processor::enter(Thread& thread) {
  thread.standing_ = {std::max(thread.standing_.first, floor_ - kSleepersCredit), entered_++};
  if (waiting_.empty() && first_free() <= machine_.now()) return run(thread);
  thread.waiting_ = true;
  waiting_.emplace(thread.standing_, &thread);
  dispatch();
}

void Processor::dispatch() {
  while (!waiting_.empty() && first_free() <= machine_.now()) {
    Thread& thread = *waiting_.extract(waiting_.begin()).mapped();
    thread.waiting_ = false;
    run(thread);
  }
  if (!waiting_.empty()) dispatch_.start_at(first_free(), [this] { dispatch(); });
}

void Processor::run(Thread& thread) {
  const Time began = machine_.now();
  const Acting acting(thread.node_);
  floor_ = std::max(floor_, thread.standing_.first);
  running_ = true;
  charged_ = {};
  if (began > thread.busy_until_) charge(cost::kWake);
  thread.run();
  running_ = false;
  thread.busy_until_ = std::exchange(machine_.now_, began);
  thread.standing_.first += charged_ * thread.weight_;
  first_free() = began + charged_;
  machine_.usage().cpu.at(static_cast<std::size_t>(thread.node_.role)) += charged_;
}

}  // namespace lh::sim
