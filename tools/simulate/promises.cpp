#include "promises.h"

#include <fmt/format.h>

#include "finding.h"
#include "instance_checks.h"
#include "roster/calendar.h"

namespace lh::sim {
namespace {

// Network time may be behind by this much, or ahead.
constexpr Duration kTimeLag = 1s;
constexpr Duration kTimeLead = 1s;
// A fetch that waits for a quorum is not excused by what expires after this much of it.
constexpr Duration kFairChance = 5s;
// From the last fault until an arc that can recover must have.
constexpr Duration kOwedAfter = 30s;
constexpr double kLongestFromPoint = 9.5;
constexpr double kLongestIntroduction = 10;
constexpr double kLatestRefusal = 9;
// Requests a second, over this long before a visit and during it, below which a host is idle.
constexpr double kIdleHost = 5;
constexpr Duration kLoadMemory = 10s;
// A machine has room while its line queues for less than this, and its hosts use under half a core.
constexpr Duration kFullLine = 100ms;

bool covers(const std::vector<Span>& spans, Time from, Time until) {
  return std::ranges::any_of(
      spans, [&](const Span& span) { return span.first <= from && until <= span.second; });
}

// The two promises about descriptors.
class DirectoryCheck {
 public:
  explicit DirectoryCheck(const Cast& cast) : cast_(cast), calendar_(cast.network.parameters) {
    for (const Member& member : cast.members) {
      if (member.node.role == Role::kRelay) relays_[member.history.id] = &member.history;
      if (member.node.role == Role::kAuthority) authorities_.push_back(&member.history);
    }
    for (const Member& member : cast.members) {
      for (const FetchRecord& fetch : member.history.fetches) {
        judge_availability(member.history, fetch);
        judge_freshness(fetch);
      }
    }
  }

  Finding fetchable;
  Finding fresh;

 private:
  // The highest of that period, from before the fetch began.
  const Version* acknowledged(const FetchRecord& fetch, Period period) const {
    const Version* highest = nullptr;
    for (const Member* host : cast_.services[fetch.service].hosts) {
      for (const auto& record : host->history.acknowledgements) {
        if (record.service == fetch.service && record.version.period == period &&
            record.at < fetch.began &&
            (highest == nullptr || record.version.revision > highest->revision)) {
          highest = &record.version;
        }
      }
    }
    return highest;
  }

  static const std::vector<Span>& sure_spans(const History& relay, const ArcOfPeriod& arc) {
    static const std::vector<Span> kNone;
    const auto found = relay.sure.find(arc);
    return found != relay.sure.end() ? found->second : kNone;
  }

  // A seat has failed if its relay has been out in the last 30 s, or was emptied and has not been
  // sure since. One that has gone to a newcomer which was never sure also rests on the relay
  // before.
  bool has_failed(const SeatHistory& seat, const ArcOfPeriod& arc, const FetchRecord& fetch) const {
    for (const SeatHolder& holder : seat) {
      const History& relay = *relays_.at(holder.id);
      const std::vector<Span>& sure = sure_spans(relay, arc);
      if (&holder == &seat.front() && covers(sure, fetch.began, fetch.ended))
        return overlaps(relay.out, fetch.began, fetch.ended);
      Time last_sure = Time::min();
      for (const auto& [from, until] : sure) {
        if (from < fetch.began) last_sure = std::min(until, fetch.began);
      }
      const auto is_loss = [&](Time at) { return last_sure <= at && at < fetch.ended; };
      if (overlaps(relay.out, fetch.began - kOwedAfter, fetch.ended) ||
          std::ranges::any_of(relay.emptied, is_loss)) {
        return true;
      }
      if (holder.joined == 0 || last_sure > Time::min()) return false;
    }
    return true;
  }

  // A descriptor is owed until it expires, unless k of its seats have failed, or k+1 of 3k.
  void judge_availability(const History& client, const FetchRecord& fetch) {
    const Fault* fault = std::get_if<Fault>(&fetch.answer);
    const bool waited = fault != nullptr && *fault == Fault::kNoQuorum;
    const Time end = waited ? std::min(fetch.ended, fetch.began + kFairChance) : fetch.ended;
    bool exists = false;
    std::optional<Period> owed;
    for (const auto& [arc, seats] : fetch.seats) {
      const Period period = arc.period;
      if (acknowledged(fetch, period) == nullptr ||
          cast_.fabric.wall_at(end + kTimeLead) >= calendar_.expiry(period)) {
        continue;
      }
      exists = true;
      const auto failed = std::ranges::count_if(
          seats, [&, arc = arc](const SeatHistory& seat) { return has_failed(seat, arc, fetch); });
      const int k = cast_.network.parameters.k;
      if (failed <= (std::ssize(seats) >= 3 * k ? k : k - 1) &&
          !overlaps(client.out, fetch.began, fetch.ended)) {
        owed = period;
      }
    }
    const auto broken = [&](std::string_view what) {
      fetchable.judge(fmt::format("{}, a fetch of service {} gave {}", moment(cast_, fetch.began),
                                  fetch.service, what));
    };
    if (fault != nullptr && (owed || (exists && *fault == Fault::kNotFound))) {
      return broken(describe(*fault).name);
    }
    if (!owed) return;
    const Period reached = calendar_.period_at(cast_.fabric.wall_at(fetch.began - kTimeLag));
    if (std::get<Version>(fetch.answer).period < std::min(*owed, reached)) {
      return broken("the last period's descriptor");
    }
    fetchable.judge("");
  }

  void judge_freshness(const FetchRecord& fetch) {
    const Version* got = std::get_if<Version>(&fetch.answer);
    const Version* floor = got != nullptr ? acknowledged(fetch, got->period) : nullptr;
    if (floor == nullptr) return;
    const bool kept = got->revision > floor->revision ||
                      (got->revision == floor->revision && got->digest == floor->digest);
    fresh.judge(kept ? ""
                     : fmt::format("{}, a fetch of service {} gave a revision {} that is not the "
                                   "acknowledged {} or later",
                                   moment(cast_, fetch.began), fetch.service, got->revision,
                                   floor->revision));
  }

  const Cast& cast_;
  const Calendar calendar_;
  std::map<NodeId, const History*> relays_;
  std::vector<const History*> authorities_;
};

Finding check_streams(const Cast& cast) {
  Finding finding;
  for (const Member& member : cast.members) {
    for (const RequestRecord& request : member.history.requests) {
      if (!request.service) continue;
      const bool wrong = request.outcome == "wrong_bytes" || request.outcome == "cut_short";
      finding.judge(wrong ? fmt::format("{}, {} from service {}", moment(cast, request.due),
                                        request.outcome, *request.service)
                          : "");
    }
  }
  return finding;
}

bool is_origin(const Cast& cast, const std::optional<Endpoint>& address) {
  const auto number = address ? Node::number_at(*address) : std::nullopt;
  if (!number || *number >= cast.members.size()) return false;
  const Role role = cast.members[*number].node.role;
  return role == Role::kClient || role == Role::kHost;
}

// As text, or as the product encodes an address.
bool holds_origin(const Cast& cast, std::string_view bytes) {
  for (std::size_t at = 0; (at = bytes.find("10.", at)) != std::string_view::npos; ++at) {
    const std::string_view rest = bytes.substr(at, sizeof "10.255.255.255");
    const std::string word(rest.substr(0, rest.find_first_not_of("0123456789.")));
    const std::string address = word.substr(0, word.find_last_not_of('.') + 1);
    if (is_origin(cast, Endpoint::parse(address + ":1"))) return true;
  }
  Endpoint address = cast.members.front().node.address();
  const std::string prefix(text_of(ByteSpan(address.ip).first(13)));
  for (std::size_t at = 0; (at = bytes.find(prefix, at)) != std::string_view::npos; ++at) {
    std::ranges::copy(bytes.substr(at, address.ip.size()), address.ip.begin());
    if (is_origin(cast, address)) return true;
  }
  return false;
}

// Stricter than the promise: a relay may hold neither end's address, in its log or on its disk.
Finding check_logs(const Cast& cast) {
  Finding finding;
  for (const Member& relay : cast.members) {
    if (relay.node.role != Role::kRelay) continue;
    const auto judge = [&](bool leaks, const std::string& where) {
      finding.judge(
          leaks ? fmt::format("relay {} has an origin's address in {}", relay.node.number, where)
                : "");
    };
    finding.judge("", relay.history.log_lines - relay.history.leaks.size());
    for (const std::string& line : relay.history.leaks) judge(true, "its log: " + line);
    for (const auto& [name, file] : relay.node.files) {
      judge(holds_origin(cast, text_of(file.content())), name);
    }
    for (const auto& [name, records] : relay.node.stores) {
      const auto leaks = [&](const auto& record) {
        return holds_origin(cast, text_of(record.first)) ||
               holds_origin(cast, text_of(record.second));
      };
      judge(std::ranges::any_of(records, leaks), name);
    }
  }
  return finding;
}

bool is_calm(const Scenario& scenario, const Traffic& flood) {
  return std::ranges::none_of(scenario.faults, [&](const FaultPlan& fault) {
    return fault.kind != FaultPlan::Kind::kSabotage && fault.at < flood.until + 10s &&
           flood.at < fault.until.value_or(scenario.duration) + kSettling;
  });
}

Finding check_replies(const Cast& cast) {
  const bool limited = std::ranges::any_of(
      cast.scenario.machines, [](const MachineGroup& group) { return group.relay_mbit > 0; });
  Finding finding;
  for (const Member& member : cast.members) {
    for (const auto& [place, ledger] : member.history.floods) {
      const Traffic& flood = cast.scenario.traffic[place];
      const auto broken = [&](std::string_view what) {
        finding.judge(fmt::format("of '{}', {}", flood.name, what), 0);
      };
      if (ledger.is_null()) {
        if (member.history.out.empty()) broken("some introductions never ended");
        continue;
      }
      finding.judge("", ledger.at("sent"));
      for (const auto& fault : faults_of_flood(ledger, is_calm(cast.scenario, flood), limited))
        broken(fault);
    }
  }
  return finding;
}

// When each host was asked for anything, in order.
std::map<const Member*, std::vector<Time>> demand_on_hosts(const Cast& cast) {
  std::map<const Member*, std::vector<Time>> demand;
  for (const Member& member : cast.members) {
    for (const RequestRecord& request : member.history.requests) {
      if (request.service) demand[cast.services[*request.service].host()].push_back(request.due);
    }
  }
  for (auto& [host, times] : demand) std::ranges::sort(times);
  return demand;
}

// Outside the metered time nobody knows.
bool had_room(const Cast& cast, const Machine& machine, Time from, Time until) {
  const std::vector<Usage>& slices = machine.meter().slices();
  const auto last = (until - cast.zero) / kSlice;
  if (from < cast.zero || last >= std::ssize(slices)) return false;
  return std::all_of(slices.begin() + (from - cast.zero) / kSlice, slices.begin() + last + 1,
                     [](const Usage& used) {
                       return used.longest_queue < kFullLine && used.dropped == 0 &&
                              used.cpu.at(static_cast<std::size_t>(Role::kHost)) < kSlice / 2;
                     });
}

// A line that stays as it is for the rest of the run is no fault once it has settled.
bool is_near_fault(const Cast& cast, const RequestRecord& request) {
  return std::ranges::any_of(cast.scenario.faults, [&](const FaultPlan& fault) {
    const bool is_line = fault.kind == FaultPlan::Kind::kLine;
    const Duration until = fault.until.value_or(is_line ? fault.at : cast.scenario.duration);
    return cast.zero + fault.at <= request.ended && request.due < cast.zero + until + kSettling;
  });
}

// No live service is called offline or not found, and none busy that is idle or has room. With no
// fault about, no visit to one times out or lacks a quorum.
Finding check_errors(const Cast& cast, std::map<std::string, int>& by_error) {
  const auto demand = demand_on_hosts(cast);
  const auto is_false = [&](const RequestRecord& request, const Cast::Service& service) {
    const auto lives = [&](const Member* host) {
      return !overlaps(host->history.out, request.due - kSettling, request.ended);
    };
    if (request.outcome == "offline" || request.outcome == "not_found")
      return std::ranges::any_of(service.hosts, lives);
    if (request.outcome == "timeout" || request.outcome == "no_quorum")
      return std::ranges::any_of(service.hosts, lives) && !is_near_fault(cast, request);
    if (request.outcome != "busy") return false;
    const Time from = request.due - kLoadMemory;
    const bool flooded = std::ranges::any_of(cast.scenario.traffic, [&](const Traffic& traffic) {
      return traffic.kind == Traffic::Kind::kFlood && cast.zero + traffic.at <= request.ended &&
             from <= cast.zero + traffic.until;
    });
    const std::vector<Time>& times = demand.at(service.host());
    const auto asked =
        std::ranges::upper_bound(times, request.ended) - std::ranges::lower_bound(times, from);
    const auto has_room = [&](const Member* host) {
      return had_room(cast, host->node.machine, from, request.ended);
    };
    return !flooded && (static_cast<double>(asked) < kIdleHost * in_seconds(request.ended - from) ||
                        std::ranges::all_of(service.hosts, has_room));
  };
  Finding finding;
  for (const Member& member : cast.members) {
    for (const RequestRecord& request : member.history.requests) {
      const bool is_fetch = cast.scenario.traffic[request.traffic].kind == Traffic::Kind::kFetches;
      if (!request.service || is_fetch) continue;
      const bool wrong = is_false(request, cast.services[*request.service]);
      if (wrong) ++by_error[std::string(request.outcome)];
      finding.judge(wrong ? fmt::format("{}, service {} was called {}", moment(cast, request.due),
                                        *request.service, request.outcome)
                          : "");
    }
  }
  return finding;
}

}  // namespace

void check_log_line(const Cast& cast, History& history, std::string_view line) {
  ++history.log_lines;
  if (holds_origin(cast, line)) history.leaks.emplace_back(line);
}

std::vector<std::string> faults_of_flood(const Json& ledger, bool calm, bool relays_are_limited) {
  const auto count = [&](const char* key) { return ledger.at(key).get<std::uint64_t>(); };
  std::vector<std::string> faults;
  if (count("surplus") > 0) faults.emplace_back("some were answered twice");
  if (count("silent_at_point") > 0 || ledger.at("longest_from_point_s") > kLongestFromPoint)
    faults.emplace_back("some that a point held were not answered in time");
  if (ledger.at("longest_refusal_s") > kLatestRefusal)
    faults.emplace_back("some were turned away late");
  if (!calm) return faults;
  std::uint64_t repeats = 0;
  for (const Json& each : ledger.at("repeated")) repeats += each.get<std::uint64_t>();
  const std::uint64_t answered = count("served") + count("busy");
  if (answered == 0 || repeats != (relays_are_limited ? count("repeats_refused_by_guards") : 0) ||
      answered + (relays_are_limited ? count("overloaded") : 0) != count("sent")) {
    faults.emplace_back("some were neither served, told busy nor turned away");
  }
  if (ledger.at("wait_s").at("max") > kLongestIntroduction)
    faults.emplace_back("some were answered late");
  return faults;
}

Json check_promises(const Cast& cast) {
  const DirectoryCheck directory(cast);
  std::map<std::string, int> false_errors;
  const std::array findings{directory.fetchable, directory.fresh,
                            check_streams(cast), check_logs(cast),
                            check_replies(cast), check_errors(cast, false_errors)};
  Json all;
  for (std::size_t i = 0; i < findings.size(); ++i)
    all[kPromiseNames.at(i)] = findings.at(i).json();
  all["errors"]["by_error"] = false_errors;
  all.update(check_instances(cast));
  return all;
}

}  // namespace lh::sim
