#pragma once

#include <map>

#include "directory/publication.h"
#include "directory/publisher_pool.h"

namespace lh {

// Keeps one service's descriptors published, for every period that is due. Unless it is resumed, it
// learns the last revision from the directories. Idle, it takes about 5 KiB for one period.
class Publisher {
 public:
  struct Options {
    ServiceKey service;
    // Nothing if the host has no signing key for that period; it is asked again later.
    std::function<std::optional<Delegation>(Period)> delegation;
    // A new one at each call: Origin::courier(colour_of(service)).
    std::function<std::unique_ptr<Courier>()> courier;
    // For a first try that nobody waits for: couriers_through_hub.
    std::function<CouriersBySeat(const Seating&)> through_hub = [](const Seating& /*seating*/) {
      return CouriersBySeat();
    };
    // While it says no, no new revision is made; it is asked again shortly.
    std::function<bool()> may_revise = [] { return true; };
    // Whether a directory's descriptor with this certificate shows that the host's signing keys
    // have been superseded. If so it is not outbid. The handler must not call the publisher.
    std::function<bool(const wire::Descriptor&)> superseded_by = [](const auto&) { return false; };
    // A directory holds this valid descriptor, and will not take ours. True if it says all that
    // ours would, and then it is kept published in place of ours. Otherwise it is outbid. The
    // handler may call `amend`, and nothing else.
    std::function<bool(const wire::Descriptor&)> merge = [](const auto&) { return false; };
    // False while the host knows that it can reach no directory.
    std::function<bool()> online = [] { return true; };
    // If set, it publishes for that period alone, and at once.
    std::optional<Period> period;
  };

  // Of the current period.
  struct Status {
    std::optional<Period> period;
    // The last that was acknowledged, or else 0, and the seats that are known to hold it.
    Revision revision = 0;
    std::vector<NodeId> acknowledged_by;
    // Whether a visit would find the latest contents, by a quorum or as a hint.
    bool findable = false;
    // Why the latest contents are not acknowledged. Empty when they are.
    std::string trouble;
    // The only reason is that they have not had the time.
    bool under_way = false;
    // The effort that it is working on: for this period, or else for another.
    puzzle::Effort toll = 0;
    // About how long that will take, with the host's other tolls that go first.
    std::chrono::seconds toll_time{};
    bool operator==(const Status&) const = default;
  };

  Publisher(PublisherPool& pool, Options options);

  // Starts publishing, or publishes a new revision.
  void set_contents(DescriptorContents contents, Readers readers = std::nullopt);
  // In place of the first `set_contents`, for a public service whose descriptors say that already.
  void resume(const std::vector<SavedPublication>& saved, DescriptorContents contents);
  // Those that are acknowledged, oldest period first. Empty unless the present period's is.
  std::vector<SavedPublication> saved() const;
  const PublicationContext& context() const { return context_; }
  // For the next revision, whenever that comes.
  void amend(DescriptorContents contents, Readers readers);
  // A lookup has found that revision, and its contents have been merged. A first descriptor of that
  // period counts from there, and so need not be sent twice.
  void note_found(Period period, Revision revision);
  bool stopped() const { return !contents_; }
  // Publishes nothing more until the next `set_contents`.
  void stop();
  // Publishes a new revision now. `done` gets nothing if it is not acknowledged within 20 s.
  void publish_now(std::function<void(std::optional<Acknowledgement>)> done);
  // The network is back (Origin::on_colour_ready): try again without waiting, and audit within
  // `spread`.
  void retry(Duration spread = 0s);
  // Another host may have published: ask one directory of the current period what it holds.
  void audit_one(Publication::Haste haste = Publication::Haste::kPrompt);

  Status status() const;
  // The last that was sealed for that period, or shown by a directory; 0 if there is none.
  Revision revision(Period period) const;
  // The last of each period in season, oldest period first.
  std::vector<Acknowledgement> acknowledgements() const;
  // The status has changed.
  Callback<> on_status;
  // `saved` may have changed. The handler must not destroy the publisher.
  Callback<> on_progress;

 private:
  // One period's descriptor.
  struct Volume {
    explicit Volume(PublisherPool& pool) : wait(pool.scheduler()), payer(pool.tolls()) {}
    // The highest that was sealed here or shown by a directory.
    Revision revision = 0;
    // The highest count that a directory is known to have held. The next is one above, so a rival's
    // descriptor is never passed without being shown.
    std::uint64_t held = 0;
    // Those below its first count of this spell of publishing that it has not been shown.
    wire::SkippedCounts skipped;
    // It has yet to seal one in this spell.
    bool is_fresh = true;
    // Its publication is of a descriptor that another host sealed.
    bool adopted = false;
    // `publish_now` has asked for a new revision, so no other host's will do.
    bool must_seal = false;
    // The last that was sealed has the count of one that may yet have reached a directory.
    bool twin = false;
    // Of the rivals outbid since a publication was last acknowledged.
    unsigned bids = 0;
    Time first_bid{};
    bool has_key = true;
    std::optional<Turnstile::Rank> queued;
    // While it waits for its moment to be published ahead.
    std::optional<Time> moment;
    // It waits for its moment, a key or the next bid; then for its turn; then it has a publication.
    Timer wait;
    std::unique_ptr<Turnstile::Turn> turn;
    TollPayer payer;
    std::unique_ptr<Publication> publication;
    std::optional<Acknowledgement> acknowledged;
  };
  struct Waiter {
    Time deadline;
    std::function<void(std::optional<Acknowledgement>)> done;
  };

  void review();
  WallTime last_moment(Period period) const;
  void plan(Period period, Volume& volume, bool in_use);
  void revise();
  Turnstile::Rank rank_of(Period period, const Volume& volume) const;
  void queue(Period period, Volume& volume);
  void begin(Period period, Volume& volume);
  std::uint64_t first_count(const Delegation& delegation) const;
  void send(Period period, Volume& volume, Bytes descriptor);
  void meet(Period period, Volume& volume, const wire::Descriptor& rival);
  void take_progress(Volume& volume);
  void report_soon();
  void report();
  std::optional<Period> current_period() const;

  PublisherPool& pool_;
  const Options options_;
  const PublicationContext context_;
  // Nothing while it is stopped.
  std::optional<DescriptorContents> contents_;
  // When it last got them after having none, in network time.
  WallTime started_{};
  Readers readers_;
  std::map<Period, Volume> volumes_;
  std::pair<Period, Revision> found_;
  std::vector<Waiter> waiters_;
  std::optional<Status> reported_;
  RosterView::Subscription subscription_;
  Timer report_;
  Lifetime lifetime_;
};

}  // namespace lh
