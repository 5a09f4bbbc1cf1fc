#include "hello_copier.h"

#include "relay/intro_point.h"
#include "wire/codec.h"

namespace lh::sim {
namespace {

constexpr std::size_t kMostTokens = 8;
constexpr std::size_t kMostWaiting = 4096;
// Beside the original, while its visit goes on, and when its host has forgotten the rendezvous.
constexpr std::array<Duration, 3> kDelays{0s, 1s, 12s};

class NoVisitor final : public Hop {
 public:
  void send(ByteSpan /*reply*/) override {}
};

}  // namespace

void real_handle(IntroPoint*, ByteSpan, std::unique_ptr<Hop>) asm("__real_" LH_INTRO_POINT);
void handle(IntroPoint* point, ByteSpan request,
            std::unique_ptr<Hop> hop) asm("__wrap_" LH_INTRO_POINT);

void handle(IntroPoint* point, ByteSpan request, std::unique_ptr<Hop> hop) {
  if (const Node& node = Acting::node(); node.copies_hellos && node.on_introduction) {
    node.on_introduction(request, [point](ByteSpan copy) {
      real_handle(point, copy, std::make_unique<NoVisitor>());
    });
  }
  real_handle(point, request, std::move(hop));
}

HelloCopier::HelloCopier(Node& node, Scheduler& scheduler) : node_(node), scheduler_(scheduler) {
  node_.on_introduction = [this](ByteSpan bytes, const Node::Introduce& introduce) {
    const auto request = wire::decode<wire::IntroRequest>(bytes);
    if (!request || std::holds_alternative<wire::Attend>(*request)) return;
    for (const Duration delay : kDelays) {
      later_.emplace_back(scheduler_).start(delay, [=, this] { copy(*request, introduce); });
    }
    while (later_.size() > kMostWaiting) later_.pop_front();
  };
}

void HelloCopier::copy(const wire::IntroRequest& request, const Node::Introduce& introduce) {
  const auto* original = std::get_if<wire::Introduce>(&request);
  if (original == nullptr) return introduce(wire::encode(request));
  std::erase(tokens_, original->token);
  tokens_.push_back(original->token);
  if (tokens_.size() > kMostTokens) tokens_.pop_front();
  wire::Introduce copied = *original;
  for (const wire::IntroToken& token : tokens_) {
    copied.token = token;
    introduce(wire::encode<wire::IntroRequest>(copied));
  }
}

}  // namespace lh::sim
