#include "control/control.h"

#include <gtest/gtest.h>

#include <future>
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "control/answer.h"
#include "control/ask.h"
#include "support/temp_folder.h"
#include "system/state_folder.h"
#include "system/system_loop.h"

namespace lh {
namespace {

class Control : public testing::Test {
 protected:
  // Asks from another thread, while this one runs the daemon's side.
  Json ask_for(const std::string& command, Duration patience = 60s) {
    auto answer = std::async(std::launch::async, [&] {
      Json result = ask(state.path(), {{"command", command}}, patience);
      loop.defer([this] { loop.stop(); });
      return result;
    });
    loop.run();
    return answer.get();
  }

  void run_until(const std::function<bool()>& condition) {
    Timer timer(loop);
    for (int turns = 0; turns < 6000 && !condition(); ++turns) {
      timer.start(10ms, [this] { loop.stop(); });
      loop.run();
    }
  }

  SystemLoop loop;
  TempFolder temp;
  // Deeper than a socket's address can hold.
  StateFolder state{temp / std::string(120, 'x')};
  ControlServer server{loop, control_socket(state.path())};
};

TEST_F(Control, ALateAnswerArrivesWholeAndOnlyTheFirstCounts) {
  const std::string large(3'000'000, 'a');
  server.handle("slow", {}, [&](const Json& /*request*/, const Reply& reply) {
    const auto timer = std::make_shared<Timer>(loop);
    reply.hold(timer);
    timer->start(20ms, [&large, reply] {
      reply.send({{"text", large}});
      reply.fail("failed", "too late");
    });
  });
  EXPECT_TRUE(ask_for("slow") == Json({{"text", large}}));
}

TEST_F(Control, OneThatHearsOutReadsOnWhileItsAnswersAreUnread) {
  int heard = 0;
  server.hear_out();
  server.handle("news", {}, [&](const Json& /*request*/, const Reply& reply) {
    ++heard;
    reply.send({{"text", std::string(3'000'000, 'a')}});
  });
  const std::string line = json_line({{"command", "news"}}) + "\n";
  std::unique_ptr<Socket> sender;
  sender = Socket::connect(loop, control_socket(state.path()), [&](std::error_code error) {
    ASSERT_FALSE(error);
    EXPECT_EQ(sender->write(bytes_of(line + line + line)).size, 3 * line.size());
  });
  run_until([&] { return heard == 3; });
  EXPECT_EQ(heard, 3);
}

TEST_F(Control, AListenerIsClosedForWhatItLeavesUnreadAndNotForOneLargeBatch) {
  std::unique_ptr<Socket> listener;
  listener = Socket::connect(loop, control_socket(state.path()), [&](std::error_code /*error*/) {
    listener->write(bytes_of(json_line({{"command", "events"}}) + "\n"));
  });
  run_until([&] { return server.has_listeners(); });
  const auto announce = [&](int kilobytes) {
    for (int i = 0; i < kilobytes; ++i) server.announce({{"text", std::string(1000, 'a')}});
    loop.run_ready();
  };
  announce(5000);
  announce(500);
  EXPECT_TRUE(server.has_listeners());
  for (int i = 0; i < 20; ++i) announce(100);
  EXPECT_FALSE(server.has_listeners());
}

TEST_F(Control, HangingUpCancelsTheWork) {
  std::weak_ptr<void> watched;
  bool hung_up = false;
  server.handle("never", {}, [&](const Json& /*request*/, const Reply& reply) {
    const auto work = std::make_shared<Reply>(reply);
    watched = work;
    reply.hold(work);
    reply.on_hangup([&] { hung_up = true; });
  });
  EXPECT_EQ(ask_for("never", 1s)["error"], "timeout");
  run_until([&] { return hung_up; });
  EXPECT_TRUE(hung_up);
  EXPECT_TRUE(watched.expired());
}

TEST_F(Control, AHandlerThatThrowsGivesAFailure) {
  server.handle("bad", {},
                [](const Json& /*request*/, const Reply& /*reply*/) { throw Error("why"); });
  EXPECT_EQ(ask_for("bad"), failure("failed", "why"));
}

TEST_F(Control, ARequestThatNothingWillAnswerFails) {
  std::optional<Reply> kept;
  Timer end(loop);
  server.handle("dropped", {}, [&](const Json& /*request*/, const Reply& reply) {
    kept = reply;
    end.start(20ms, [&] { kept.reset(); });
  });
  EXPECT_EQ(ask_for("dropped")["error"], "failed");
}

TEST(Readable, NestsAndKeepsTextHarmless) {
  const Json status = Json::parse(R"({"healthy": true, "trouble": "",
      "services": [{"name": "a\u001b[2J\n", "acknowledged_by": ["x", "y"]}], "guards": []})");
  EXPECT_EQ(
      readable(status),
      "healthy: yes\nservices:\n  - name: a?[2J?\n    acknowledged by:\n      - x\n      - y\n"
      "guards: none");
}

}  // namespace
}  // namespace lh
