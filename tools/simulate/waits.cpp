#include "waits.h"

namespace lh::sim {
namespace {

constexpr std::size_t kPopular = 100;
// By then a visitor should have a first byte or an error.
constexpr Duration kLate = 8s;

// Those that are missing from `served` failed, and count as infinite.
Json percentile(std::vector<Duration>& served, std::size_t started, std::size_t percent) {
  const std::size_t place = (started * percent + 99) / 100 - 1;
  if (place >= served.size()) return nullptr;
  const auto at = served.begin() + static_cast<std::ptrdiff_t>(place);
  std::nth_element(served.begin(), at, served.end());
  return std::round(in_seconds(*at) * 1000) / 1000;
}

// With several hosts, only one that was under way when one of them was struck.
bool is_apart(const RequestRecord& request, const Cast::Service& service) {
  return std::ranges::any_of(service.hosts, [&](const Member* host) {
    const auto struck_it = [&](const Span& out) {
      return request.due <= out.first && out.first < request.ended;
    };
    return request.ended > host->history.apart_from &&
           (service.hosts.size() == 1 || std::ranges::any_of(host->history.out, struck_it));
  });
}

}  // namespace

double rounded(double value) { return std::round(value * 1e6) / 1e6; }

Waits::Waits(const Cast& cast) : cast_(cast) {
  for (const Member& member : cast.members) {
    for (const RequestRecord& request : member.history.requests) add(member, request);
  }
}

void Waits::add(const Member& client, const RequestRecord& request) {
  if (request.due < cast_.zero || request.due >= cast_.zero + cast_.scenario.duration) return;
  const auto count_in = [&](const std::string& name) {
    Slices& slices = groups_[name];
    const std::size_t slice = (request.due - cast_.zero) / kSlice;
    slices.resize(std::max(slices.size(), slice + 1));
    slices[slice].push_back(&request);
  };
  const Traffic& traffic = cast_.scenario.traffic[request.traffic];
  const bool is_visit = traffic.kind == Traffic::Kind::kVisits;
  visits_ += is_visit ? 1 : 0;
  if (request.ended > client.history.apart_from ||
      (request.service && is_apart(request, cast_.services[*request.service])))
    return count_in("cut_off");
  count_in(traffic.name);
  if (!is_visit) return;
  count_in("all");
  if (request.wrong_clock) count_in("wrong_clock");
  const std::size_t services = cast_.services.size();
  if (request.service < std::min(kPopular, services / 10)) return count_in("popular");
  count_in(request.service < services / 2 ? "usual" : "rare");
}

std::vector<const RequestRecord*> Waits::requests(const std::string& group) const {
  std::vector<const RequestRecord*> all;
  const auto found = groups_.find(group);
  if (found == groups_.end()) return all;
  for (const auto& slice : found->second) all.insert(all.end(), slice.begin(), slice.end());
  return all;
}

Json Waits::groups(std::size_t first, std::size_t end) const {
  Json all = Json::object();
  for (const auto& [name, slices] : groups_) {
    if (Json summary = group(name, first, end); !summary.is_null()) all[name] = std::move(summary);
  }
  return all;
}

Json Waits::group(const std::string& name, std::size_t first, std::size_t end) const {
  const auto found = groups_.find(name);
  if (found == groups_.end()) return nullptr;
  std::size_t started = 0;
  std::vector<Duration> waits;
  std::vector<Duration> wholes;
  std::map<std::string, std::size_t> outcomes;
  std::map<std::string, std::size_t> late;
  bool downloads = true;
  for (std::size_t slice = first; slice < std::min(end, found->second.size()); ++slice) {
    for (const RequestRecord* request : found->second[slice]) {
      downloads &= cast_.scenario.traffic[request->traffic].kind == Traffic::Kind::kDownloads;
      ++started;
      if (std::min(request->first_byte, request->ended) - request->due > kLate)
        ++late[std::string(request->outcome.empty() ? "served" : request->outcome)];
      if (!request->outcome.empty()) {
        ++outcomes[std::string(request->outcome)];
        continue;
      }
      waits.push_back(request->first_byte - request->due);
      wholes.push_back(request->ended - request->due);
    }
  }
  if (started == 0) return nullptr;
  Json summary{
      {"started", started},
      {"served", waits.size()},
      {"success", rounded(static_cast<double>(waits.size()) / static_cast<double>(started))}};
  const auto add_percentiles = [&](const std::string& prefix, std::vector<Duration>& served) {
    for (const std::size_t percent : {50, 95, 99}) {
      summary[prefix + std::to_string(percent) + "_s"] = percentile(served, started, percent);
    }
  };
  add_percentiles("p", waits);
  if (downloads) add_percentiles("whole_p", wholes);
  summary["outcomes"] = outcomes;
  summary["late"] = late;
  return summary;
}

}  // namespace lh::sim
