#pragma once

#include <deque>

#include "base/scheduler.h"
#include "session/carrier.h"
#include "wire/cell.h"

namespace lh::sim {

using session::Carrier;

struct PathShape {
  Duration one_way = 175ms;
  // 2 µs is about 450 MB/s.
  Duration cell_time = 2us;
  // What the relays hold in each direction before they push back.
  std::size_t cells = 16384;
};

// A joined circuit: two ends, and what is between them. End 0 is the client's.
class FakeCircuit : public std::enable_shared_from_this<FakeCircuit> {
 public:
  using Payload = ByteArray<kPayloadSize>;
  struct Cell {
    Time arrives;
    Payload payload;
  };

  FakeCircuit(Scheduler& scheduler, PathShape shape)
      : scheduler_(scheduler), shape_(shape), ways_{Way(scheduler), Way(scheduler)} {}

  std::unique_ptr<Carrier> end(int side) { return std::make_unique<End>(shared_from_this(), side); }

  // A hostile relay may do what it likes with these.
  std::deque<Cell>& cells_from(int side) { return ways_.at(side).cells; }
  std::size_t sent_by(int side) const { return ways_.at(side).sent; }
  bool resting(int side) const { return ways_.at(side).resting; }

  // For the cells that are sent from now on.
  void reshape(PathShape shape) { shape_ = shape; }
  void freeze(int from) { ways_.at(from).frozen = true; }
  void freeze() { freeze(0), freeze(1); }
  void thaw() {
    for (const int side : {0, 1}) ways_.at(side).frozen = false, schedule(side);
  }
  // Nothing more passes, and that end is told.
  void cut(int side) {
    const auto self = shared_from_this();
    for (Way& way : ways_) way.frozen = true, way.cells.clear();
    if (End* told = std::exchange(ways_.at(side).sender, nullptr)) told->on_closed();
  }
  void cut() {
    const auto self = shared_from_this();
    cut(0), cut(1);
  }

 private:
  struct End final : Carrier {
    End(std::shared_ptr<FakeCircuit> joined, int side) : circuit(std::move(joined)), side(side) {
      circuit->ways_.at(side).sender = this;
    }
    ~End() override {
      Way& way = circuit->ways_.at(side);
      way.sender = nullptr;
      way.closed = true;
      circuit->schedule(side);
    }
    MutableBytes next_payload() override { return next; }
    void send_payload() override { circuit->send(side, next); }
    bool writable() const override { return circuit->has_room(side); }
    void suspect() override {}
    void rest() override { circuit->ways_.at(side).resting = true; }

    std::shared_ptr<FakeCircuit> circuit;
    int side;
    Payload next{};
  };
  struct Way {
    explicit Way(Scheduler& scheduler) : timer(scheduler) {}
    Timer timer;
    std::deque<Cell> cells;
    End* sender = nullptr;
    Time last_arrival;
    std::size_t sent = 0;
    bool frozen = false;
    bool closed = false;
    bool refused = false;
    bool resting = false;
  };

  bool has_room(int side) {
    Way& way = ways_.at(side);
    way.refused |= way.cells.size() >= shape_.cells;
    return way.cells.size() < shape_.cells;
  }

  void send(int side, const Payload& payload) {
    Way& way = ways_.at(side);
    ++way.sent;
    way.resting = false;
    way.last_arrival =
        std::max(scheduler_.now() + shape_.one_way, way.last_arrival + shape_.cell_time);
    way.cells.push_back({way.last_arrival, payload});
    schedule(side);
  }

  // Cells arrive in batches, as they do from a socket.
  void schedule(int side) {
    Way& way = ways_.at(side);
    if (way.frozen || way.timer.running() || (way.cells.empty() && !way.closed)) return;
    const Time due = way.cells.empty() ? scheduler_.now() + shape_.one_way : way.cells[0].arrives;
    way.timer.start_at(due + 100us, [this, side] { deliver(side); });
  }

  void deliver(int side) {
    const auto self = shared_from_this();
    Way& way = ways_.at(side);
    if (way.frozen) return;
    if (way.closed && way.cells.empty()) return cut();
    while (!way.cells.empty() && way.cells[0].arrives <= scheduler_.now()) {
      Payload payload = way.cells[0].payload;
      way.cells.pop_front();
      if (End* receiver = ways_.at(1 - side).sender) receiver->on_payload(payload);
    }
    if (std::exchange(way.refused, false) && way.sender != nullptr) way.sender->on_writable();
    schedule(side);
  }

  Scheduler& scheduler_;
  PathShape shape_;
  std::array<Way, 2> ways_;
};

}  // namespace lh::sim
