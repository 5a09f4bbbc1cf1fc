// An extension is for the node that reads it. A relay that passed one on would carry a mark.
#include "intro_point_fixture.h"
#include "wire/fork.h"

namespace lh::points {
namespace {

constexpr std::string_view kMark = "a mark";

template <class Message>
Message marked(Message message) {
  message.extensions.set(wire::may_ignore(77), bytes_of(kMark));
  return message;
}

bool heard_mark(const End& end) {
  return std::ranges::any_of(end.heard, [](const Bytes& message) {
    return text_of(message).find(kMark) != std::string_view::npos;
  });
}

TEST_F(IntroPointTest, PassesOnNoExtensionInEitherDirection) {
  End& host = connect(marked(wire::Attend{}));
  host.say(marked(wire::Register{secret_}));
  host.say(marked(wire::EarlyOffer{wire::EarlyKey{}}));
  host.say(wire::UnknownKind{200, copy_of(bytes_of(kMark))});
  const End& client = connect(marked(wire::Introduce{token_, std::nullopt, {7}}));
  host.say(marked(wire::Answers{.answers = {{0, wire::Verdict::kAccepted}}}));
  wire::Answers late;
  late.refusals.push_back({0, Bytes(8)});
  host.say(marked(late));
  clock_.advance(1s);
  EXPECT_EQ(forwarded(host).size(), 1U);
  EXPECT_EQ(client.replies(), "WAR");
  EXPECT_FALSE(heard_mark(host) || heard_mark(client));
}

// These are what relays decode and then pass on.
template <class T>
constexpr bool kExtensible = requires(T value) {
  value.extensions;
};
static_assert(!kExtensible<wire::Create> && !kExtensible<wire::CircuitFork> &&
              !kExtensible<wire::ForkStep> && !kExtensible<wire::EarlyKey>);

}  // namespace
}  // namespace lh::points
