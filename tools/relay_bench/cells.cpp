// Downloads on many circuits at once, through a middle relay's links and layers.
#include <fmt/core.h>

#include "bench.h"
#include "relay/bridge.h"
#include "wire/onion.h"

namespace lh::bench {
namespace {

constexpr std::size_t kMiddle = 2;
constexpr std::size_t kContent = layer_size(kMiddle + 1);

// A circuit's first cell has its key and its source's number, in place of a handshake.
CipherPair ciphers_of(CellBody opening) {
  Secret key;
  std::ranges::copy(opening.first<sizeof(Secret)>(), key.bytes.begin());
  return {Cipher(key), Cipher(key)};
}

// Sends numbered cells for as long as it has credit.
class Sender final : Channel::Owner {
 public:
  explicit Sender(std::unique_ptr<Channel> channel) : channel_(std::move(channel)) {
    channel_->set_owner(*this);
  }

 private:
  static constexpr std::size_t kQueued = 2;

  void on_cell(Channel& channel, CellBody /*opening*/) override { on_sent(channel, kQueued); }
  void on_sent(Channel& channel, std::size_t cells) override {
    for (; cells > 0; --cells) {
      const CellBody body = channel.append();
      std::ranges::fill(body, 0);
      store(body, sent_++);
    }
  }
  void on_ended(Channel& /*channel*/) override {}

  std::unique_ptr<Channel> channel_;
  std::uint64_t sent_ = 0;
};

struct Source : Node {
  explicit Source(Loop& loop) : Node(loop) {
    links.serve(Topic::kCircuit,
                [this](auto channel) { senders.emplace_back(std::move(channel)); });
  }
  std::list<Sender> senders;
};

class Middle final : public Node, Channel::Owner {
 public:
  Middle(Loop& loop, std::vector<Peer> sources) : Node(loop), sources_(std::move(sources)) {
    links.serve(Topic::kCircuit, [this](std::unique_ptr<Channel> channel) {
      opening_ = std::move(channel);
      opening_->set_owner(*this);
    });
  }

 private:
  void on_cell(Channel& /*channel*/, CellBody body) override {
    auto next = links.open(sources_.at(body.back()), Topic::kCircuit);
    next->append_message(ByteArray<1>{1});
    bridges_.emplace_back(Side{std::move(opening_), ciphers_of(body), kMiddle},
                          Side{std::move(next), std::nullopt, kMiddle + 1}, kContent);
  }
  void on_ended(Channel& /*channel*/) override {}

  const std::vector<Peer> sources_;
  std::unique_ptr<Channel> opening_;
  std::list<Bridge> bridges_;
};

// Opens the relay's layer on each cell, and checks its number.
class Receiver final : Channel::Owner {
 public:
  Receiver(std::unique_ptr<Channel> channel, std::uint8_t source, Counts& counts)
      : channel_(std::move(channel)), counts_(counts) {
    channel_->set_owner(*this);
    const CellBody opening = channel_->append();
    random_bytes(opening);
    opening.back() = source;
    cipher_ = ciphers_of(opening).receive;
  }

 private:
  // So that the threads seldom meet on the count.
  static constexpr std::uint64_t kCountedAtOnce = 16;

  void on_cell(Channel& channel, CellBody body) override {
    channel.release(1);
    if (!wire::peel(*cipher_, body, kMiddle) || load<std::uint64_t>(body) != got_) ++counts_.wrong;
    if (++got_ % kCountedAtOnce == 0) counts_.right += kCountedAtOnce;
  }
  void on_ended(Channel& /*channel*/) override { ++counts_.wrong; }

  std::unique_ptr<Channel> channel_;
  Counts& counts_;
  std::optional<Cipher> cipher_;
  std::uint64_t got_ = 0;
};

struct Sink : Node {
  Sink(Loop& loop, const Peer& relay, std::size_t circuits, std::size_t sources, Counts& counts)
      : Node(loop) {
    while (receivers.size() < circuits) {
      receivers.emplace_back(links.open(relay, Topic::kCircuit), receivers.size() % sources,
                             counts);
    }
  }
  std::list<Receiver> receivers;
};

int run(const Arguments& arguments) {
  const std::size_t neighbours = arguments["neighbours"].number(1, 64);
  const std::size_t each = arguments["circuits"].number(neighbours, 30'000) / neighbours;
  Counts counts;
  const std::list<OnThread<Source>> sources(neighbours);
  std::vector<Peer> peers(neighbours);
  std::ranges::transform(sources, peers.begin(), &OnThread<Source>::peer);
  OnThread<Middle> relay(peers);
  std::list<OnThread<Sink>> sinks;
  while (sinks.size() < neighbours) sinks.emplace_back(relay.peer(), each, neighbours, counts);

  // Until the circuits have changed to the cipher for bulk.
  const std::uint64_t warm_up = each * neighbours * Cipher::kBulkAfter / kContent * 9 / 8;
  const auto [cells, cores] = measure(relay.thread(), counts, warm_up, arguments["for"].duration());
  const double gigabits = cells * kCellSize * 8 / 1e9;
  print_line(fmt::format("{} circuits: {:.2f} Gbit/s on {:.2f} cores, or {:.2f} on one",
                         each * neighbours, gigabits, cores, gigabits / cores));
  return 0;
}

}  // namespace

Command cells_command() {
  std::vector<Option> options = common_options();
  options.push_back({"circuits", "N", "How many download at once", Option::kValue, "3000"});
  return {.name = "cells",
          .summary = "Measure how fast a middle relay forwards cells.",
          .example = "relay_bench cells --circuits 96",
          .options = options,
          .run = run};
}

}  // namespace lh::bench
