#pragma once

#include <deque>
#include <map>
#include <set>

#include "inquiry.h"
#include "service/service.h"

namespace lh::crowd {

// The paths that a host has lately taken. It tells them to whoever inquires at that UDP port.
class HostsPaths {
 public:
  // With port 0 it takes no inquiries.
  HostsPaths(Origin& origin, std::uint16_t port);

  void follow(std::uint32_t number, Service& service);
  // By colour, the addresses of the guards that circuits have left by since the last call.
  Json take_guards();

 private:
  struct Taken {
    Time at;
    std::vector<NodeId> path;
  };
  using Joins = std::multimap<decltype(wire::Cookie::bytes), Taken>;

  void note_join(const wire::Cookie& cookie, const std::vector<NodeId>& path);
  HostsHalf answer(const Inquiry& inquiry);

  Origin& origin_;
  std::map<Colour, std::set<NodeId>> guards_;
  Joins joins_;
  std::deque<Joins::iterator> oldest_first_;
  // By service, oldest first.
  std::map<std::uint32_t, std::vector<Taken>> to_points_;
  std::optional<Datagrams> inquiries_;
};

}  // namespace lh::crowd
