#include "client/calls.h"

#include <nlohmann/json.hpp>

namespace lh {
namespace {

// A service that keeps ending its sessions must not be able to force visits without end.
constexpr int kMostContactsForCall = 3;

}  // namespace

std::unique_ptr<Call> Calls::connect(const Destination& destination) {
  std::unique_ptr<Call> call(new Call(visits_, destination));
  place(*call);
  return call;
}

void Calls::set_asleep(bool asleep) {
  asleep_ = asleep;
  if (!asleep) return;
  for (const Entry& entry : active_) {
    while (Call* call = entry.contact.oldest_call()) call->judge(Call::Event::kAsleep);
  }
}

void Calls::place(Call& call) {
  const auto refuse = [&call](Call::Event event) {
    call.deadline_.start(0s, [&call, event] { call.judge(event); });
  };
  if (asleep_) return refuse(Call::Event::kAsleep);
  if (++call.contacts_ > kMostContactsForCall) return refuse(Call::Event::kSessionLost);
  const Visitor& visitor = call.destination_.visitor;
  const auto known = current_.find(visitor);
  const bool usable = known != current_.end() && known->second->contact.takes_calls();
  const bool is_active = usable && known->second->home == &active_;
  auto room = is_active ? known->second->room : take_room(visitor.service);
  if (!room && !usable) return refuse(Call::Event::kClientFull);
  const auto entry = usable ? known->second : open_contact(visitor);
  entry->room = std::move(room);
  entry->expiry.stop();
  move(entry, active_);
  entry->contact.add(call);
}

std::shared_ptr<void> Calls::take_room(const ServiceKey& service) {
  const std::size_t left = kMostContacts - std::min(kMostContacts, active_.size());
  return last_.take(to_hex(service.bytes), left, kMostContacts);
}

Calls::Entries::iterator Calls::open_contact(const Visitor& visitor) {
  const auto entry = active_.emplace(active_.end(), visits_, visitor);
  entry->home = &active_;
  entry->contact.on_idle = [this, entry] { rest(entry); };
  entry->contact.on_over = [this, entry] { close(entry); };
  entry->contact.on_stranded = [this](Call& call) { place(call); };
  current_.insert_or_assign(visitor, entry);
  return entry;
}

void Calls::move(Entries::iterator entry, Entries& to) {
  to.splice(to.end(), *std::exchange(entry->home, &to), entry);
}

void Calls::rest(Entries::iterator entry) {
  const Contact& contact = entry->contact;
  const auto known = current_.find(contact.visitor());
  if (known == current_.end() || known->second != entry || !contact.takes_calls())
    return close(entry);
  const bool once = !contact.reused() && contact.visitor().identity != Digest{};
  Entries& queue = once ? idle_used_once_ : idle_;
  move(entry, queue);
  entry->room.reset();
  // Spread out, so that the moment a session closes does not tell when it was last used.
  entry->expiry.start(visits_.origin().random().between(kIdleLife, kIdleLife + 1min),
                      [this, entry] { close(entry); });
  if (queue.size() > (once ? kMostIdleUsedOnce : kMostIdle)) close(queue.begin());
}

void Calls::close(Entries::iterator entry) {
  const auto known = current_.find(entry->contact.visitor());
  if (known != current_.end() && known->second == entry) current_.erase(known);
  entry->home->erase(entry);
}

Json Calls::status() const {
  std::size_t visits = 0;
  std::size_t streams = 0;
  for (const Entry& entry : active_) {
    visits += entry.contact.visiting() ? 1 : 0;
    streams += entry.contact.streams();
  }
  return {{"visits_under_way", visits},
          {"active_sessions", active_.size()},
          {"idle_sessions", idle_.size() + idle_used_once_.size()},
          {"streams", streams}};
}

}  // namespace lh
