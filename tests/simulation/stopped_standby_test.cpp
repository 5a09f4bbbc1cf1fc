// A private host serves alone, since the standby that it has met is stopped.
#include <gtest/gtest.h>

#include "crypto/client_key_text.h"
#include "small_network.h"
#include "support/setting.h"

namespace lh::sim {
namespace {

class StoppedStandby : public testing::Test {
 protected:
  StoppedStandby() {
    const Acting acting(network.client.node);
    key.emplace(DhKey::generate());
    service = {.name = "site",
               .ports = {{80, {.built_in = backend}}},
               .clients = std::vector{key->public_key()},
               .key = Secret::generate()};
    kill(network.host);
    start(network.host, Precedence::kNewcomer);
    start(network.other, Precedence::kStandby);
    kill(network.other);
    network.run_for(Membership::kSilentEntryLife + 3min);
    EXPECT_TRUE(membership().siblings().empty());
    network.client.process->defer([this] {
      Visitor who{{{1}}, IdentityKey(*service.key).public_key()};
      who.own_key = key->secret().bytes;
      Call& call = *network.calls.emplace_back(inside<Client>(network.client).connect({who, 80}));
      call.on_open = [&] {
        call.attach(std::make_unique<Talker>(std::nullopt, network.at_client));
      };
    });
    network.run_for(5s);
  }

  const Membership& membership() { return inside<Host>(network.host).require("site").membership(); }
  void start(Member& host, Precedence precedence) {
    host.node.on = true;
    service.precedence = precedence;
    launch<Host>(host, {.network = network.cast.network, .state = kState, .services = {service}});
    network.run_for(15s);
  }
  void say(Member& member, Heard& end) {
    ASSERT_EQ(end.talkers.size(), 1U);
    member.process->defer([&end] { end.talkers.front()->say(1); });
  }
  // Both ends then write on the open stream.
  void revoke_on_the_standby() {
    start(network.other, Precedence::kStandby);
    network.other.process->defer([this] {
      inside<Host>(network.other)
          .revoke("site", format_client_key(key->public_key()), [](const auto&) {});
    });
    network.run_for(3s);
    say(network.client, network.at_client);
    network.run_for(1s);
  }
  void expect_nothing_to_pass() {
    network.run_for(1min);
    EXPECT_EQ(network.at_host.bytes + network.at_client.bytes, 0U);
    EXPECT_EQ(membership().readers(), ClientKeys());
  }

  SmallNetwork network{setting("LH_FIRST_SEED", 1)};
  const BuiltIn backend = [this](const auto&...) {
    return std::make_unique<Talker>(std::nullopt, network.at_host);
  };
  std::optional<DhKey> key;
  ServiceConfig service;
};

TEST_F(StoppedStandby, PassesNoRevokedByteAsItWakes) {
  network.host.process->freeze(true);
  revoke_on_the_standby();
  say(network.host, network.at_host);
  network.host.process->freeze(false);
  expect_nothing_to_pass();
}

TEST_F(StoppedStandby, PassesNoRevokedByteAsItsLineComesBack) {
  network.host.node.machine.cut();
  revoke_on_the_standby();
  network.host.node.machine.mend();
  expect_nothing_to_pass();
}

TEST_F(StoppedStandby, PassesOtherBytesSoonAfterAFreezeOrAQuietHour) {
  network.host.process->freeze(true);
  say(network.client, network.at_client);
  network.run_for(8s);
  network.host.process->freeze(false);
  network.run_for(3s);
  EXPECT_EQ(network.at_host.bytes, 1U);
  network.run_for(1h);
  say(network.host, network.at_host);
  network.run_for(1s);
  EXPECT_EQ(network.at_client.bytes, 1U);
}

TEST_F(StoppedStandby, IsNotStoppedByDirectoriesThatNeverAnswer) {
  network.host.node.sabotage.ignores_descriptors = true;
  network.host.process->freeze(true);
  say(network.client, network.at_client);
  network.run_for(8s);
  network.host.process->freeze(false);
  network.run_for(40s);
  EXPECT_EQ(network.at_host.bytes, 1U);
}

}  // namespace
}  // namespace lh::sim
