#pragma once

#include "feed/roster_search.h"
#include "guard/guard_watch.h"
#include "guard/lookup_roster.h"

namespace lh {

// How an origin gets the roster: from a guard of each colour, at all times. So neither guard can
// set its time late or hold back an entry, and neither sees it turn to them when the other fails.
class GuardFeeds {
 public:
  struct Options {
    // For a client: see Follower.
    bool lazy = false;
    // For a host: see Seclusion. With `new_addresses`, it holds once a guard has answered.
    Duration seclusion{};
    bool new_addresses = false;
    Path seclusion_file;
    std::vector<AuthorityCard> fallbacks;
    // See RosterView.
    std::shared_ptr<Chain> chain;
  };

  GuardFeeds(Scheduler& scheduler, Links& links, Random& random, RosterView& roster,
             const GuardWatch& guards, const Pins& pins, Options options);

  // Whether any source has answered since the start.
  bool has_heard() const { return amber_.answered() || blue_.answered() || search_.answered(); }
  // The same, for one colour's guards alone. The first roster of all counts as amber's.
  bool has_heard(Colour colour) const {
    return (colour == Colour::kAmber ? amber_ : blue_).answered();
  }
  // Whether the last try at either colour's guard has failed.
  bool is_failing() const { return amber_.failing() || blue_.failing(); }
  Callback<> on_answer;
  std::optional<std::string> trouble() const;
  LookupRoster& for_lookups(Colour colour) {
    return colour == Colour::kAmber ? amber_lookups_ : blue_lookups_;
  }

  // For both, see Follower.
  void refresh();
  void review();
  // A visit behind that colour is waiting.
  void hurry(Colour colour);
  // That colour's guard has answered a circuit, so if it was failing it is worth asking again now.
  void end_pause(Colour colour);
  // Tries the guards, and if all are silent asks outsiders without a host's wait. `done` gets who
  // answered, or nothing if nobody did in time. Throws Error for a user of bridges.
  using Rejoined = std::function<void(std::optional<RosterSearch::Source>)>;
  void rejoin(Rejoined done);

 private:
  Follower& follower_of(Colour colour) { return colour == Colour::kAmber ? amber_ : blue_; }
  std::vector<Peer> in_use(Colour colour) const;
  std::vector<Peer> sources(Colour colour) const;
  std::vector<Peer> stored(Colour colour) const;
  std::vector<Peer> all_stored() const;
  std::vector<Peer> outsiders(std::size_t most) const;
  bool has_guards() const;
  void note_found(RosterSearch::Source source);
  bool is_unheard(Colour colour);
  void search_if_all_fail();
  void end_rejoin(std::optional<RosterSearch::Source> source);

  Scheduler& scheduler_;
  const Links& links_;
  Random& random_;
  const Options options_;
  const RosterView& roster_;
  const GuardWatch& guards_;
  const Pins& pins_;
  // Only this one fetches the first roster of all.
  Follower amber_;
  Follower blue_;
  LookupRoster amber_lookups_;
  LookupRoster blue_lookups_;
  RosterSearch search_;
  std::optional<Time> last_answer_;
  bool guard_answered_ = false;
  std::vector<Rejoined> rejoining_;
  Timer rejoin_limit_{scheduler_};
};

}  // namespace lh
