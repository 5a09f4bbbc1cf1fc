#pragma once

#include <map>

#include "base/callback.h"
#include "base/scheduler.h"
#include "runtime/store.h"
#include "wire/directory.h"

namespace lh {

// What one directory keeps on its disk: under each key the descriptor that takes precedence, and
// what it must remember of its arcs. Writes that arrive during one commit share the next, and reads
// show only what is committed. In memory there are just the marks, and at most kMostWaiting writes.
class Shelf {
 public:
  static constexpr std::size_t kMostWaiting = 1024;

  // What is kept under one key.
  struct Held {
    wire::Precedence precedence;
    // Empty if there is nothing.
    Bytes descriptor;
  };
  // A descriptor that has been checked.
  struct Item {
    wire::ArcName arc;
    BlindedKey key;
    Held held;
  };
  // The last to begin joining in one seat and epoch, of those that this disk has heard of.
  struct Joiner {
    wire::ArcName arc;
    std::uint8_t seat = 0;
    NodeId id;
    Height height = 0;
    LH_FIELDS(arc, seat, id, height)
  };
  // What a seat is sure for. A recovery entry may leave out entries that gave the arc other marks,
  // or its period another ring.
  struct Basis {
    Height naming = 0;
    Epoch epoch = 0;
    Digest seed;
    LH_FIELDS(naming, epoch, seed)
    bool operator==(const Basis&) const = default;
  };
  // What a seat knew of itself.
  struct Legacy {
    wire::ArcName arc;
    std::optional<Basis> sure_for;
    std::optional<Generation> copied_at;
    // See ArcSeat::current. A farewell never says so, since an old copy has one too.
    bool current = false;
    LH_FIELDS(arc, sure_for, copied_at, current)
  };
  // That incarnation has ended, and a disk with this has all that it stored. This stays true of any
  // copy, however old: only the roster can say whether another has been named since.
  struct Farewell {
    Incarnation incarnation;
    std::vector<Legacy> seats;
    LH_FIELDS(incarnation, seats)
  };
  // Names one commit.
  struct Stamp {
    Incarnation writer;
    std::uint64_t number = 0;
    LH_FIELDS(writer, number)
    bool operator==(const Stamp&) const = default;
  };
  enum class Source : std::uint8_t { kService, kSeat };
  // Gets nothing once the marks, and each item or one no lower, are on the disk.
  using Written = std::function<void(std::optional<wire::Declined>)>;
  using Visitor = std::function<bool(const BlindedKey&, const Held&)>;

  Shelf(Scheduler& scheduler, Store& store, std::uint64_t limit, Incarnation incarnation);

  Held find(const wire::ArcName& arc, const BlindedKey& key);
  // In the order of their keys, while `visit` returns true.
  void scan(const wire::ArcName& arc, const BlindedKey& first, const Visitor& visit);
  bool readable() const { return store_.readable(); }

  // Only a service is refused for space, and only a seat can replace a descriptor by its twin.
  void write(std::vector<Item> items, Source source, Written done);

  // Whether a seat has been sure of the arc with this disk, which tells it from an emptied one.
  bool once_sure(const wire::ArcName& arc) const;
  // It reaches the disk with the next write.
  void set_once_sure(const wire::ArcName& arc);
  // Whether this disk served in that incarnation, one of the last few.
  bool records(Incarnation incarnation) const;

  const std::vector<Joiner>& joiners() const { return joiners_; }
  // It is kept unless a later one is known in that seat and epoch. A later recovery entry may leave
  // out a whole epoch.
  void note_joiner(const Joiner& joiner);
  // Whether one is on its way to a disk that takes writes.
  bool saving_joiners() const { return joiners_saved_ != joiners_noted_ && !failure_; }

  // Of the last commit that succeeded.
  const std::optional<Stamp>& stamp() const { return stamp_; }
  // There is a new one. It runs before any of that commit's writes is reported.
  Callback<> on_stamp;
  // Whether the disk, at the start, was as that commit or the next had left it.
  bool began_at(const Stamp& stamp) const { return stamp == began_.last || stamp == began_.before; }

  // The one that the disk has.
  std::optional<Farewell> farewell();
  // It reaches the disk with the next write, if that succeeds.
  void set_farewell(Farewell farewell) { farewell_ = std::move(farewell); }

  // Erases the periods before `oldest`, and the derived rings before `oldest_derived`. It also
  // tries again to save marks that could not be saved.
  void tidy(Period oldest, Period oldest_derived);

  std::uint64_t used() const { return used_; }
  std::uint64_t limit() const { return limit_; }
  std::size_t count() const { return count_; }
  // Why the last commit failed, if it did.
  const std::optional<std::string>& failure() const { return failure_; }
  // When the first of the failures in a row came.
  std::optional<Time> failing_since() const { return failing_since_; }

 private:
  struct ArcMark {
    wire::ArcName arc;
    // Release 0.1.0 kept a generation here.
    std::uint16_t unused = 0;
    bool once_sure = false;
    LH_FIELDS(arc, unused, once_sure)
  };
  struct Marks {
    std::vector<Incarnation> incarnations;
    std::vector<ArcMark> arcs;
    LH_FIELDS(incarnations, arcs)
  };
  struct Stamps {
    std::optional<Stamp> last;
    std::optional<Stamp> before;
    LH_FIELDS(last, before)
  };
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
    std::uint64_t joiners_noted = 0;
    std::optional<Stamp> stamp;
  };

  void recount();
  void flush_soon();
  void flush();
  void add_expired(Batch& batch);
  void add_item(Batch& batch, Write& write, Item& item);
  void finish(const std::optional<std::string>& failure);

  Scheduler& scheduler_;
  Store& store_;
  const std::uint64_t limit_;
  std::uint64_t used_ = 0;
  std::size_t count_ = 0;
  Marks marks_;
  bool marks_unsaved_ = true;
  std::vector<Joiner> joiners_;
  // Counts of the changes to those.
  std::uint64_t joiners_noted_ = 0;
  std::uint64_t joiners_saved_ = 0;
  const Stamps began_;
  std::optional<Stamp> stamp_;
  Stamp next_stamp_;
  std::optional<Farewell> farewell_;
  Period oldest_{};
  Period oldest_derived_{};
  bool may_have_expired_ = false;
  std::optional<std::string> failure_;
  std::optional<Time> failing_since_;
  std::vector<Write> waiting_;
  std::optional<Batch> committing_;
  Timer flush_;
  Lifetime lifetime_;
};

}  // namespace lh
