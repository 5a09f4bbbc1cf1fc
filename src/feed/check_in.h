#pragma once

#include "base/json.h"
#include "feed/follower.h"
#include "wire/feed.h"
#include "wire/late_marks.h"
#include "wire/load_report.h"

namespace lh {

// 0.0.0.0 or [::].
inline bool is_wildcard(const Endpoint& endpoint) {
  return all_zero(ByteSpan(endpoint.ip).last(endpoint.is_v4() ? 4 : 16));
}

// A relay's standing conversation with every authority: who it is, that it lives, and which of
// its seats have caught up. It costs one cell for each authority every 2 s, and a third as many
// back.
class CheckIn {
 public:
  struct Options {
    NodeKey key;
    // What others should dial: one address, or one of each IP version. If the first is a wildcard,
    // it stands for the address at which most authorities see this relay.
    std::vector<Endpoint> addresses;
    DhPublic handshake_key;
    // Asked again at each beat. No authority is called until there is one.
    std::function<std::optional<Incarnation>()> incarnation;
    // Bytes a second; 0 to declare none.
    std::uint64_t bandwidth = 0;
    // A name that the operator's relays share, or empty. Only those who know it can use it.
    std::string family;
    std::string contact;
    // From the operator, for authorities that have moved. The roster then comes over that link.
    std::vector<AuthorityCard> cards;
    std::function<SeatHealth()> seat_health;
    std::function<bool()> seals_by_label = [] { return false; };
    std::function<std::optional<wire::LoadReport>()> load;
    // See Loop.
    std::function<Time()> stalled_at = [] { return Time::min(); };
  };

  // `links` must have the same key as its identity.
  CheckIn(Scheduler& scheduler, Links& links, RosterView& view, Follower& follower,
          Options options);
  ~CheckIn();

  // Go on accepting the old key for a few minutes: clients learn of the new one lazily.
  void set_handshake_key(const DhPublic& key);
  void set_bandwidth(std::uint64_t bandwidth);
  void move(const Endpoint& from, const Endpoint& to);

  // Whether the roster has this relay up, with its present incarnation and handshake key.
  bool listed() const;
  // What it tells others to dial. Empty until it has learned that.
  const std::vector<Endpoint>& addresses() const { return enrolment_.description.addresses; }
  // Why it is not listed in full, and what to do, such as which port to open.
  std::optional<std::string> trouble() const;
  // What each authority last said.
  Json status() const;

 private:
  struct Contact;

  void enrol_again();
  void follow_incarnation();
  std::optional<Endpoint> seen_by_most() const;
  void learn_address();
  std::optional<std::string> complaint(wire::Standing standing) const;
  void match_authorities();
  Peer peer_for(const Contact& contact) const;
  void connect(Contact& contact);
  void beat(Contact& contact, Time due);
  std::optional<wire::RunningLate> running_late(Contact& contact, Time due);
  void receive(Contact& contact, ByteSpan message);
  void retry(Contact& contact);

  Scheduler& scheduler_;
  Links& links_;
  RosterView& view_;
  Follower& follower_;
  Options options_;
  const bool learns_address_ = is_wildcard(options_.addresses.front());
  Random random_;
  Time started_ = scheduler_.now();
  wire::Enrol enrolment_;
  std::vector<std::unique_ptr<Contact>> contacts_;
  RosterView::Subscription subscription_;
};

}  // namespace lh
