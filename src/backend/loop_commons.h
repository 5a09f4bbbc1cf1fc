#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <set>

#include "backend/dial_window.h"
#include "base/random.h"
#include "crypto/secret.h"
#include "runtime/loop.h"
#include "wire/instance.h"

namespace lh {

// One name for a backend, however it was spelled.
std::string place_of(const SocketAddress& address);

// What all of a host's loops, services and ports share of one backend.
struct BackendRecord {
  // When each reason to leave a probe unanswered was last seen. Its program read or sent, or a
  // visitor's transfer may have held its last worker:
  std::atomic<Time> occupied;
  // A WebSocket that carries nothing may have held that worker:
  std::atomic<Time> kept_quiet;
  // How many visitors it has been given, and how many of those are still connected.
  std::atomic<std::uint64_t> connected;
  std::atomic<std::uint64_t> open;
  // The last look found some: see Loop::unattended_callers.
  std::atomic<bool> has_unattended_callers;

  DialWindow dials;
};

// What all the loops of one host share. Any of their threads may use it.
class LoopCommons {
 public:
  std::shared_ptr<BackendRecord> record_of(const std::string& place);
  std::shared_ptr<DialWindow> window_of(const SocketAddress& address);
  // Those whose record shows a reason to leave a probe unanswered, since then.
  std::vector<std::string> places_occupied(Time since) const;
  // Whether any backend may be serving a visitor now.
  bool has_attended_visitor() const;

  // A random alias for a session. Its source address comes again only after all others, and once it
  // is released.
  ByteArray<16> claim_alias(Random& random);
  void release_alias(const ByteArray<16>& alias);

  // Each loop has a Host::id of its own.
  void add_loop(const Secret& id);
  std::vector<Secret> loops() const;

  // The instances that the loops run now.
  void add_instance(const wire::InstanceId& id);
  void remove_instance(const wire::InstanceId& id);
  bool has_instance(const wire::InstanceId& id) const;

  // See BandwidthCap.
  std::atomic<Time> sending_paid_until = Time::min();
  std::atomic<Time> receiving_paid_until = Time::min();
  std::atomic<std::size_t> capped_services = 0;
  struct Overhead {
    std::mutex mutex;
    std::uint64_t unpaid = 0;
    // By any loop.
    std::optional<Time> looked;
  } overhead;

  // Another process has the state folder, for now or for good.
  std::atomic<bool> lent = false;
  // While it is lent: it has acted on all that its successors had told it by then.
  std::atomic<Time> caught_up_at;
  // Its streams wait once that is this long ago.
  static constexpr Duration kLongestBacklog = 2s;
  // One that this has replaced still drains, with visitors that no record here counts.
  std::atomic<bool> has_predecessor = false;
  // One that this has replaced may still pass bytes for a service that it should have ended.
  std::atomic<bool> owes_news = false;

 private:
  mutable std::mutex mutex_;
  std::map<std::string, std::weak_ptr<BackendRecord>> records_;
  std::size_t kept_ = 0;
  std::vector<Secret> loops_;
  std::set<wire::InstanceId> instances_;
  std::optional<Secret> order_;
  std::uint32_t next_source_ = 0;
  std::set<std::uint32_t> sources_;
};

}  // namespace lh
