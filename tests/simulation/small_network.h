#pragma once

#include "client/client.h"
#include "director.h"
#include "running.h"
#include "service/host.h"

namespace lh::sim {

class Talker;

// What the applications at one end of some streams have seen.
struct Heard {
  std::size_t bytes = 0;
  // What has been read from them.
  std::size_t given = 0;
  int open = 0;
  std::list<Talker*> talkers;
};

// An application that takes all that comes, and sends that much before it ends its stream. With no
// size it sends only what it is told to, and stays.
class Talker final : public Pipe {
 public:
  Talker(std::optional<std::size_t> size, Heard& heard)
      : left_(size.value_or(0)), stays_(!size), heard_(heard) {
    ++heard_.open;
    heard_.talkers.push_back(this);
  }
  ~Talker() override {
    --heard_.open;
    heard_.talkers.remove(this);
  }

  void say(std::size_t size) {
    left_ += size;
    if (readable_) std::exchange(readable_, nullptr)();
  }

  void crash() {
    crashed_ = true;
    say(0);
  }

  Transfer read(MutableBytes into) override {
    if (crashed_) return {Transfer::kFailed};
    if (left_ == 0 && stays_) return {Transfer::kWouldBlock};
    const std::size_t size = std::min(left_, into.size());
    std::ranges::fill(into.first(size), 0);
    left_ -= size;
    heard_.given += size;
    return {size > 0 ? Transfer::kDone : Transfer::kEnded, size};
  }
  Transfer write(ByteSpan bytes) override {
    heard_.bytes += bytes.size();
    if (on_heard) on_heard(bytes.size());
    return {Transfer::kDone, bytes.size()};
  }
  void when_readable(Task task) override { readable_ = std::move(task); }
  void when_writable(Task /*task*/) override {}
  void when_reset(Task /*task*/) override {}
  void shut_down_writing() override {}
  void finish() override {}

  std::function<void(std::size_t)> on_heard;

 private:
  std::size_t left_;
  const bool stays_;
  bool crashed_ = false;
  Heard& heard_;
  Task readable_;
};

// 24 relays, a host with two services that answer on port 80, a client, and room for one more node.
class SmallNetwork {
 public:
  static constexpr std::size_t kAnswerSize = 20'000;

  // `line` has a scenario's settings for the client's machine, and `hosts_line` for the host's.
  explicit SmallNetwork(std::uint64_t seed, const std::string& line = "", bool rides = false,
                        const std::string& hosts_line = "", std::size_t relays = 24);
  SmallNetwork(const SmallNetwork&) = delete;
  SmallNetwork& operator=(const SmallNetwork&) = delete;
  ~SmallNetwork();

  void run_for(Duration span) { cast.fabric.run_until(cast.fabric.now() + span); }
  // Each identity has a session of its own. `prepare` runs in the client, and sets the callbacks.
  void call(const Secret& service, std::uint8_t identity,
            const std::function<void(Call&)>& prepare);
  // That many first visits to the first service, two a second. Returns how many were served.
  int visit(int count);
  // The relay runs only for the end of each cycle, until `lasting` is over.
  void throttle(const NodeId& id, Duration lasting = 24h, Duration cycle = 4s,
                Duration running = 120ms);
  Member& relay(const NodeId& id);
  // A call whose application takes the answer, and stays.
  void hold_stream(const Secret& service, std::uint8_t identity);
  // From now on `lines`, which must outlive this, gets what the host logs of them.
  void record_hosts_guards(std::vector<std::string>& lines);
  Member& clients_guard(const Secret& service);
  Member& hosts_guard(const Secret& service);

  Random random{1};
  const std::array<Secret, 2> services{random.draw<Secret>(), random.draw<Secret>()};
  std::optional<std::size_t> answer_size = kAnswerSize;
  Heard at_host;
  Heard at_client;
  Cast cast;
  Director director{cast, false};
  Member& host = add(1, 0, Role::kHost);
  Member& other = add(1, 1, Role::kClient);
  Member& client = add(2, 0, Role::kClient);
  std::vector<std::unique_ptr<Call>> calls;

 private:
  Member& add(std::size_t group, std::size_t machine, Role role);
  Member& guard_of(Origin& origin, Colour colour);

  std::uint8_t visitor_ = 0;
  int served_ = 0;
  std::list<Timer> throttles_;
};

}  // namespace lh::sim
