#include "hosts_paths.h"

#include <nlohmann/json.hpp>

#include "trail.h"
#include "wire/codec.h"

namespace lh::crowd {
namespace {

// The longest visit, and the slices in which it is asked about.
constexpr Duration kJoinsKept = 90s;
constexpr std::size_t kPointPathsKept = 24;

}  // namespace

HostsPaths::HostsPaths(Origin& origin, std::uint16_t port) : origin_(origin) {
  origin.on_path = [this](Colour colour, const wire::HopRole& role, const auto& path) {
    if (!path.empty()) guards_[colour].insert(path.front());
    const auto* join = std::get_if<wire::Join>(&role);
    if (join != nullptr && inquiries_) note_join(join->cookie, path);
  };
  if (port == 0) return;
  inquiries_.emplace(origin.loop(), port);
  inquiries_->on_message = [this](const Endpoint& from, ByteSpan message) {
    if (const auto inquiry = wire::decode<Inquiry>(message))
      inquiries_->send(from, wire::encode(answer(*inquiry)));
  };
}

void HostsPaths::follow(std::uint32_t number, Service& service) {
  service.point_network().on_reached = [this, &taken = to_points_[number]](const auto& path) {
    if (taken.size() == kPointPathsKept) taken.erase(taken.begin());
    taken.push_back({origin_.loop().now(), path});
  };
}

Json HostsPaths::take_guards() {
  Json table = Json::object();
  for (const auto& [colour, guards] : std::exchange(guards_, {})) {
    for (const NodeId& guard : guards)
      table[std::string(name_of(colour))].push_back(address_of(origin_, guard));
  }
  return table;
}

void HostsPaths::note_join(const wire::Cookie& cookie, const std::vector<NodeId>& path) {
  const Time now = origin_.loop().now();
  oldest_first_.push_back(joins_.emplace(cookie.bytes, Taken{now, path}));
  for (; oldest_first_.front()->second.at < now - kJoinsKept; oldest_first_.pop_front())
    joins_.erase(oldest_first_.front());
}

HostsHalf HostsPaths::answer(const Inquiry& inquiry) {
  HostsHalf half{inquiry.number};
  for (const wire::Cookie& cookie : inquiry.cookies) {
    for (auto [join, end] = joins_.equal_range(cookie.bytes); join != end; ++join)
      half.joins.push_back(join->second.path);
  }
  const Time began = origin_.loop().now() - inquiry.age_ms * 1ms;
  const auto service = to_points_.find(inquiry.service);
  if (service == to_points_.end()) return half;
  for (const NodeId& point : inquiry.points) {
    // The one that stood when the visit began, or else the first since.
    const Taken* found = nullptr;
    for (const Taken& taken : service->second) {
      if (taken.path.back() == point && (found == nullptr || taken.at <= began)) found = &taken;
    }
    if (found != nullptr) half.to_points.push_back(found->path);
  }
  return half;
}

}  // namespace lh::crowd
