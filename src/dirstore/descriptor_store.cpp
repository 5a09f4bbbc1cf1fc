#include "dirstore/descriptor_store.h"

#include <utility>

#include "base/disk.h"
#include "directory/descriptor.h"
#include "wire/codec.h"

namespace lh {
namespace {

constexpr std::size_t kIncarnationsKept = 16;
constexpr std::size_t kMostErasedAtOnce = 4096;
// Catching up may double the limit. Two liars leave half of that for what honest seats hold.
constexpr std::uint64_t kOverdraftShares = 4;
constexpr std::ptrdiff_t kMostLiars = 2;

// The descriptors come last, oldest period first. Release 0.3.0 used the keys {0, 1} to {0, 3}.
constexpr ByteArray<1> kPastKey{0};
constexpr ByteArray<2> kFarewellKey{0, 2};
constexpr ByteArray<2> kArcRecordsKey{0, 4};
constexpr ByteArray<2> kNoticeKeys{0, 5};
constexpr ByteArray<2> kCopiesKey{0, 6};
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

// A record is a descriptor, which was checked before it was stored. Release 0.1.0 at times stored a
// twin before it, and the next two a few bytes after it.
DescriptorStore::Held unpack(ByteSpan record) {
  DescriptorStore::Held held;
  for (wire::Descriptor descriptor; record.size() >= kSmallDescriptor; descriptor = {}) {
    wire::Reader reader(record);
    if (!reader.get(descriptor)) break;
    held = {precedence_of(descriptor), copy_of(record.first(record.size() - reader.rest().size()))};
    record = reader.rest();
  }
  return held;
}

template <class Records>
auto* find_record(Records& records, const wire::ArcName& arc, const Digest& seed) {
  const auto found = std::ranges::find_if(records, [&](const DescriptorStore::ArcRecord& it) {
    return it.arc == arc && it.seed == seed;
  });
  return found != records.end() ? &*found : nullptr;
}

}  // namespace

DescriptorStore::DescriptorStore(Scheduler& scheduler, Store& store, std::uint64_t limit,
                                 Incarnation incarnation)
    : scheduler_(scheduler),
      store_(store),
      limit_(limit),
      incarnation_(incarnation),
      notices_(kNoticeKeys),
      flush_(scheduler) {
  load();
  flush_soon();
}

void DescriptorStore::load() {
  auto past = stored<Past>(store_, kPastKey);
  auto farewell = stored<Farewell>(store_, kFarewellKey);
  auto records = stored<ArcRecords>(store_, kArcRecordsKey);
  loaded_ = store_.readable();
  if (!loaded_) return;
  past_ = std::move(past).value_or(Past{});
  farewell_ = std::move(farewell).value_or(Farewell{});
  saved_records_ = records_ = std::move(records).value_or(ArcRecords{});
  notices_.load(store_);
  auto& incarnations = past_.incarnations;
  if (!incarnations.empty()) saved_incarnation_ = incarnations.front();
  incarnations.insert(incarnations.begin(), incarnation_);
  incarnations.resize(std::min(incarnations.size(), kIncarnationsKept));
  recount();
  least_used_ = used_;
  // So that the next `tidy` looks at these records too.
  oldest_ = oldest_derived_ = {};
}

std::uint64_t DescriptorStore::less_copies(std::uint64_t used, const Copies& copies) {
  for (const Copied& copied : copies) used -= std::min(used, copied.bytes);
  return used;
}

void DescriptorStore::recount() {
  used_ = count_ = 0;
  copies_ = stored<Copies>(store_, kCopiesKey).value_or(Copies{});
  store_.scan(kDescriptorKeys, [this](ByteSpan, ByteSpan record) {
    used_ += unpack(record).descriptor.size();
    ++count_;
    return true;
  });
}

DescriptorStore::Held DescriptorStore::find(const wire::ArcName& arc, const BlindedKey& key) {
  return unpack(store_.get(record_key(arc, key)).value_or(Bytes{}));
}

void DescriptorStore::scan(const wire::ArcName& arc, const BlindedKey& first,
                           const Visitor& visit) {
  store_.scan(record_key(arc, first), [&](ByteSpan key, ByteSpan value) {
    const auto record = wire::decode<RecordKey>(key);
    if (!record || record->arc != arc) return false;
    const Held held = unpack(value);
    return held.descriptor.empty() || visit(record->key, held);
  });
}

void DescriptorStore::write(std::vector<Item> items, Source source, Written done) {
  if (waiting_.size() >= kMostWaiting) {
    return scheduler_.defer(lifetime_.guard([done] { done(wire::Declined::kBusy); }));
  }
  waiting_.push_back({std::move(items), source, std::move(done)});
  flush_soon();
}

bool DescriptorStore::may_copy(const NodeId& peer, std::uint64_t bytes) {
  if (used_ <= limit_ / 2) overdrafts_.clear();
  least_used_ = std::min(least_used_, used_);
  if (bytes == 0 || used_ + bytes <= limit_) return true;
  std::uint64_t& overdraft = overdrafts_[peer];
  if (is_overdrawn(overdraft)) return false;
  overdraft += bytes;
  return true;
}

bool DescriptorStore::is_overdrawn(std::uint64_t overdraft) const {
  if (used_ / 2 >= limit_) return true;
  // Shares are not stored. Those after a restart are of the room that is left, and so leave some.
  const std::uint64_t room = limit_ - (std::max(least_used_, limit_) - limit_);
  return overdraft >= room / kOverdraftShares;
}

bool DescriptorStore::has_no_room_for_copies() const {
  const auto refused = [this](const auto& peer) { return is_overdrawn(peer.second); };
  return used_ > limit_ && std::ranges::count_if(overdrafts_, refused) > kMostLiars;
}

void DescriptorStore::add_notice(Notices::Notice notice) {
  notices_.add(std::move(notice));
  if (!failure_ && !notices_.saved()) flush_soon();
}

DescriptorStore::ArcRecord DescriptorStore::record(const wire::ArcName& arc,
                                                   const Digest& seed) const {
  const ArcRecord* found = find_record(records_, arc, seed);
  return found != nullptr ? *found : ArcRecord{arc, seed};
}

void DescriptorStore::set_record(const ArcRecord& record) {
  if (!loaded_) return;
  ArcRecord* found = find_record(records_, record.arc, record.seed);
  if (found != nullptr && *found == record) return;
  (found != nullptr ? *found : records_.emplace_back()) = record;
  records_unsaved_ = true;
  flush_soon();
}

const DescriptorStore::ArcRecord* DescriptorStore::saved_record(const wire::ArcName& arc,
                                                                const Digest& seed) const {
  return find_record(saved_records_, arc, seed);
}

bool DescriptorStore::was_sure_before_upgrade(const wire::ArcName& arc) const {
  return std::ranges::any_of(
      past_.arcs, [&](const OldArcMark& mark) { return mark.arc == arc && mark.once_sure; });
}

Epoch DescriptorStore::sure_epoch_before_upgrade(const wire::ArcName& arc,
                                                 const Digest& seed) const {
  const auto seat = std::ranges::find(farewell_.seats, arc, &Farewell::Seat::arc);
  if (seat == farewell_.seats.end() || !seat->sure_for) return 0;
  return seat->sure_for->seed == seed ? seat->sure_for->epoch : 0;
}

void DescriptorStore::tidy(Period oldest, Period oldest_derived) {
  if (oldest != oldest_ || oldest_derived != oldest_derived_) {
    oldest_ = oldest;
    oldest_derived_ = oldest_derived;
    may_have_expired_ = true;
    const auto expired = [&](const auto& record) { return record.arc.ring.period < oldest; };
    std::erase_if(past_.arcs, expired);
    std::erase_if(records_, expired);
    notices_.forget(expired);
  }
  notices_.forget([this](const Notices::Notice& notice) {
    return !find(notice.arc, notice.key).is_below(notice.precedence);
  });
  if (may_have_expired_ || records_unsaved_) flush_soon();
}

bool DescriptorStore::hangs() const {
  return committing_ && scheduler_.now() > committed_at_ + kDiskHungAfter;
}

void DescriptorStore::probe_after(Duration idle) {
  if (committing_ || scheduler_.now() < committed_at_ + idle) return;
  records_unsaved_ = true;
  flush_soon();
}

void DescriptorStore::flush_soon() {
  if (!committing_ && !flush_.running()) flush_.start(0s, [this] { flush(); });
}

void DescriptorStore::flush() {
  if (!loaded_) load();
  Batch& batch =
      committing_.emplace(Batch{{}, std::exchange(waiting_, {}), used_, count_, copies_});
  if (may_have_expired_) add_expired(batch);
  for (Write& write : batch.writes) {
    for (Item& item : write.items) add_item(batch, write, item);
    write.items.clear();
  }
  if (batch.copies != copies_) batch.changes[copy_of(kCopiesKey)] = wire::encode(batch.copies);
  if (std::exchange(records_unsaved_, false)) {
    batch.changes[copy_of(kPastKey)] = wire::encode(past_);
    batch.changes[copy_of(kArcRecordsKey)] = wire::encode(records_);
    batch.records = records_;
  }
  if (!failure_) batch.changes.merge(notices_.take_changes());
  if (batch.changes.empty() && readable()) return finish(std::nullopt);
  std::vector<Store::Change> changes;
  changes.reserve(batch.changes.size());
  for (auto& [key, value] : batch.changes) changes.push_back({key, std::move(value)});
  committed_at_ = scheduler_.now();
  store_.commit(std::move(changes),
                lifetime_.guard([this](const auto& failure) { finish(failure); }));
}

void DescriptorStore::add_expired(Batch& batch) {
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
  if (may_have_expired_) return;
  std::erase_if(batch.copies, [this](const Copied& copied) { return copied.period < oldest_; });
}

void DescriptorStore::add_item(Batch& batch, Write& write, Item& item) {
  Bytes key = record_key(item.arc, item.key);
  const auto pending = batch.changes.find(key);
  const auto record = pending == batch.changes.end() ? store_.get(key) : pending->second;
  const Held held = record ? unpack(*record) : Held{};
  auto& [precedence, descriptor] = item.held;
  const bool wins = write.source == Source::kService
                        ? item.skipped.lets_replace(precedence, held.precedence)
                        : precedence >= held.precedence;
  if (!held.descriptor.empty() && (!wins || descriptor == held.descriptor)) return;
  const std::uint64_t used =
      batch.used + descriptor.size() - std::min<std::uint64_t>(batch.used, held.descriptor.size());
  if (used > batch.used && write.source == Source::kSeat) {
    const Period period = item.arc.ring.period;
    const auto known = std::ranges::find(batch.copies, period, &Copied::period);
    (known != batch.copies.end() ? *known : batch.copies.emplace_back(Copied{period})).bytes +=
        used - batch.used;
  } else if (used > batch.used && less_copies(used, batch.copies) > limit_) {
    write.declined = wire::Declined::kFull;
    return;
  }
  batch.used = used;
  batch.count += record ? 0 : 1;
  batch.changes[std::move(key)] = std::move(descriptor);
}

void DescriptorStore::finish(const std::optional<std::string>& failure) {
  const Batch batch = std::move(*committing_);
  committing_.reset();
  if (failure) {
    // With the records to save again, nothing is acknowledged until a sync has succeeded.
    records_unsaved_ = may_have_expired_ = true;
  } else if (failure_) {
    recount();
  } else {
    used_ = batch.used;
    count_ = batch.count;
    copies_ = batch.copies;
  }
  if (!failure && batch.records) {
    saved_records_ = *batch.records;
    saved_incarnation_ = past_.incarnations.front();
  }
  if (!failure_) failing_since_ = scheduler_.now();
  failure_ = failure;
  // After a failure only a new write or `tidy` tries again, so that a full disk is not spun on.
  const bool has_just_opened = !loaded_ && store_.readable();
  if (!waiting_.empty() || has_just_opened ||
      (!failure && (records_unsaved_ || may_have_expired_ || !notices_.saved())))
    flush_soon();
  const auto alive = lifetime_.watch();
  for (const Write& write : batch.writes) {
    write.done(failure ? wire::Declined::kDiskFailed : write.declined);
    if (alive.expired()) return;
  }
}

}  // namespace lh
