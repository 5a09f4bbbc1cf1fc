#pragma once

#include "feed/follower.h"
#include "feed/seclusion.h"

namespace lh {

// Gets the roster for an origin whose guards all fail. Only the roster can say that they have left,
// and then only an outsider can bring it. Each outsider that answers sees this machine's address.
// So they are asked in one secret order, which every outage begins again from the top, and the
// guards get a head start on each. See journal/roster-search.md.
class RosterSearch {
 public:
  struct Options {
    std::function<std::vector<Peer>()> guards;
    // The first so many of the secret order.
    std::function<std::vector<Peer>(std::size_t)> outsiders;
    // For a host whose address is known: see Seclusion.
    Duration seclusion{};
    Path seclusion_file;
  };

  RosterSearch(Scheduler& scheduler, Links& links, RosterView& view, Random& random,
               Options options);

  // The guards in use have failed. Neither does anything while a search or its wait is under way.
  void begin_after(Duration span);
  void begin_after_seclusion();
  // A guard has answered.
  void end();
  // Ends the wait of `begin_after`, unless some guard has a link open.
  void hurry();
  // On the operator's word: searches as a client does for that long, whatever the seclusion.
  void skip_seclusion(Duration span);

  bool answered() const { return answered_; }
  // What it does about the guards' silence, if they are silent.
  std::optional<std::string> trouble() const;

  // Someone has answered, perhaps with an old roster.
  Callback<> on_answer;
  // A guard has answered, or else an outsider has confirmed the time.
  enum class Source : std::uint8_t { kGuard, kOutsider };
  Callback<Source> on_found;

 private:
  enum class Stage : std::uint8_t { kIdle, kWaiting, kTryingGuards, kHeadStart, kBetweenTurns };

  bool is_secluded() const { return seclusion_.left() && scheduler_.now() >= skip_until_; }
  bool is_linked_to_guard() const;
  void wait(Duration span);
  void try_guards();
  void take_turn();
  void ask_outsider();
  void ask_next_in_order();
  Duration draw_gap();
  void ask(const Peer& peer, Source source);
  void hear(const NodeId& id, std::size_t place);
  void drop(const NodeId& id);
  void drop_all();
  bool is_asking(Source source, bool on_open_link = false) const;

  Scheduler& scheduler_;
  Links& links_;
  RosterView& view_;
  Random& random_;
  const Options options_;
  Seclusion seclusion_;
  Time skip_until_ = Time::min();
  Stage stage_ = Stage::kIdle;
  struct Request {
    Source source;
    std::unique_ptr<Follower> follower;
    int answers = 0;
  };
  std::map<NodeId, Request> requests_;
  // When the guards failed.
  Time began_{};
  // How many outsiders have been asked since the last wait.
  std::size_t turn_ = 0;
  // Who is next. After an answer it is that relay again, so that no other need be shown.
  std::size_t place_ = 0;
  // How many rosters have come in this outage, and brought no guard that answers.
  int finds_ = 0;
  bool answered_ = false;
  Timer stage_end_{scheduler_};
};

}  // namespace lh
