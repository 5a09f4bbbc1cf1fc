#pragma once

#include "authority/census.h"
#include "link/conversation.h"
#include "link/links.h"
#include "wire/seen_at.h"

namespace lh {

// Serves Topic::kCheckIn: one conversation for each relay, which feeds the census.
class CheckInDesk {
 public:
  CheckInDesk(Scheduler& scheduler, Links& links, RosterView& view, Census& census);

  // How many of the relays that `roster` has up have told their height.
  std::size_t heard(const Roster& roster) const;
  // How many of the relays that are up claim to have the proof of a fork in this epoch.
  std::size_t forked() const;
  // Relays that claim an entry that we lack: a newer one, or another at its height.
  std::vector<Peer> ahead() const;
  // The relays that claim each head.
  std::map<Digest, std::vector<Peer>> heads() const;
  // Empty unless that relay is checking in, and gave one.
  std::string contact_of(const NodeId& id) const;
  // One has just made that claim.
  Callback<> on_ahead;

 private:
  struct Visitor {
    std::unique_ptr<Conversation> talk;
    std::unique_ptr<Timer> idle;
    std::optional<wire::SeenAt> seen_at;
    // Nothing before the first Enrol; false if it did not verify.
    std::optional<bool> enrolled;
    Height height = 0;
    Digest head;
    std::vector<Endpoint> addresses;
    std::string contact;
    // Its last verdict, and the beats since.
    std::optional<wire::Standing> told{};
    int unanswered = 0;
  };

  void accept(std::unique_ptr<Channel> channel);
  bool receive(const NodeId& id, ByteSpan message);
  void dismiss(const NodeId& id);
  bool is_ahead(const Visitor& visitor) const;
  bool may_dial(const NodeId& id) const;

  Scheduler& scheduler_;
  RosterView& view_;
  Census& census_;
  HashMap<NodeId, Visitor> visitors_;
};

}  // namespace lh
