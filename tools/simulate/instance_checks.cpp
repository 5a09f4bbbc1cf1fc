#include "instance_checks.h"

#include <numeric>

#include "finding.h"
#include "waits.h"

namespace lh::sim {
namespace {

// In which two hosts that can reach each other must have told each other all that matters.
constexpr Duration kTimeToAgree = 15s;

// A request, and a backend that received it.
struct Delivery {
  const Member* client = nullptr;
  const RequestRecord* request = nullptr;
  const Member* host = nullptr;
  DeliveryRecord record;
};

// Oldest first.
std::vector<Delivery> deliveries(const Cast& cast) {
  std::map<std::uint64_t, Delivery> sent;
  for (const Member& client : cast.members) {
    for (const RequestRecord& request : client.history.requests) {
      if (request.service && cast.services[*request.service].hosts.size() > 1)
        sent[request.nonce] = {&client, &request};
    }
  }
  std::vector<Delivery> all;
  for (const Member& host : cast.members) {
    for (const DeliveryRecord& record : host.history.deliveries) {
      if (const auto found = sent.find(record.nonce); found != sent.end())
        all.push_back({found->second.client, found->second.request, &host, record});
    }
  }
  std::ranges::stable_sort(all, {}, [](const Delivery& one) { return one.record.at; });
  return all;
}

// When a host could not be relied on to hear another. Links take a while to mend after a cut.
std::vector<Span> out_of_touch(const Member& host) {
  std::vector<Span> spans = host.history.out;
  for (const auto& [from, until] : host.history.cuts)
    spans.emplace_back(from, std::min(until, Time::max() - kSettling) + kSettling);
  return spans;
}

// The stretches in which both were up and connected.
std::vector<Span> together(const Member& one, const Member& other) {
  std::vector<Span> apart = out_of_touch(one);
  std::ranges::copy(out_of_touch(other), std::back_inserter(apart));
  std::ranges::sort(apart);
  std::vector<Span> spans;
  Time from = Fabric::kStart;
  for (const auto& [begin, end] : apart) {
    if (from < begin) spans.emplace_back(from, begin);
    from = std::max(from, end);
  }
  if (from < Time::max()) spans.emplace_back(from, Time::max());
  return spans;
}

Finding check_once(const Cast& cast, const std::vector<Delivery>& all) {
  Finding finding;
  std::map<std::uint64_t, const Member*> first;
  for (const Delivery& one : all) {
    const auto [earlier, is_new] = first.emplace(one.record.nonce, one.host);
    finding.judge(is_new ? ""
                         : fmt::format("{}, a request reached host {} after host {}",
                                       moment(cast, one.record.at), one.host->node.number,
                                       earlier->second->node.number));
  }
  return finding;
}

Finding check_entries(const Cast& cast) {
  Finding finding;
  const auto judge = [&](const FetchRecord& fetch, const Member& host) {
    if (overlaps(host.history.out, fetch.began - kSettling, fetch.ended)) return;
    const RunRecord* run = nullptr;
    for (const RunRecord& one : host.history.runs) {
      if (one.service == fetch.service && one.began + kTimeToAgree <= fetch.began) run = &one;
    }
    if (run == nullptr) return;
    const auto entry = std::ranges::find(*fetch.instances, run->id, &Instance::id);
    const bool missing = entry == fetch.instances->end();
    finding.judge(!missing && !entry->expires && !entry->points.empty()
                      ? ""
                      : fmt::format("{}, service {} had {} entry for host {}",
                                    moment(cast, fetch.began), fetch.service,
                                    missing ? "no" : "a dying", host.node.number));
  };
  for (const Member& client : cast.members) {
    for (const FetchRecord& fetch : client.history.fetches) {
      if (!fetch.instances) continue;
      for (const Member* host : cast.services[fetch.service].hosts) judge(fetch, *host);
    }
  }
  return finding;
}

// From when that host must keep the client out: once the revoking host has had time to publish,
// whatever befalls the other. Only a run that begins during a cut may not know of any other host.
Time binds_from(const RevocationRecord& revocation, const Member& revoker, const Member& host) {
  if (&host == &revoker) return revocation.at;
  const Time published = revocation.at + kTimeToAgree;
  const bool was_published = !overlaps(out_of_touch(revoker), revocation.at, published);
  Time from = Time::max();
  for (const RunRecord& run : host.history.runs) {
    if (!was_published || run.service != revocation.service) continue;
    // This run has ended those before it.
    if (run.began < published) from = Time::max();
    if (!overlaps(host.history.cuts, run.began - kSettling, run.began + kTimeToAgree))
      from = std::min(from, std::max(run.began, published));
  }
  for (const auto& [begin, end] : together(revoker, host)) {
    const Time agreed = std::max(begin, revocation.at) + kTimeToAgree;
    if (agreed <= end) from = std::min(from, agreed);
  }
  return from;
}

Finding check_revoked(const Cast& cast, const std::vector<Delivery>& all) {
  Finding finding;
  for (const Member& revoker : cast.members) {
    for (const RevocationRecord& revocation : revoker.history.revocations) {
      const Member& client = cast.members[revocation.client];
      const auto is_later = [&](const RequestRecord& request) {
        return request.service == revocation.service && request.due > revocation.at;
      };
      finding.judge("", std::ranges::count_if(client.history.requests, is_later));
      for (const Delivery& one : all) {
        if (one.client != &client || !is_later(*one.request) ||
            one.request->due <= binds_from(revocation, revoker, *one.host))
          continue;
        finding.judge(fmt::format("{}, host {} served a client that host {} revoked {}",
                                  moment(cast, one.record.at), one.host->node.number,
                                  revoker.node.number, moment(cast, revocation.at)),
                      0);
      }
    }
  }
  return finding;
}

// While two can reach each other, new streams may pass from one to the other once. That takes a
// moment, in which they can go to and fro.
void judge_pair(const Cast& cast, const std::vector<Delivery>& all, std::uint32_t service,
                const Member& one, const Member& other, Finding& finding) {
  for (const auto& [begin, end] : together(one, other)) {
    const Member* last = nullptr;
    std::optional<Time> first_change;
    for (const auto& [client, request, host, record] : all) {
      if (request->service != service || !record.opens_stream || record.at < begin ||
          record.at > end || (host != &one && host != &other))
        continue;
      const bool changed = last != nullptr && last != host;
      last = host;
      if (changed && !first_change) first_change = record.at;
      finding.judge(changed && record.at > *first_change + kTimeToAgree
                        ? fmt::format("{}, hosts {} and {} both served service {}, as they did {}",
                                      moment(cast, record.at), one.node.number, other.node.number,
                                      service, moment(cast, *first_change))
                        : "");
    }
  }
}

Finding check_alone(const Cast& cast, const std::vector<Delivery>& all) {
  const auto asked = [&](const Member* host) { return cast.scenario.machines[host->group].shared; };
  Finding finding;
  for (std::uint32_t service = 0; service < cast.services.size(); ++service) {
    const auto& hosts = cast.services[service].hosts;
    for (auto one = hosts.begin(); one != hosts.end(); ++one) {
      for (auto other = std::next(one); other != hosts.end(); ++other) {
        if (!asked(*one) || !asked(*other)) judge_pair(cast, all, service, **one, **other, finding);
      }
    }
  }
  return finding;
}

}  // namespace

Json check_instances(const Cast& cast) {
  if (std::ranges::none_of(cast.scenario.machines,
                           [](const auto& group) { return group.copies.has_value(); }))
    return Json::object();
  const std::vector<Delivery> all = deliveries(cast);
  return {{"once", check_once(cast, all).json()},
          {"entries", check_entries(cast).json()},
          {"revoked", check_revoked(cast, all).json()},
          {"alone", check_alone(cast, all).json()}};
}

Json describe_shares(const Cast& cast) {
  std::map<std::size_t, std::vector<std::size_t>> by_group;
  for (const Delivery& one : deliveries(cast)) {
    if (!one.record.opens_stream || one.request->due < cast.zero) continue;
    const auto& hosts = cast.services[*one.request->service].hosts;
    auto& streams = by_group.try_emplace(hosts.front()->group, hosts.size(), 0).first->second;
    ++streams[std::ranges::find(hosts, one.host) - hosts.begin()];
  }
  Json shares = Json::object();
  for (const auto& [group, streams] : by_group) {
    const auto total = static_cast<double>(std::reduce(streams.begin(), streams.end()));
    const auto [least, most] = std::ranges::minmax(streams);
    shares[cast.scenario.machines[group].name] = {
        {"streams", streams},
        {"least", rounded(static_cast<double>(least) / total)},
        {"most", rounded(static_cast<double>(most) / total)}};
  }
  return shares;
}

}  // namespace lh::sim
