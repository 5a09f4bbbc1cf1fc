#include "troubles.h"

#include <nlohmann/json.hpp>

#include "steps.h"
#include "wire/codec.h"

namespace lh::crowd {
namespace {

// By kind. A row takes about 50 bytes of a packed log.
constexpr std::array<std::size_t, 3> kMostKept{6, 12, 4};
// So that inquiries add next to nothing to the packets of a run with few visits.
constexpr std::size_t kQuickForEach = 10;
constexpr Duration kInquiryGap = 3s;

}  // namespace

Troubles::Troubles(Loop& loop, Time begin, std::map<std::uint32_t, Endpoint> hosts)
    : loop_(loop), begin_(begin), hosts_(std::move(hosts)) {
  datagrams_.on_message = [this](const Endpoint& /*from*/, ByteSpan message) {
    if (const auto half = wire::decode<HostsHalf>(message)) hear(*half);
  };
}

void Troubles::add(Case visit) {
  const Kind kind = !visit.failure.empty() ? kFailed : visit.wait > kSlow ? kLate : kQuick;
  if (kind == kQuick && random_.below(kQuickForEach) != 0) return;
  Sample& sample = samples_.at(kind);
  if (++sample.seen <= kMostKept.at(kind)) return sample.kept.push_back(std::move(visit));
  const std::size_t place = random_.below(sample.seen);
  if (place < sample.kept.size()) sample.kept[place] = std::move(visit);
}

void Troubles::close() {
  samples_[kQuick].seen *= kQuickForEach;
  for (Sample& sample : std::exchange(samples_, {})) {
    for (Case& visit : sample.kept) {
      closed_[next_number_++] = {std::move(visit), static_cast<double>(sample.seen) /
                                                       static_cast<double>(sample.kept.size())};
    }
  }
  inquire();
}

void Troubles::inquire() {
  for (const auto& [number, closed] : closed_) {
    const Case& visit = closed.visit;
    const auto host = hosts_.find(visit.target.host);
    if (closed.answered || host == hosts_.end() || visit.trail.at(Trail::kPoint).empty()) continue;
    const auto age_ms = static_cast<std::uint32_t>((loop_.now() - visit.due) / 1ms);
    datagrams_.send(host->second,
                    wire::encode(Inquiry{number, visit.target.service, age_ms,
                                         visit.trail.cookies(), visit.trail.at(Trail::kPoint)}));
    again_.start(kInquiryGap, [this] { inquire(); });
  }
}

void Troubles::hear(const HostsHalf& half) {
  const auto found = closed_.find(half.number);
  if (found == closed_.end()) return;
  found->second.answered = true;
  Trail& trail = found->second.visit.trail;
  for (const auto& path : half.joins) trail.add_stem(Trail::kHostsGuard, path);
  for (const auto& path : half.to_points) trail.add_stem(Trail::kGuardToPoint, path);
}

Json Troubles::take() {
  Json rows = Json::array();
  for (const auto& [number, closed] : std::exchange(closed_, {})) {
    const Case& visit = closed.visit;
    Json steps = Json::array();
    if (visit.progress) {
      for (const Duration step : steps_of(visit.wait, *visit.progress))
        steps.push_back(step / 50ms);
    }
    const std::string served = visit.wait > kSlow ? "slow" : "quick";
    rows.push_back({(visit.due - begin_) / 1s, visit.wait / 1s,
                    visit.failure.empty() ? served : visit.failure, visit.said,
                    std::round(closed.weight * 100) / 100, visit.target.host,
                    name_of(visit.hosts_colour), steps, visit.trail.describe(*visit.origin)});
  }
  return rows;
}

std::string_view who_said(const Evidence& evidence) {
  if (evidence.queued) return evidence.overloaded ? "lottery" : "own_queue";
  if (evidence.overloaded) return evidence.busy() ? "guard_and_host" : "guard";
  if (evidence.own_path == OwnPath::kCongested)
    return evidence.busy() ? "own_path_and_host" : "own_path";
  if (evidence.busy()) return "host";
  return evidence.held_up ? "point" : "";
}

}  // namespace lh::crowd
