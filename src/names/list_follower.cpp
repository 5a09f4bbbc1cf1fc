#include "names/list_follower.h"

#include "base/backoff.h"
#include "base/error.h"
#include "base/log.h"

namespace lh {
namespace {

using Kind = NameStore::Kind;

// The gap after a first failure is so much shorter. It doubles with each further one.
constexpr int kRetrySooner = 32;
// If that failure finds the list stale, its names are out until the next try. So the gap starts at
// this, and doubles half as fast. It still grows, lest followers keep a weak publisher down.
constexpr Duration kFirstGapWhileStale = 4s;
// While visits may be waiting for a list, and no try leaves the client.
constexpr Duration kGapWhileCutOff = 1s;
constexpr int kMostRestarts = 3;

ListFailure unfollowed() { return {"failed", "the list is no longer followed"}; }

ListFailure retired() {
  return {"retired", "its publisher's address has been retired, so its names lead nowhere", true};
}

}  // namespace

ListFailure refusal_of(ListError error) { return {"bad_list", std::string(describe(error))}; }

ListFollower::ListFollower(Scheduler& scheduler, Random& random, NameStore& store,
                           Download download, Duration gap)
    : scheduler_(scheduler),
      random_(random),
      store_(store),
      download_(std::move(download)),
      gap_(gap) {
  for (const auto& [label, entry] : store_.entries()) {
    if (entry.kind == Kind::kList) start(label, entry.service, Reason::kUpdate);
  }
}

Task ListFollower::follow(const std::string& label, const ServiceKey& publisher, const Done& done) {
  store_.require_room(label, Kind::kList);
  cancel_follow(label);
  Fetch& fetch = start(label, publisher, Reason::kFollow);
  fetch.waiting.push_back(done);
  return [called_off = fetch.called_off] { *called_off = true; };
}

void ListFollower::unfollow(const std::string& label, const DiskDone& done) {
  if (cancel_follow(label) && !store_.entries().contains(label))
    return scheduler_.defer([done] { done(std::nullopt); });
  store_.remove(label, Kind::kList, done);
  schedules_.erase(label);
  end_waits(label, true);
}

bool ListFollower::cancel_follow(const std::string& label) {
  const auto fetch = std::ranges::find_if(fetches_, [&](const Fetch& each) {
    return each.label == label && each.reason == Reason::kFollow;
  });
  if (fetch != fetches_.end()) fetch->reason = Reason::kUpdate;
  return fetch != fetches_.end();
}

// A fetch that is under way may have missed what was just published, so none is joined.
void ListFollower::refresh(const Task& done) {
  const auto left = std::make_shared<std::size_t>(0);
  for (const auto& [label, entry] : store_.entries()) {
    if (entry.kind != Kind::kList) continue;
    ++*left;
    start(label, entry.service, Reason::kUpdate)
        .waiting.emplace_back([left, done](const auto& /*failure*/) {
          if (--*left == 0) done();
        });
  }
  if (*left == 0) scheduler_.defer(done);
}

bool ListFollower::is_stale(const std::string& label) const {
  const auto entry = store_.entries().find(label);
  if (entry == store_.entries().end() || entry->second.kind != Kind::kList) return false;
  const auto last = schedules_.contains(label) ? schedules_.at(label).last_success : std::nullopt;
  return !last || scheduler_.now() >= *last + kLongestTrust;
}

void ListFollower::after_next_try(const std::string& label, Task done) {
  unchecked_.at(label).push_back(std::move(done));
}

void ListFollower::end_all_waits() {
  for (const auto& [label, waiting] : unchecked_) end_waits(label, false);
}

void ListFollower::restart_checks() {
  for (Fetch& fetch : fetches_) fetch.must_restart = is_unchecked(fetch.label);
  restart_.start(0s, [this] {
    for (auto fetch = fetches_.begin(); fetch != fetches_.end(); ++fetch) {
      if (!fetch->must_restart || ++fetch->restarts > kMostRestarts) continue;
      fetch->must_restart = false;
      download(fetch);
    }
    for (auto& [label, schedule] : schedules_) {
      if (!schedule.failure || !schedule.failure->is_cut_off || !is_stale(label)) continue;
      schedule.failures = 0;
      if (!is_unchecked(label)) start(label, store_.entries().at(label).service, Reason::kUpdate);
    }
  });
}

void ListFollower::end_waits(const std::string& label, bool is_checked) {
  if (!is_unchecked(label)) return;
  const std::vector<Task> waiting = std::exchange(unchecked_.at(label), {});
  if (is_checked) unchecked_.erase(label);
  for (const Task& done : waiting) done();
}

std::optional<ListFailure> ListFollower::failure(const std::string& label) const {
  if (store_.entries().at(label).kind == Kind::kRetiredList) return retired();
  return schedules_.contains(label) ? schedules_.at(label).failure : std::nullopt;
}

ListFollower::Fetch& ListFollower::start(const std::string& label, const ServiceKey& publisher,
                                         Reason reason) {
  const auto fetch = fetches_.insert(fetches_.end(), {label, publisher, reason});
  if (is_stale(label) && is_followed(*fetch)) {
    // A publisher that has failed could hold visits at each try, and so time them.
    const auto last = failure(label);
    if (!last || last->is_cut_off) unchecked_.try_emplace(label);
  }
  download(fetch);
  return *fetch;
}

void ListFollower::download(std::list<Fetch>::iterator fetch) {
  fetch->download = download_(fetch->publisher, [this, fetch](auto result) {
    if (auto* failure = std::get_if<ListFailure>(&result))
      failure->is_cut_off |= fetch->must_restart;
    const Fetch ended = std::move(*fetch);
    fetches_.erase(fetch);
    finish(ended, result);
  });
}

void ListFollower::finish(const Fetch& fetch, const std::variant<Bytes, ListFailure>& result) {
  const Bytes* file = std::get_if<Bytes>(&result);
  const bool is_wanted =
      (fetch.reason == Reason::kFollow && !*fetch.called_off) || is_followed(fetch);
  const auto failure = !is_wanted        ? unfollowed()
                       : file != nullptr ? store(fetch, *file)
                                         : std::get<ListFailure>(result);
  if (is_followed(fetch)) {
    schedule_next(fetch, failure);
    end_waits(fetch.label,
              !is_stale(fetch.label) || schedules_.at(fetch.label).has_reached_network);
  }
  if (!failure) return;
  for (const Done& done : fetch.waiting) done(failure);
}

std::optional<ListFailure> ListFollower::store(const Fetch& fetch, const Bytes& file) try {
  auto opened = open_list(fetch.publisher, file);
  if (const auto* error = std::get_if<ListError>(&opened)) return refusal_of(*error);
  const DiskDone stored = [waiting = fetch.waiting](const std::optional<std::string>& why) {
    for (const Done& done : waiting) {
      done(why ? std::optional(ListFailure{"failed", *why}) : std::nullopt);
    }
  };
  NameList& list = std::get<NameList>(opened);
  if (!store_.put_list(fetch.label, fetch.publisher, std::move(list), stored)) {
    if (!fetch.overtaken) return refusal_of(ListError::kOlder);
    scheduler_.defer([stored] { stored(std::nullopt); });
  }
  for (Fetch& other : fetches_) other.overtaken = other.overtaken || other.label == fetch.label;
  return std::nullopt;
} catch (const Error& error) {
  // The label or the last place was taken during the fetch.
  return ListFailure{"failed", error.what()};
}

bool ListFollower::is_followed(const Fetch& fetch) const {
  const auto entry = store_.entries().find(fetch.label);
  return entry != store_.entries().end() && entry->second.kind == Kind::kList &&
         entry->second.service == fetch.publisher;
}

Duration ListFollower::mean_gap(const Schedule& schedule) const {
  if (schedule.failures == 0) return gap_;
  const std::int64_t further = schedule.failures - 1;
  const Duration usual = doubled(gap_ / kRetrySooner, further, gap_);
  return schedule.began_stale ? doubled(kFirstGapWhileStale, further / 2, usual) : usual;
}

void ListFollower::schedule_next(const Fetch& last, const std::optional<ListFailure>& failure) {
  if (failure && failure->is_retired) {
    log::warning("the list '{}' is dropped: {}", last.label, retired().message);
    schedules_.erase(last.label);
    return store_.retire_list(last.label);
  }
  Schedule& schedule = schedules_.try_emplace(last.label, scheduler_).first->second;
  const auto before = std::exchange(schedule.failure, failure);
  if (failure && (!before || before->message != failure->message)) {
    log::warning("the list '{}' was not updated: {}", last.label, failure->message);
  }
  if (!failure) schedule.last_success = scheduler_.now();
  schedule.has_reached_network |= !failure || !failure->is_cut_off;
  const bool is_untried = !schedule.has_reached_network;
  schedule.failures = failure && !is_untried ? schedule.failures + 1 : 0;
  if (schedule.failures == 1) schedule.began_stale = is_stale(last.label);
  const Duration mean = is_untried ? kGapWhileCutOff : mean_gap(schedule);
  schedule.next.start(random_.between(mean / 2, mean * 3 / 2),
                      [this, label = last.label, publisher = last.publisher] {
                        start(label, publisher, Reason::kUpdate);
                      });
}

}  // namespace lh
