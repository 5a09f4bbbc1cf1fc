#pragma once

#include <gtest/gtest.h>

#include <list>

#include "relay/intro_point.h"
#include "support/manual_scheduler.h"
#include "wire/codec.h"

namespace lh::points {

// The far end of a circuit.
struct End {
  Hop* hop = nullptr;
  std::vector<Bytes> heard;
  bool asks_if_late = false;
  bool told_late = false;

  // One letter for each reply to a client: Waiting, Accepted, Busy, Gone, Refused, Unheard,
  // and K for back.
  std::string replies() const {
    std::string letters;
    for (const Bytes& reply : heard) {
      letters += "WABGRUK"[wire::decode<wire::IntroReply>(reply).value().index()];
    }
    return letters;
  }
  wire::IntroBusy busy() const {
    return std::get<wire::IntroBusy>(wire::decode<wire::IntroReply>(heard.back()).value());
  }
  wire::IntroGone::Why why_gone() const {
    return std::get<wire::IntroGone>(wire::decode<wire::IntroReply>(heard.back()).value()).why;
  }
  void say(const wire::FromHost& message) const { hop->on_message(wire::encode(message)); }
};

class RecordingHop final : public Hop {
 public:
  explicit RecordingHop(End& end) : end_(end) { end.hop = this; }
  ~RecordingHop() override { end_.hop = nullptr; }
  void send(ByteSpan message) override { end_.heard.push_back(copy_of(message)); }
  void say_late() override { end_.told_late = true; }
  bool may_say_late() const override { return end_.asks_if_late && !end_.told_late; }

 private:
  End& end_;
};

class IntroPointTest : public testing::Test {
 protected:
  End& connect(const wire::IntroRequest& request) {
    End& end = ends_.emplace_back();
    point_.handle(wire::encode(request), std::make_unique<RecordingHop>(end));
    clock_.advance(5ms);
    return end;
  }
  End& enrol(wire::Credit credit = 0) {
    End& host = connect(wire::Attend{});
    host.say(wire::Register{secret_, credit});
    return host;
  }
  End& introduce(std::uint8_t name, std::optional<wire::Work> work = std::nullopt) {
    return connect(wire::Introduce{token_, work, {name}});
  }
  wire::Work solve(std::uint8_t name, const wire::PuzzleSeed& seed, puzzle::Effort effort) const {
    puzzle::Solver solver(intro_challenge(token_, seed, Bytes{name}), effort);
    return {seed, solver.run(1 << 20).value()};
  }
  // What the host has been sent, as (name, effort).
  static std::vector<std::pair<int, int>> forwarded(const End& host) {
    std::vector<std::pair<int, int>> all;
    for (const Bytes& message : std::span(host.heard).subspan(2)) {
      const auto decoded = wire::decode<wire::ToHost>(message).value();
      if (std::holds_alternative<wire::Hearing>(decoded)) continue;
      for (const auto& one : std::get<wire::Introductions>(decoded).forwarded)
        all.emplace_back(one.sealed.at(0), one.effort);
    }
    return all;
  }
  // What the host has been told of whether it is heard.
  static std::vector<bool> hearings(const End& host) {
    std::vector<bool> all;
    for (const Bytes& message : std::span(host.heard).subspan(2)) {
      const auto decoded = wire::decode<wire::ToHost>(message).value();
      if (const auto* hearing = std::get_if<wire::Hearing>(&decoded)) all.push_back(hearing->heard);
    }
    return all;
  }
  void answer(const End& host, wire::Verdict verdict, wire::Load load = wire::Load::kCalm) {
    host.say(wire::Answers{.load = load, .answers = {{answered_++, verdict}}});
    clock_.advance(5ms);
  }
  void keep_talking(const End& host, Duration span, wire::Load load = wire::Load::kCalm) {
    for (; span > 0s && host.hop != nullptr; span -= 500ms) {
      host.say(wire::Answers{.credit = 3, .load = load});
      clock_.advance(500ms);
    }
  }
  wire::IntroBusy get_busy(const End& host) {
    const End& client = introduce(0);
    answer(host, wire::Verdict::kBusy);
    return client.busy();
  }

  ManualScheduler clock_;
  Random random_{1};
  std::list<End> ends_;
  NodeId id_ = random_.draw<NodeId>();
  Secret secret_ = Secret::generate();
  wire::IntroToken token_ = wire::intro_token(id_, secret_);
  std::uint32_t answered_ = 0;
  std::size_t verifications_ = 0;
  bool checker_starved_ = false;
  // What the directory answers.
  Bytes shown_;
  IntroPoint point_{clock_, random_, id_,
                    [this](const Task& work, Task done) {
                      ++verifications_;
                      if (checker_starved_) return;
                      work();
                      clock_.defer(std::move(done));
                    },
                    [this](ByteSpan /*request*/, const std::function<void(Bytes)>& reply) {
                      clock_.defer([this, reply] { reply(shown_); });
                    }};
};

}  // namespace lh::points
