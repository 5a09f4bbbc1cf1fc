#include "relay/handshake_keys.h"

#include "base/error.h"
#include "base/log.h"
#include "wire/hop.h"
#include "wire/stored.h"

namespace lh {
namespace {

constexpr Duration kLife = 24h;
constexpr Duration kOverlap = 1h;
constexpr std::size_t kSeenPerHalf = 1 << 15;

struct StoredKeys {
  static constexpr std::string_view kFormat = "handshake-keys 1";
  WallTime made;
  Secret current;
  std::optional<Secret> previous;
  LH_FIELDS(made, current, previous)
};

ReplayMemory empty_half() {
  ReplayMemory half(kSeenPerHalf);
  half.reserve();
  return half;
}

}  // namespace

HandshakeKeys::HandshakeKeys(Scheduler& scheduler, Path file)
    : scheduler_(scheduler),
      file_(scheduler, std::move(file)),
      seen_(empty_half()),
      seen_before_(empty_half()) {
  try {
    if (const auto stored = wire::restore<StoredKeys>(file_.path())) {
      made_ = stored->made;
      current_.emplace(stored->current);
      if (stored->previous) previous_.emplace(*stored->previous);
    }
  } catch (const Error& error) {
    log::warning("making a new handshake key: {}", error.what());
  }
  age();
}

HandshakeKeys::HandshakeKeys(Scheduler& scheduler, const DhKey& lasting)
    : scheduler_(scheduler),
      file_(scheduler, {}),
      current_(lasting),
      seen_(kSeenPerHalf),
      seen_before_(kSeenPerHalf) {}

void HandshakeKeys::age() {
  timer_.start(1min, [this] { age(); });
  // A clock that is set back ages the key too.
  const Duration age = std::chrono::abs(scheduler_.wall() - made_);
  if (!current_ || age >= kLife) {
    previous_ = std::exchange(current_, DhKey::generate());
    made_ = scheduler_.wall();
    save();
    on_replaced();
  } else if (previous_ && age >= kOverlap) {
    previous_.reset();
    save();
  }
}

void HandshakeKeys::save() {
  const StoredKeys keys{made_, current_->secret(),
                        previous_ ? std::optional(previous_->secret()) : std::nullopt};
  file_.save(wire::stored_form(keys), [this](const auto& failure) {
    if (!failure) return;
    // Keys in memory serve as well, but an old one must not stay on disk.
    run_on_disk(
        scheduler_, [path = file_.path()] { remove_file(path); }, [](const auto&) {});
  });
}

const DhKey* HandshakeKeys::find(std::uint32_t hint) const {
  for (const auto* key : {&current_, &previous_}) {
    if (*key && wire::key_hint((*key)->public_key()) == hint) return &**key;
  }
  return nullptr;
}

bool HandshakeKeys::first_use(const DhPublic& ephemeral) {
  const Digest print{ephemeral.bytes};
  if (seen_.full()) seen_before_ = std::exchange(seen_, empty_half());
  return !seen_before_.holds(print) && seen_.remember(print) == ReplayMemory::Finding::kNew;
}

}  // namespace lh
