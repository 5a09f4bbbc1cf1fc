#include "feed/check_in.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>
#include <utility>

#include "base/log.h"
#include "feed/enrolment.h"
#include "wire/codec.h"
#include "wire/seen_at.h"

namespace lh {
namespace {

using wire::Standing;

constexpr Duration kLongestSilence = kBeatsForVerdict * kBeatEvery + 3s;
constexpr Duration kIncarnationPoll = 10ms;
constexpr std::size_t kLongestVerdict = wire::kMostExtensionBytes;

std::string_view name_of(Standing standing) {
  constexpr std::array kNames{"probing",         "reachable", "unreachable",  "second_unreachable",
                              "private_address", "barred",    "not_approved", "crowded",
                              "other_network"};
  static_assert(kNames.size() == static_cast<std::size_t>(Standing::kMaxValue) + 1);
  return kNames[static_cast<std::size_t>(standing)];
}

std::string cannot_reach(const Endpoint& address) {
  return fmt::format(
      "the authorities cannot reach {}: open TCP port {} to this relay, or correct --advertise",
      address.to_string(), address.port);
}

std::string has_moved(const Endpoint& advertised, const Endpoint& seen) {
  return fmt::format(
      "the authorities see this relay at {}, and cannot reach {}: advertise {}:{} to follow its "
      "address, or else open TCP port {} to this relay",
      seen.to_string(), advertised.to_string(), seen.is_v4() ? "0.0.0.0" : "[::]", seen.port,
      seen.port);
}

}  // namespace

struct CheckIn::Contact {
  Contact(Scheduler& scheduler, AuthorityCard authority)
      : card(std::move(authority)), timer(scheduler) {}

  AuthorityCard card;
  std::unique_ptr<Conversation> talk;
  std::optional<Standing> standing;
  std::optional<wire::SeenAt> seen_at;
  Time heard{};
  // The last stall of which it was told.
  Time stall = Time::min();
  // The height that it named one beat ago.
  Height height = 0;
  unsigned failures = 0;
  Timer timer;
};

CheckIn::CheckIn(Scheduler& scheduler, Links& links, RosterView& view, Follower& follower,
                 Options options)
    : scheduler_(scheduler),
      links_(links),
      view_(view),
      follower_(follower),
      options_(std::move(options)),
      subscription_(view.subscribe([this] { match_authorities(); })) {
  // With no address at all, a relay that has only restarted would be marked down.
  const RelayInfo* listed = view_->find(options_.key.public_key());
  if (learns_address_ && listed != nullptr) {
    Endpoint& own = options_.addresses.front();
    if (listed->addresses.front().is_v4() == own.is_v4()) own.ip = listed->addresses.front().ip;
  }
  enrol_again();
  match_authorities();
}

CheckIn::~CheckIn() = default;

void CheckIn::enrol_again() {
  const auto kilobytes = std::min<std::uint64_t>((options_.bandwidth + 999) / 1000, UINT32_MAX);
  const bool has_address = !is_wildcard(options_.addresses.front());
  enrolment_ = enrol(options_.key, view_.chain().network(),
                     {.id = options_.key.public_key(),
                      .addresses = has_address ? options_.addresses : std::vector<Endpoint>(),
                      .handshake_key = options_.handshake_key,
                      .incarnation = options_.incarnation().value_or(Incarnation{}),
                      .version = software_version(),
                      .bandwidth = static_cast<std::uint32_t>(kilobytes),
                      .capabilities = own_capability_set()},
                     options_.family);
  enrolment_.contact = copy_of(bytes_of(options_.contact));
  for (const auto& contact : contacts_) {
    if (contact->talk) contact->talk->send(wire::encode<wire::CheckInMessage>(enrolment_));
  }
}

void CheckIn::set_handshake_key(const DhPublic& key) {
  options_.handshake_key = key;
  enrol_again();
}

void CheckIn::set_bandwidth(std::uint64_t bandwidth) {
  options_.bandwidth = bandwidth;
  enrol_again();
}

void CheckIn::follow_incarnation() {
  if (options_.incarnation() != enrolment_.description.incarnation) enrol_again();
}

void CheckIn::move(const Endpoint& from, const Endpoint& to) {
  std::ranges::replace(options_.addresses, from, to);
  enrol_again();
}

// With the port and IP version of its first address. The faulty authorities are too few to move it.
std::optional<Endpoint> CheckIn::seen_by_most() const {
  const Endpoint& own = options_.addresses.front();
  for (const auto& contact : contacts_) {
    if (!contact->seen_at) continue;
    const auto agrees = [&](const auto& other) { return other->seen_at == contact->seen_at; };
    const Endpoint seen{contact->seen_at->ip, own.port};
    if (2 * std::ranges::count_if(contacts_, agrees) > std::ssize(contacts_) &&
        seen.is_v4() == own.is_v4())
      return seen;
  }
  return std::nullopt;
}

void CheckIn::learn_address() {
  const auto seen = seen_by_most();
  if (!seen || seen == options_.addresses.front()) return;
  log::info("the authorities see this relay at {}, so it advertises that", seen->to_string());
  options_.addresses.front() = *seen;
  for (const auto& contact : contacts_) {
    if (contact->standing) contact->standing = Standing::kProbing;
  }
  enrol_again();
}

void CheckIn::match_authorities() {
  const auto& cards = view_->authorities();
  std::erase_if(contacts_, [&](const auto& contact) {
    return std::ranges::find(cards, contact->card) == cards.end();
  });
  for (const AuthorityCard& card : cards) {
    const auto is_card = [&](const auto& contact) { return contact->card == card; };
    if (std::ranges::any_of(contacts_, is_card)) continue;
    Contact& contact = *contacts_.emplace_back(std::make_unique<Contact>(scheduler_, card));
    contact.timer.start(0s, [this, &contact] { connect(contact); });
  }
}

Peer CheckIn::peer_for(const Contact& contact) const {
  Peer peer = peer_of(contact.card);
  for (const AuthorityCard& card : options_.cards) {
    if (card.id != peer.id || card == contact.card) continue;
    peer.addresses.insert(peer.addresses.begin(), card.addresses.begin(), card.addresses.end());
  }
  return peer;
}

void CheckIn::connect(Contact& contact) {
  if (!options_.incarnation())
    return contact.timer.start(kIncarnationPoll, [this, &contact] { connect(contact); });
  follow_incarnation();
  contact.talk = std::make_unique<Conversation>(links_.open(peer_for(contact), Topic::kCheckIn),
                                                kLongestVerdict);
  contact.talk->on_message = [this, &contact](ByteSpan message) { receive(contact, message); };
  contact.talk->on_closed = [this, &contact] { retry(contact); };
  contact.talk->send(wire::encode<wire::CheckInMessage>(enrolment_));
  contact.heard = scheduler_.now();
  beat(contact, scheduler_.now());
}

void CheckIn::beat(Contact& contact, Time due) {
  // On a shared grid, so that one wake-up serves every authority.
  const Time next = scheduler_.now() + kBeatEvery - (scheduler_.now() - started_) % kBeatEvery;
  contact.timer.start_at(next, [=, this, &contact] { this->beat(contact, next); });
  // To hang up would get it marked down. A probe that fails takes the link with it.
  if (scheduler_.now() - contact.heard > kLongestSilence) {
    contact.heard = scheduler_.now();
    links_.probe(peer_for(contact), [](bool /*alive*/) {});
  }
  follow_incarnation();
  wire::Beat beat{view_.chain().rank(),
                  options_.seat_health ? options_.seat_health() : SeatHealth{},
                  view_.chain().head()};
  beat.seats.sure.resize(std::min(beat.seats.sure.size(), kMostSureArcs));
  if (const auto load = options_.load ? options_.load() : std::nullopt) beat.extensions.set(*load);
  if (const auto word = running_late(contact, due)) beat.extensions.set(*word);
  if (options_.seals_by_label()) beat.extensions.set(wire::kSealsByLabel, {});
  contact.talk->send(wire::encode<wire::CheckInMessage>(beat));
}

std::optional<wire::RunningLate> CheckIn::running_late(Contact& contact, Time due) {
  const Time stall = options_.stalled_at();
  if (std::exchange(contact.stall, stall) != stall) return wire::RunningLate{.stalled = true};
  const RelayInfo* own = view_->find(options_.key.public_key());
  if (own == nullptr || own->relay_class == RelayClass::kPinnable) return std::nullopt;
  const bool late = scheduler_.now() - due + links_.known_lag() > kLateBeat;
  return late ? std::optional(wire::RunningLate{}) : std::nullopt;
}

void CheckIn::receive(Contact& contact, ByteSpan message) {
  const auto verdict = wire::decode<wire::CheckInVerdict>(message);
  if (!verdict) return retry(contact);
  contact.standing = verdict->standing;
  contact.seen_at = verdict->extensions.get<wire::SeenAt>();
  contact.heard = scheduler_.now();
  contact.failures = 0;
  if (learns_address_) learn_address();
  if (std::exchange(contact.height, verdict->height) > view_.chain().rank()) follower_.refresh();
}

void CheckIn::retry(Contact& contact) {
  contact.talk.reset();
  contact.standing.reset();
  contact.seen_at.reset();
  contact.timer.start(retry_delay(contact.failures++, random_),
                      [this, &contact] { connect(contact); });
}

bool CheckIn::listed() const {
  const wire::Description& own = enrolment_.description;
  const RelayInfo* relay = view_->find(own.id);
  return relay != nullptr && relay->up() && relay->incarnation == own.incarnation &&
         relay->handshake_key == own.handshake_key;
}

std::optional<std::string> CheckIn::complaint(Standing standing) const {
  const std::vector<Endpoint>& addresses = options_.addresses;
  const Endpoint& first = addresses.front();
  if (is_wildcard(first)) {
    return "most authorities must see this relay at one address, and do not; if that lasts, give "
           "its address or name in --advertise";
  }
  switch (standing) {
    case Standing::kUnreachable:
      if (const auto seen = seen_by_most(); seen && seen != first) return has_moved(first, *seen);
      return cannot_reach(first);
    case Standing::kSecondUnreachable:
      return cannot_reach(addresses.back());
    case Standing::kPrivateAddress:
      return "this network takes only public addresses; give one with --advertise";
    case Standing::kBarred:
      return "the authorities have barred this relay";
    case Standing::kNotApproved:
      return "this network takes only approved relays; send its id to the authorities";
    case Standing::kCrowded:
      return "the roster has no room for another relay at this address or in its subnet";
    case Standing::kOtherNetwork:
      return "the authorities serve another network; check network.toml";
    case Standing::kProbing:
    case Standing::kReachable:
      break;
  }
  return std::nullopt;
}

std::optional<std::string> CheckIn::trouble() const {
  const std::size_t faults = faults_of(contacts_.size());
  std::size_t answers = 0;
  for (const auto& contact : contacts_) {
    if (!contact->standing) continue;
    ++answers;
    const auto agrees = [&](const auto& other) { return other->standing == contact->standing; };
    if (std::cmp_less_equal(std::ranges::count_if(contacts_, agrees), faults)) continue;
    if (auto why = complaint(*contact->standing)) return why;
  }
  if (listed()) return std::nullopt;
  if (answers >= quorum_of(contacts_.size()))
    return "waiting for the authorities to list this relay";
  if (links_.outdated()) return links_.version_trouble();
  return fmt::format("only {} of {} authorities answer; check the connection and network.toml",
                     answers, contacts_.size());
}

Json CheckIn::status() const {
  Json all = Json::array();
  for (const auto& contact : contacts_) {
    all.push_back({{"id", to_hex(contact->card.id.bytes)},
                   {"says", contact->standing ? name_of(*contact->standing) : "nothing"}});
  }
  return all;
}

}  // namespace lh
