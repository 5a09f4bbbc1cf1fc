// Whom an origin dials when nothing answers, on a clock that the test moves.
#include <gtest/gtest.h>

#include <set>

#include "circuit/origin.h"
#include "support/manual_scheduler.h"
#include "support/temp_folder.h"
#include "support/test_network.h"

namespace lh {
namespace {

// A machine whose packets all vanish. It opens no socket.
class CutOffLoop final : public ManualTime<Loop> {
 public:
  std::unique_ptr<Dialling> dial(const SocketAddress& address, Dialling::Close /*close*/,
                                 const std::optional<Endpoint>& /*source*/) override {
    dialled.insert(std::get<Endpoint>(address));
    return std::make_unique<Unanswered>();
  }
  std::unique_ptr<Listener::Port> listen(const SocketAddress& /*address*/,
                                         Listener::Accepted /*accepted*/) override {
    return nullptr;
  }
  bool seen_listening(const SocketAddress& /*address*/) override { return false; }
  bool has_route(const Endpoint& /*to*/) const override { return true; }
  std::size_t open_file_limit() const override { return 1024; }
  std::unique_ptr<Workers::Pool> start_threads(std::size_t /*count*/,
                                               Workers::Use /*use*/) override {
    return std::make_unique<NoThreads>(*this);
  }
  std::unique_ptr<Store> open_store(const Path& /*file*/, std::size_t /*most_bytes*/) override {
    return nullptr;
  }

  std::set<Endpoint> dialled;

 private:
  struct Unanswered final : Dialling {
    std::unique_ptr<Socket> finish(Socket::Connected /*done*/) override { return nullptr; }
  };
  struct NoThreads final : Workers::Pool {
    explicit NoThreads(Loop& owner) : loop(owner) {}
    void submit(std::unique_ptr<Workers::Job> job) override {
      job->work();
      finish_later(std::move(job));
    }
    void finish_later(std::unique_ptr<Workers::Job> job) override {
      loop.defer([held = std::shared_ptr(std::move(job))] { held->finish(); });
    }
    Loop& loop;
  };
};

class SeclusionTest : public testing::Test {
 protected:
  SeclusionTest() {
    std::vector<wire::Change> changes;
    for (std::uint16_t port = 1000; port < 1100; ++port) {
      RelayInfo relay = draw_relay(random_);
      relay.id = draw_key(random_).public_key();
      relay.addresses = {loopback(port)};
      relay.handshake_key = DhKey::generate().public_key();
      changes.emplace_back(relay);
    }
    changes.emplace_back(wire::BeginDraw{{Calendar(Parameters()).period_at(loop_.wall())}});
    changes.emplace_back(wire::EndDraw{});
    network_.extend(loop_.wall(), changes);
    make_private_folder(state_);
  }
  void start(Origin::Kind kind) {
    origin_.emplace(loop_, Origin::Options{.kind = kind,
                                           .network = network_.file,
                                           .state = state_,
                                           .chain = std::make_shared<Chain>(network_.chain)});
  }
  // Over that span, how many addresses it dials that are not those of its stored guards.
  std::size_t others_dialled_in(Duration span) {
    loop_.dialled.clear();
    loop_.advance(span);
    const Pins pins = Pins::restore(state_ / "guards", network_.chain.network()).value();
    for (const PinnedRelays& guards : pins.guards) {
      for (const auto& pin : guards.pins) loop_.dialled.erase(pin.addresses.at(0));
    }
    return loop_.dialled.size();
  }

  CutOffLoop loop_;
  Random random_{1};
  const TempFolder folder_;
  const Path state_ = folder_ / "state";
  TestNetwork network_{random_, 1, test_parameters(5, Parameters().period)};
  std::optional<Origin> origin_;
};

TEST_F(SeclusionTest, AHostKeepsToItsGuardsForTwoHours) {
  start(Origin::Kind::kHost);
  loop_.advance(1s);
  EXPECT_EQ(others_dialled_in(119min), 0);
  EXPECT_GT(others_dialled_in(4h), 0);
}

TEST_F(SeclusionTest, AClientKeepsToItsGuardsForThreeMinutes) {
  start(Origin::Kind::kClient);
  loop_.advance(1s);
  EXPECT_EQ(others_dialled_in(179s), 0);
  EXPECT_GT(others_dialled_in(10min), 0);
}

TEST_F(SeclusionTest, NoGuardIsDialledUntilItIsStored) {
  start(Origin::Kind::kHost);
  rename(state_, folder_ / "moved");
  replace_file(state_, {});
  loop_.advance(1min);
  EXPECT_EQ(loop_.dialled, std::set{network_.file.authorities.at(0).addresses.at(0)});

  remove_file(state_);
  rename(folder_ / "moved", state_);
  loop_.advance(1min);
  EXPECT_GT(loop_.dialled.size(), 1);
}

}  // namespace
}  // namespace lh
