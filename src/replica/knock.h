#pragma once

#include "circuit/dial.h"
#include "wire/instance.h"

// A knock goes from one instance to another through an introduction point, to which it looks like a
// hello that is refused. It is sealed under a key that only the service's hosts have, so it costs
// its receiver no circuit, and no visitor can make one.
namespace lh {

struct KnockKey {
  Period period{};
  Secret secret;
};
KnockKey knock_key(const Delegation& delegation);

// A knock is good at one point only, so that point's replay memory covers it.
Bytes seal_knock(const KnockKey& key, const wire::IntroToken& token, const wire::Knock& knock);
[[nodiscard]] std::optional<wire::Knock> open_knock(const KnockKey& key,
                                                    const wire::IntroToken& token, ByteSpan sealed);
// An answer is good for one sealed knock only.
Bytes seal_answer(const KnockKey& key, ByteSpan knock, const wire::KnockAnswer& answer);
[[nodiscard]] std::optional<wire::KnockAnswer> open_answer(const KnockKey& key, ByteSpan knock,
                                                           ByteSpan sealed);

// One knock at one point. Destroying it ends it.
class Knocker {
 public:
  // The point's word, or none.
  enum class Miss : std::uint8_t { kBusy, kGone, kUnheard, kNothing };

  Knocker(Origin& origin, Colour colour, const KnockKey& key, const wire::ListedPoint& point,
          const wire::Knock& knock);

  bool has_reached_point() const { return circuit_ != nullptr; }
  // The point has it, and says that the host is at work on a queue.
  bool is_queued() const { return queued_; }

  // Exactly one of these comes.
  Callback<const wire::KnockAnswer&> on_answer;
  Callback<Miss> on_miss;

 private:
  void hear(ByteSpan message);

  const KnockKey key_;
  const Bytes sealed_;
  std::unique_ptr<Dial> dial_;
  std::unique_ptr<Circuit> circuit_;
  std::size_t progress_ = 0;
  bool queued_ = false;
  Timer limit_;
};

}  // namespace lh
