#include "directory/shelf.h"

#include <utility>

#include "directory/descriptor.h"
#include "wire/codec.h"

namespace lh {
namespace {

constexpr std::size_t kIncarnationsKept = 16;
constexpr std::size_t kMostErasedAtOnce = 4096;

// The marks come first, and then the descriptors, oldest period first.
constexpr ByteArray<1> kMarksKey{0};
constexpr ByteArray<2> kJoinersKey{0, 1};
constexpr ByteArray<2> kFarewellKey{0, 2};
constexpr ByteArray<2> kStampsKey{0, 3};
constexpr ByteArray<1> kDescriptorKeys{1};

struct RecordKey {
  std::uint8_t kind = kDescriptorKeys[0];
  wire::ArcName arc;
  BlindedKey key;
  LH_FIELDS(kind, arc, key)
};

Bytes record_key(const wire::ArcName& arc, const BlindedKey& key) {
  return wire::encode(RecordKey{.arc = arc, .key = key});
}

template <class Value>
std::optional<Value> stored(Store& store, ByteSpan key) {
  const auto bytes = store.get(key);
  return bytes ? wire::decode<Value>(*bytes) : std::nullopt;
}

// A record is a descriptor, which was checked before it was stored, and then its term. Release
// 0.1.0 stored no term, but at times a twin before the one that it served. What it acknowledged
// must take precedence over a twin that nobody has vouched for, so it gets the earliest term.
Shelf::Held unpack(ByteSpan record) {
  Shelf::Held held;
  for (wire::Descriptor descriptor; record.size() >= kSmallDescriptor; descriptor = {}) {
    wire::Reader reader(record);
    if (!reader.get(descriptor)) break;
    held = {wire::Precedence{descriptor.revision, wire::Term{}},
            copy_of(record.first(record.size() - reader.rest().size()))};
    record = reader.rest();
  }
  if (const auto term = wire::decode<std::optional<wire::Term>>(record))
    held.precedence.term = *term;
  return held;
}

}  // namespace

Shelf::Shelf(Scheduler& scheduler, Store& store, std::uint64_t limit, Incarnation incarnation)
    : scheduler_(scheduler),
      store_(store),
      limit_(limit),
      marks_(stored<Marks>(store, kMarksKey).value_or(Marks{})),
      joiners_(stored<std::vector<Joiner>>(store, kJoinersKey).value_or(std::vector<Joiner>{})),
      began_(stored<Stamps>(store, kStampsKey).value_or(Stamps{})),
      stamp_(began_.last),
      next_stamp_{incarnation},
      flush_(scheduler) {
  auto& incarnations = marks_.incarnations;
  incarnations.insert(incarnations.begin(), incarnation);
  incarnations.resize(std::min(incarnations.size(), kIncarnationsKept));
  recount();
  flush_soon();
}

void Shelf::recount() {
  used_ = count_ = 0;
  store_.scan(kDescriptorKeys, [this](ByteSpan, ByteSpan record) {
    used_ += unpack(record).descriptor.size();
    ++count_;
    return true;
  });
}

Shelf::Held Shelf::find(const wire::ArcName& arc, const BlindedKey& key) {
  return unpack(store_.get(record_key(arc, key)).value_or(Bytes{}));
}

void Shelf::scan(const wire::ArcName& arc, const BlindedKey& first, const Visitor& visit) {
  store_.scan(record_key(arc, first), [&](ByteSpan key, ByteSpan value) {
    const auto record = wire::decode<RecordKey>(key);
    if (!record || record->arc != arc) return false;
    const Held held = unpack(value);
    return held.descriptor.empty() || visit(record->key, held);
  });
}

void Shelf::write(std::vector<Item> items, Source source, Written done) {
  if (waiting_.size() >= kMostWaiting) {
    return scheduler_.defer(lifetime_.guard([done] { done(wire::Declined::kBusy); }));
  }
  waiting_.push_back({std::move(items), source, std::move(done)});
  flush_soon();
}

bool Shelf::once_sure(const wire::ArcName& arc) const {
  return std::ranges::any_of(
      marks_.arcs, [&](const ArcMark& mark) { return mark.arc == arc && mark.once_sure; });
}

void Shelf::set_once_sure(const wire::ArcName& arc) {
  if (once_sure(arc)) return;
  marks_.arcs.push_back({.arc = arc, .once_sure = true});
  marks_unsaved_ = true;
  flush_soon();
}

bool Shelf::records(Incarnation incarnation) const {
  return std::ranges::find(marks_.incarnations, incarnation) != marks_.incarnations.end();
}

std::optional<Shelf::Farewell> Shelf::farewell() { return stored<Farewell>(store_, kFarewellKey); }

void Shelf::note_joiner(const Joiner& joiner) {
  const auto known = std::ranges::find_if(joiners_, [&](const Joiner& it) {
    return it.arc == joiner.arc && it.seat == joiner.seat &&
           epoch_of(it.height) == epoch_of(joiner.height);
  });
  if (known != joiners_.end() && known->height >= joiner.height) return;
  (known != joiners_.end() ? *known : joiners_.emplace_back()) = joiner;
  ++joiners_noted_;
  marks_unsaved_ = true;
  flush_soon();
}

void Shelf::tidy(Period oldest, Period oldest_derived) {
  if (oldest != oldest_ || oldest_derived != oldest_derived_) {
    oldest_ = oldest;
    oldest_derived_ = oldest_derived;
    may_have_expired_ = true;
    std::erase_if(marks_.arcs, [&](const ArcMark& mark) { return mark.arc.ring.period < oldest; });
    std::erase_if(joiners_, [&](const Joiner& it) { return it.arc.ring.period < oldest; });
  }
  if (may_have_expired_ || marks_unsaved_) flush_soon();
}

void Shelf::flush_soon() {
  if (!committing_ && !flush_.running()) flush_.start(0s, [this] { flush(); });
}

void Shelf::flush() {
  Batch& batch =
      committing_.emplace(Batch{{}, std::exchange(waiting_, {}), used_, count_, joiners_noted_});
  if (may_have_expired_) add_expired(batch);
  for (Write& write : batch.writes) {
    for (Item& item : write.items) add_item(batch, write, item);
    write.items.clear();
  }
  if (std::exchange(marks_unsaved_, false)) {
    batch.changes[copy_of(kMarksKey)] = wire::encode(marks_);
    batch.changes[copy_of(kJoinersKey)] = wire::encode(joiners_);
  }
  if (const auto farewell = std::exchange(farewell_, std::nullopt)) {
    batch.changes[copy_of(kFarewellKey)] = wire::encode(*farewell);
  }
  if (batch.changes.empty() && store_.readable()) return finish(std::nullopt);
  ++next_stamp_.number;
  batch.stamp = next_stamp_;
  batch.changes[copy_of(kStampsKey)] = wire::encode(Stamps{batch.stamp, stamp_});
  std::vector<Store::Change> changes;
  changes.reserve(batch.changes.size());
  for (auto& [key, value] : batch.changes) changes.push_back({key, std::move(value)});
  store_.commit(std::move(changes),
                lifetime_.guard([this](const auto& failure) { finish(failure); }));
}

void Shelf::add_expired(Batch& batch) {
  std::optional<Bytes> from = copy_of(kDescriptorKeys);
  const auto erase = [&](ByteSpan key, ByteSpan value) {
    const auto record = wire::decode<RecordKey>(key);
    if (record && record->arc.ring.period >= oldest_) {
      const auto [period, derived] = record->arc.ring;
      if (period >= oldest_derived_) return false;
      if (!derived) {
        from = record_key({{period, true}}, {});
        return false;
      }
    }
    batch.changes[copy_of(key)] = std::nullopt;
    batch.used -= std::min<std::uint64_t>(batch.used, unpack(value).descriptor.size());
    batch.count -= std::min<std::size_t>(batch.count, 1);
    return batch.changes.size() < kMostErasedAtOnce;
  };
  while (const auto first = std::exchange(from, std::nullopt)) store_.scan(*first, erase);
  may_have_expired_ = batch.changes.size() == kMostErasedAtOnce;
}

void Shelf::add_item(Batch& batch, Write& write, Item& item) {
  Bytes key = record_key(item.arc, item.key);
  const auto pending = batch.changes.find(key);
  const auto record = pending == batch.changes.end() ? store_.get(key) : pending->second;
  const Held held = record ? unpack(*record) : Held{};
  auto& [precedence, descriptor] = item.held;
  const bool twin =
      precedence.revision == held.precedence.revision && descriptor != held.descriptor;
  if (precedence <= held.precedence || (twin && write.source == Source::kService)) return;
  const std::uint64_t used =
      batch.used + descriptor.size() - std::min<std::uint64_t>(batch.used, held.descriptor.size());
  if (write.source == Source::kService && used > limit_ && used > batch.used) {
    write.declined = wire::Declined::kFull;
    return;
  }
  batch.used = used;
  batch.count += record ? 0 : 1;
  append(descriptor, wire::encode(precedence.term));
  batch.changes[std::move(key)] = std::move(descriptor);
}

void Shelf::finish(const std::optional<std::string>& failure) {
  const Batch batch = std::move(*committing_);
  committing_.reset();
  if (failure) {
    // With the marks to save again, nothing is acknowledged until a sync has succeeded.
    marks_unsaved_ = may_have_expired_ = true;
  } else if (failure_) {
    recount();
  } else {
    used_ = batch.used;
    count_ = batch.count;
  }
  if (!failure) joiners_saved_ = batch.joiners_noted;
  if (!failure || !failure_)
    failing_since_ = failure ? std::optional(scheduler_.now()) : std::nullopt;
  failure_ = failure;
  // After a failure only a new write or `tidy` tries again, so that a full disk is not spun on.
  if (!waiting_.empty() || (!failure && (marks_unsaved_ || may_have_expired_))) flush_soon();
  if (!failure && batch.stamp) {
    stamp_ = batch.stamp;
    on_stamp();
  }
  const auto alive = lifetime_.watch();
  for (const Write& write : batch.writes) {
    write.done(failure ? wire::Declined::kDiskFailed : write.declined);
    if (alive.expired()) return;
  }
}

}  // namespace lh
