#include "relay/handshake_keys.h"

#include "base/error.h"
#include "base/log.h"
#include "wire/hop.h"
#include "wire/stored.h"

namespace lh {
namespace {

constexpr Duration kLife = 24h;
constexpr Duration kOverlap = 1h;
// For the roster or the disk. Visits go on for as long without the authorities.
constexpr Duration kLongestWait = std::chrono::weeks(1);
constexpr std::size_t kSeenPerHalf = 1 << 15;

struct StoredKeys {
  static constexpr std::string_view kFormat = "handshake-keys 2";
  WallTime made;
  Secret current;
  std::optional<Secret> previous;
  std::optional<WallTime> listed_since;
  LH_FIELDS(made, current, previous, listed_since)
};

struct StoredKeys1 {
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

HandshakeKeys::HandshakeKeys(Scheduler& scheduler, Path file, IsListed is_listed)
    : scheduler_(scheduler),
      file_(scheduler, std::move(file)),
      is_listed_(std::move(is_listed)),
      seen_(empty_half()),
      seen_before_(empty_half()) {
  try {
    restore();
  } catch (const Error& error) {
    log::warning("making a new handshake key: {}", error.what());
  }
  if (!current_) {
    adopt(DhKey::generate(), scheduler_.wall());
    save();
  }
  age();
}

HandshakeKeys::HandshakeKeys(Scheduler& scheduler, const DhKey& lasting)
    : scheduler_(scheduler),
      file_(scheduler, {}),
      current_(lasting),
      seen_(kSeenPerHalf),
      seen_before_(kSeenPerHalf) {}

void HandshakeKeys::restore() {
  const auto old = wire::restore_if_in_format<StoredKeys1>(file_.path());
  const auto stored = old ? StoredKeys{old->made, old->current, old->previous}
                          : wire::restore<StoredKeys>(file_.path());
  if (!stored) return;
  made_ = stored->made;
  current_.emplace(stored->current);
  if (stored->previous) previous_.emplace(*stored->previous);
  listed_since_ = stored->listed_since;
}

void HandshakeKeys::age() {
  timer_.start(1min, [this] { age(); });
  if (replacing_) return;
  // A clock that is set back ages the key too.
  const Duration age = std::chrono::abs(scheduler_.wall() - made_);
  const bool listed = is_listed_(current());
  const bool newly_listed = listed && previous_ && !listed_since_;
  if (newly_listed) listed_since_ = scheduler_.wall();
  const bool overdue = age >= kLongestWait;
  const bool outlived =
      listed && listed_since_ && std::chrono::abs(scheduler_.wall() - *listed_since_) >= kOverlap;
  const bool erases = previous_ && (overdue || outlived);
  if (erases) previous_.reset();
  if (overdue || (age >= kLife && listed && !previous_)) return replace(overdue);
  if (erases || newly_listed || file_.failure()) save();
}

// A key that was listed but not stored would be lost in a restart, so a new one waits for the disk.
void HandshakeKeys::replace(bool overdue) {
  const DhKey key = DhKey::generate();
  const StoredKeys keys{scheduler_.wall(), key.secret(), current_.value().secret()};
  replacing_ = true;
  file_.save(wire::stored_form(keys), [this, key, made = keys.made, overdue](const auto& failure) {
    replacing_ = false;
    if (failure && !overdue) return;
    adopt(key, made);
    if (!failure) return;
    // Keys in memory serve as well, but an old one must not stay on disk for ever.
    run_on_disk(
        scheduler_, [path = file_.path()] { remove_file(path); }, [](const auto&) {});
  });
}

void HandshakeKeys::adopt(const DhKey& key, WallTime made) {
  previous_ = std::exchange(current_, key);
  made_ = made;
  listed_since_.reset();
  on_replaced();
}

void HandshakeKeys::save() {
  file_.save(wire::stored_form(
      StoredKeys{made_, current_.value().secret(),
                 previous_ ? std::optional(previous_->secret()) : std::nullopt, listed_since_}));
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
