#pragma once

#include <list>

#include "base/random.h"
#include "names/name_store.h"

namespace lh {

// Why a list was not brought up to date.
struct ListFailure {
  // A word for programs, as in docs/errors.md.
  std::string error;
  // It holds no address.
  std::string message;
  bool is_retired = false;
  // The client was asleep or off the network, so this says nothing of the publisher.
  bool is_cut_off = false;
};
ListFailure refusal_of(ListError error);

// Keeps a store's lists up to date. It fetches each one whole when it starts, and then at random
// gaps. No lookup of a name reaches it, so no fetch can show that one was made.
class ListFollower {
 public:
  using Downloaded = std::function<void(const std::variant<Bytes, ListFailure>&)>;
  // Gets a publisher's file, and calls back once, unless what it returns is destroyed first.
  using Download = std::function<std::shared_ptr<void>(const ServiceKey&, Downloaded)>;
  using Done = std::function<void(const std::optional<ListFailure>&)>;

  // For how long a fetch vouches for a list. The next comes in time for several tries.
  static constexpr Duration kLongestTrust = 2h;

  // `gap` is the mean time between two fetches of a list, and an hour at most.
  ListFollower(Scheduler& scheduler, Random& random, NameStore& store, Download download,
               Duration gap);

  // Fetches the list now, and follows it only if that works. Both throw as the store does.
  // The task that it returns calls the following off, unless the list has come by then.
  Task follow(const std::string& label, const ServiceKey& publisher, const Done& done);
  void unfollow(const std::string& label, const DiskDone& done);
  // Fetches every list now.
  void refresh(const Task& done);
  // Whether no fetch has vouched for that list since the start, or lately. Its names must not be
  // used then: whoever has seized a withdrawn address can also keep the publisher down.
  bool is_stale(const std::string& label) const;
  // Whether it is stale, and its publisher's first chance to end that is under way or about to be.
  bool is_unchecked(const std::string& label) const { return unchecked_.contains(label); }
  // For such a list. `done` is called when the next try ends, or the list is dropped.
  void after_next_try(const std::string& label, Task done);
  // Calls every such `done` now.
  void end_all_waits();
  // The client was away, so tries of such lists that are under way prove nothing. They begin again
  // a few times, and then go on, lest none ever ends. A list that went stale meanwhile is fetched.
  void restart_checks();

  // Of that list's last fetch.
  std::optional<ListFailure> failure(const std::string& label) const;

 private:
  enum class Reason : std::uint8_t { kUpdate, kFollow };
  struct Fetch {
    std::string label;
    ServiceKey publisher;
    Reason reason;
    std::vector<Done> waiting;
    std::shared_ptr<void> download;
    // Another has stored a list meanwhile, so an older one is no sign of a rollback.
    bool overtaken = false;
    bool must_restart = false;
    int restarts = 0;
    std::shared_ptr<bool> called_off = std::make_shared<bool>();
  };
  struct Schedule {
    explicit Schedule(Scheduler& scheduler) : next(scheduler) {}

    Timer next;
    std::int64_t failures = 0;
    // The list was stale at the first of those.
    bool began_stale = false;
    std::optional<ListFailure> failure;
    std::optional<Time> last_success;
    // Some try since the start has.
    bool has_reached_network = false;
  };

  Fetch& start(const std::string& label, const ServiceKey& publisher, Reason reason);
  void download(std::list<Fetch>::iterator fetch);
  // Whether one was under way.
  bool cancel_follow(const std::string& label);
  void finish(const Fetch& fetch, const std::variant<Bytes, ListFailure>& result);
  std::optional<ListFailure> store(const Fetch& fetch, const Bytes& file);
  void end_waits(const std::string& label, bool is_checked);
  bool is_followed(const Fetch& fetch) const;
  Duration mean_gap(const Schedule& schedule) const;
  void schedule_next(const Fetch& last, const std::optional<ListFailure>& failure);

  Scheduler& scheduler_;
  Random& random_;
  NameStore& store_;
  const Download download_;
  const Duration gap_;
  std::map<std::string, Schedule> schedules_;
  std::map<std::string, std::vector<Task>> unchecked_;
  std::list<Fetch> fetches_;
  Timer restart_{scheduler_};
};

}  // namespace lh
