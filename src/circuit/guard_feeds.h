#pragma once

#include "circuit/guard_watch.h"
#include "circuit/lookup_roster.h"

namespace lh {

// How an origin gets the roster: from a guard of each colour, at all times. So neither guard can
// set its time late or hold back an entry, and neither sees it turn to them when the other fails.
class GuardFeeds {
 public:
  struct Options {
    // For a client: see Follower.
    bool lazy = false;
    // Until a source has first answered, and from then on.
    Duration first_seclusion{};
    Duration seclusion{};
    Path seclusion_file;
    std::vector<AuthorityCard> fallbacks;
    // See RosterView.
    std::shared_ptr<Chain> chain;
  };

  GuardFeeds(Scheduler& scheduler, Links& links, Random& random, RosterView& roster,
             const GuardWatch& guards, const Pins& pins, Options options);

  // Whether any source has answered since the start.
  bool has_heard() const { return amber_.answered() || blue_.answered(); }
  // The same, for one colour's guards alone. The first roster of all counts as amber's.
  bool has_heard(Colour colour) const {
    return (colour == Colour::kAmber ? amber_ : blue_).answered();
  }
  Callback<> on_answer;
  std::optional<std::string> trouble() const { return amber_.trouble(); }
  LookupRoster& for_lookups(Colour colour) {
    return colour == Colour::kAmber ? amber_lookups_ : blue_lookups_;
  }

  // For both, see Follower.
  void refresh();
  void review();
  // A visit behind that colour is waiting for the first answer.
  void hurry(Colour colour);
  // That colour's guard has answered a circuit, so if it was failing it is worth asking again now.
  void end_pause(Colour colour);

 private:
  Follower& follower_of(Colour colour) { return colour == Colour::kAmber ? amber_ : blue_; }
  std::vector<Peer> in_use(Colour colour) const;
  std::vector<Peer> stored(Colour colour) const;
  std::vector<Peer> all_stored() const;
  bool has_guards() const;

  const RosterView& roster_;
  const GuardWatch& guards_;
  const Pins& pins_;
  // Only this one may ask anyone but a guard.
  Follower amber_;
  Follower blue_;
  LookupRoster amber_lookups_;
  LookupRoster blue_lookups_;
};

}  // namespace lh
