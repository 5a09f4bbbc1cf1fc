#include "replica/sibling_check.h"

namespace lh {
namespace {

using Miss = Knocker::Miss;

// Link round trips to another host and back.
constexpr double kToSibling = 8;
// A visitor that has turned from a frozen host is then still served within 3 s.
constexpr Duration kLeastPatience = 1500ms;
// No visitor has turned to a host that is starting, so it can afford to be surer.
constexpr Duration kNewcomersPatience = 3s;
constexpr int kRoutinePatiences = 5;
// A routine check of a spare then knocks twice at each point.
constexpr Duration kSpareRetry = 5s;
// Longer than it takes to notice that its own line is out.
constexpr Duration kLongestCheck = 20s;

// Nothing is taken over from one that shares, so a single point's word that it is busy will do.
// Asking them all would add to the load just when there is too much.
bool takes_one_word(const Membership& membership, const InstanceId& id) {
  return membership.shares_with(membership.siblings().at(id));
}

// No visitor, revocation or restart depends on when that instance is found silent.
bool nothing_waits_for(const Membership& membership, const InstanceId& id) {
  return takes_one_word(membership, id) && membership.role() == Membership::Role::kServing &&
         !membership.is_private() && id.host != membership.self().id.host &&
         !membership.siblings().at(id).is_own_loop;
}

}  // namespace

CheckVerdict verdict(const CheckEvidence& evidence) {
  // One point may lie.
  if (2 * evidence.busy > evidence.points) return {true, 0s};
  // A quiet host may for minutes keep only one of its listed points, so a majority shows nothing.
  if (evidence.urgent && evidence.gone == evidence.points) return {false, 0s};
  const Duration usual = evidence.patience * (evidence.urgent ? 1 : kRoutinePatiences);
  if (2 * evidence.queued > evidence.points) return {true, usual};
  // Its own knocks may be what is late. And unless a visitor has just come by its own line, only a
  // point's word shows that the line works.
  const bool is_sure = !evidence.strained && (evidence.urgent || evidence.by_word);
  return {false, is_sure ? usual : std::max(usual, kLongestCheck)};
}

SiblingCheck::SiblingCheck(Origin& origin, Colour colour, const std::vector<KnockKey>& keys,
                           const Membership& membership, const InstanceId& id, Kind kind)
    : origin_(origin),
      colour_(colour),
      membership_(membership),
      id_(id),
      kind_(kind),
      began_(origin.loop().now()),
      widen_(origin.loop()),
      end_(origin.loop()) {
  const Membership::Sibling& sibling = membership.siblings().at(id);
  outcome_ = {membership.edition(), sibling.entry.version};
  std::vector<ListedPoint> points = sibling.entry.points;
  std::ranges::shuffle(points, origin.random());
  if (kind == Kind::kOnce && !points.empty()) points.resize(1);
  for (const ListedPoint& point : points) {
    for (const KnockKey& key : keys) {
      Try& at = tries_.emplace_back(origin.loop(), point, key);
      if (&point == points.data()) knock(at);
    }
  }
  // Its last run is most likely dead, which only all the points can show.
  const bool in_doubt =
      sibling.liveness == Membership::Liveness::kUnknown && id.host == membership.self().id.host;
  widen_.start(in_doubt ? 0s : patience() / 3, [this] { widen(); });
  end_.start(0s, [this] { review(false); });
}

Duration SiblingCheck::patience() const {
  return std::max(kLeastPatience, 2 * origin_.patience(colour_, kToSibling));
}

void SiblingCheck::hurry() {
  if (kind_ != Kind::kRoutine) return;
  kind_ = Kind::kUrgent;
  end_.start(0s, [this] { review(false); });
}

void SiblingCheck::knock(Try& at) {
  const wire::Knock sent = membership_.knock_for(id_);
  at.knocker = std::make_unique<Knocker>(origin_, colour_, at.key, at.point, sent);
  at.knocker->on_answer = [this, edition = membership_.edition(), told = hosts_in(sent),
                           announces = sent.from.points.empty()](const wire::KnockAnswer& answer) {
    on_done({edition, outcome_.version, answer, false, announces, told});
  };
  at.knocker->on_miss = [this, &at](Miss miss) { missed(at, miss); };
}

void SiblingCheck::widen() {
  widen_.stop();
  const auto is_held_up = [](const Try& at) {
    return at.last == Miss::kBusy || (at.knocker && at.knocker->is_queued());
  };
  if (takes_one_word(membership_, id_) && std::ranges::any_of(tries_, is_held_up)) return;
  for (Try& at : tries_) {
    if (!at.knocker && !at.last) knock(at);
  }
}

void SiblingCheck::note_point_reached() {
  reached_point_ = true;
  on_stalled = nullptr;
}

void SiblingCheck::missed(Try& at, Miss miss) {
  if (at.knocker->has_reached_point()) note_point_reached();
  at.knocker.reset();
  at.last = miss;
  if (kind_ == Kind::kOnce) {
    if (std::ranges::none_of(tries_, [](const Try& it) { return !!it.knocker; })) on_done(outcome_);
    return;
  }
  const bool can_wait = membership_.is_spare(membership_.siblings().at(id_)) &&
                        (kind_ == Kind::kRoutine || origin_.strained(colour_));
  at.pause.start(can_wait ? kSpareRetry : kSiblingRetry, [this, &at] { knock(at); });
  widen();
  review(miss == Miss::kGone || miss == Miss::kUnheard);
}

void SiblingCheck::review(bool by_word) {
  CheckEvidence evidence{.points = tries_.size(),
                         .by_word = by_word,
                         .urgent = kind_ == Kind::kUrgent,
                         .strained = origin_.strained(colour_),
                         .patience = patience()};
  if (membership_.is_newcomer() && id_.host != membership_.self().id.host)
    evidence.patience = std::max(evidence.patience, kNewcomersPatience);
  for (const Try& at : tries_) {
    if (at.knocker && at.knocker->has_reached_point()) note_point_reached();
    evidence.gone += at.last == Miss::kGone ? 1 : 0;
    evidence.busy += at.last == Miss::kBusy ? 1 : 0;
    evidence.queued += at.last == Miss::kBusy || (at.knocker && at.knocker->is_queued()) ? 1 : 0;
  }
  if (evidence.queued > 0 && takes_one_word(membership_, id_)) {
    evidence.points = evidence.queued;
    evidence.gone = 0;
  }
  // A strain also ends when the links that showed it are given up.
  was_strained_ |= evidence.strained;
  evidence.strained |= was_strained_ && !reached_point_;
  auto [busy, due] = verdict(evidence);
  const auto is_unreached = [](const Try& at) {
    return at.last.value_or(Miss::kNothing) == Miss::kNothing &&
           !(at.knocker && at.knocker->has_reached_point());
  };
  // Points that do not answer say nothing of their host.
  if (!busy && 2 * std::ranges::count_if(tries_, is_unreached) > std::ssize(tries_) &&
      nothing_waits_for(membership_, id_))
    due = std::max(due, kLongestCheck);
  const Time now = origin_.loop().now();
  if (on_stalled && now >= began_ + 2 * evidence.patience) std::exchange(on_stalled, nullptr)();
  if (now >= began_ + due) return on_done({outcome_.edition, outcome_.version, std::nullopt, busy});
  end_.start_at(std::min(began_ + due, now + kSiblingRetry), [this] { review(false); });
}

}  // namespace lh
