#include <filesystem>
#include <fstream>

#include "app.h"

namespace app {
namespace {

TEST(Keys, AServiceLearnsWhichKeyEachDialProved) {
  const Node host;
  const Node visitor;
  const Service service(host, {.admit = LH_ADMIT_ANY_KEY});
  const auto seen = [&](const lh_dial_options& options = {}) {
    must(lh_stream_ready(visitor.dial(service.address, options), 0));
    return key_of(service.accept());
  };
  EXPECT_EQ(ending_of(visitor.dial(service.address)), LH_KEY_MISSING);

  const Key stored;
  const Key held;
  must(lh_key_store(visitor.handle, service.address.c_str(), stored.secret.text, nullptr));
  EXPECT_LT(lh_key_store(visitor.handle, service.address.c_str(), held.secret.text, nullptr), 0);
  EXPECT_EQ(seen(), stored.shown.text);
  EXPECT_EQ(seen({.secret_key = held.secret.text}), held.shown.text);

  const Service own(visitor);
  lh_text of_address;
  must(lh_key_of_address(own.address.c_str(), &of_address));
  EXPECT_EQ(seen({.as = own.handle}), of_address.text);

  must(lh_key_forget(visitor.handle, service.address.c_str()));
  EXPECT_EQ(ending_of(visitor.dial(service.address)), LH_KEY_MISSING);

  const auto pins_of = [&](const char* role) {
    std::ifstream file(std::filesystem::path(visitor.state) / role / "guards");
    return std::string(std::istreambuf_iterator(file), {});
  };
  EXPECT_NE(pins_of("client"), "");
  EXPECT_NE(pins_of("host"), "");
  EXPECT_NE(pins_of("client"), pins_of("host"));
}

TEST(Keys, APrivateServiceKeepsItsAddressAndItsList) {
  const Key friendly;
  const lh_listen_options options{.name = "inbox", .admit = LH_ADMIT_ALLOWED};
  const std::string folder = new_folder();
  lh_text address;
  {
    const Node first(folder);
    lh_listener* listener = nullptr;
    lh_node_sleep(first.handle);
    must(lh_listen(first.handle, kPort, &options, &listener));
    must(lh_listener_address(listener, &address));
    must(lh_listener_allow(listener, friendly.shown.text));
  }
  const Node host(folder);
  const Node visitor;
  const Service service(host, options);
  EXPECT_EQ(service.address, address.text);
  EXPECT_EQ(ending_of(visitor.dial(service.address, {.secret_key = Key().secret.text})),
            LH_KEY_REJECTED);
  lh_stream* stream = visitor.dial(service.address, {.secret_key = friendly.secret.text});
  EXPECT_EQ(key_of(service.accept()), friendly.shown.text);
  EXPECT_EQ(ending_of(visitor.dial(service.address, {.secret_key = friendly.secret.text}, 8)),
            LH_REFUSED);
  must(lh_listener_revoke(service.handle, friendly.shown.text));
  EXPECT_EQ(ending_of(stream), LH_RESET);
}

TEST(Keys, ARevokedKeysWaitingStreamIsNeverAccepted) {
  const Node host;
  const Node visitor;
  const std::array<Key, 2> keys;
  const Service service(host, {.admit = LH_ADMIT_ALLOWED},
                        {keys[0].shown.text, keys[1].shown.text});
  for (const Key& key : keys)
    must(lh_stream_ready(visitor.dial(service.address, {.secret_key = key.secret.text}), 0));
  must(lh_listener_revoke(service.handle, keys[0].shown.text));
  EXPECT_EQ(key_of(service.accept()), keys[1].shown.text);
}

}  // namespace
}  // namespace app
