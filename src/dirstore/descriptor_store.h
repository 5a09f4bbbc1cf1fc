#pragma once

#include <map>

#include "base/callback.h"
#include "base/scheduler.h"
#include "dirstore/notices.h"
#include "runtime/store.h"
#include "wire/directory.h"

namespace lh {

// What one directory keeps on its disk: under each key the descriptor that takes precedence, and
// what it must remember of its arcs. Writes that arrive during one commit share the next, and reads
// show only what is committed. In memory there is just the latter, and at most kMostWaiting writes.
class DescriptorStore {
 public:
  static constexpr std::size_t kMostWaiting = 1024;

  // What is kept under one key.
  struct Held {
    wire::Precedence precedence;
    // Empty if there is nothing.
    Bytes descriptor;

    bool is_below(const wire::Precedence& other) const {
      return descriptor.empty() || precedence < other;
    }
  };
  // A descriptor that has been checked.
  struct Item {
    wire::ArcName arc;
    BlindedKey key;
    Held held;
    // Only from a service.
    wire::SkippedCounts skipped;
  };
  // What it must remember of one arc of the ring with that seed.
  struct ArcRecord {
    wire::ArcName arc;
    Digest seed;
    // The latest that it has heard of.
    Generation generation = 0;
    // See wire::DiskState.
    std::optional<Generation> sure_at;
    // The last that it heard of in each epoch, from that of `sure_at` on.
    std::vector<wire::Membership> memberships;
    LH_FIELDS(arc, seed, generation, sure_at, memberships)
    bool operator==(const ArcRecord&) const = default;
  };
  enum class Source : std::uint8_t { kService, kSeat };
  // Gets nothing once the records, and each item or one no lower, are on the disk.
  using Written = std::function<void(std::optional<wire::Declined>)>;
  using Visitor = std::function<bool(const BlindedKey&, const Held&)>;

  DescriptorStore(Scheduler& scheduler, Store& store, std::uint64_t limit, Incarnation incarnation);

  Held find(const wire::ArcName& arc, const BlindedKey& key);
  // In the order of their keys, while `visit` returns true.
  void scan(const wire::ArcName& arc, const BlindedKey& first, const Visitor& visit);
  bool readable() const { return loaded_ && store_.readable(); }
  // Whether it has read what the disk remembers, which may open late. Until then its records and
  // incarnations are unknown, which is not the same as blank, and no record can be set.
  bool loaded() const { return loaded_; }

  // Only a service is refused for space, and only a seat can replace a descriptor by a twin.
  void write(std::vector<Item> items, Source source, Written done);

  // Whether a seat may copy so many more bytes from that peer, which are then counted. A full seat
  // must be able to catch up, but no one peer may fill its disk.
  [[nodiscard]] bool may_copy(const NodeId& peer, std::uint64_t bytes);

  const Notices& notices() const { return notices_; }
  // It counts at once, and reaches the disk when that works.
  void add_notice(Notices::Notice notice);

  // A blank one if there is none.
  ArcRecord record(const wire::ArcName& arc, const Digest& seed) const;
  // It reaches the disk no later than the next write.
  void set_record(const ArcRecord& record);
  // The one on the disk, if any. Good until the next commit ends.
  const ArcRecord* saved_record(const wire::ArcName& arc, const Digest& seed) const;
  // The last few in which this disk served.
  const std::vector<Incarnation>& incarnations() const { return past_.incarnations; }
  // The last that is on the disk.
  const std::optional<Incarnation>& saved_incarnation() const { return saved_incarnation_; }
  // Whether a seat was sure of the arc with this disk, under a release before 0.4.0.
  bool was_sure_before_upgrade(const wire::ArcName& arc) const;
  // The epoch in which it was so when release 0.3.0 last stopped cleanly, or else 0.
  Epoch sure_epoch_before_upgrade(const wire::ArcName& arc, const Digest& seed) const;

  // Erases the periods before `oldest`, and the derived rings before `oldest_derived`. It also
  // tries again to save records that could not be saved.
  void tidy(Period oldest, Period oldest_derived);
  // Saves the records again if nothing has been committed for that long, so that `failure` is true
  // of an idle disk too.
  void probe_after(Duration idle);

  std::uint64_t used() const { return used_; }
  // What counts against the limit: all but what it has copied from other seats. Copies pay no toll,
  // so one peer, or a little junk at each, could otherwise keep services out.
  std::uint64_t offered() const { return less_copies(used_, copies_); }
  std::uint64_t limit() const { return limit_; }
  std::size_t count() const { return count_; }
  // Why the last commit failed, if it did.
  const std::optional<std::string>& failure() const { return failure_; }
  // A commit has been under way for so long that it may never end.
  bool hangs() const;
  // More seats than may lie have offered it more than it will copy.
  bool has_no_room_for_copies() const;
  Duration failing_for() const { return failure_ ? scheduler_.now() - failing_since_ : 0s; }
  bool has_saved_records() const { return records_ == saved_records_; }

 private:
  struct OldArcMark {
    wire::ArcName arc;
    std::uint16_t unused = 0;
    bool once_sure = false;
    LH_FIELDS(arc, unused, once_sure)
  };
  struct Past {
    std::vector<Incarnation> incarnations;
    // Only releases before 0.4.0 added to these.
    std::vector<OldArcMark> arcs;
    LH_FIELDS(incarnations, arcs)
  };
  // What release 0.3.0 stored as it stopped.
  struct Farewell {
    struct Basis {
      Height unused = 0;
      Epoch epoch = 0;
      Digest seed;
      LH_FIELDS(unused, epoch, seed)
    };
    struct Seat {
      wire::ArcName arc;
      std::optional<Basis> sure_for;
      std::optional<Generation> unused;
      bool also_unused = false;
      LH_FIELDS(arc, sure_for, unused, also_unused)
    };
    Incarnation unused;
    std::vector<Seat> seats;
    LH_FIELDS(unused, seats)
  };
  using ArcRecords = std::vector<ArcRecord>;
  // By how much copies have grown the store.
  struct Copied {
    Period period{};
    std::uint64_t bytes = 0;
    LH_FIELDS(period, bytes)
    bool operator==(const Copied&) const = default;
  };
  using Copies = std::vector<Copied>;
  struct Write {
    std::vector<Item> items;
    Source source = Source::kService;
    Written done;
    std::optional<wire::Declined> declined;
  };
  // One commit, and the totals after it.
  struct Batch {
    std::map<Bytes, std::optional<Bytes>> changes;
    std::vector<Write> writes;
    std::uint64_t used = 0;
    std::size_t count = 0;
    Copies copies;
    std::optional<ArcRecords> records;
  };

  static std::uint64_t less_copies(std::uint64_t used, const Copies& copies);
  bool is_overdrawn(std::uint64_t overdraft) const;
  void load();
  void recount();
  void flush_soon();
  void flush();
  void add_expired(Batch& batch);
  void add_item(Batch& batch, Write& write, Item& item);
  void finish(const std::optional<std::string>& failure);

  Scheduler& scheduler_;
  Store& store_;
  const std::uint64_t limit_;
  const Incarnation incarnation_;
  bool loaded_ = false;
  std::uint64_t used_ = 0;
  std::size_t count_ = 0;
  Copies copies_;
  // What each peer has brought past the limit, since it was last half empty.
  std::map<NodeId, std::uint64_t> overdrafts_;
  std::uint64_t least_used_ = 0;
  Past past_;
  std::optional<Incarnation> saved_incarnation_;
  Farewell farewell_;
  ArcRecords records_;
  ArcRecords saved_records_;
  Notices notices_;
  bool records_unsaved_ = true;
  Period oldest_{};
  Period oldest_derived_{};
  bool may_have_expired_ = false;
  std::optional<std::string> failure_;
  Time failing_since_{};
  Time committed_at_{};
  std::vector<Write> waiting_;
  std::optional<Batch> committing_;
  Timer flush_;
  Lifetime lifetime_;
};

}  // namespace lh
