#pragma once

#include <map>

#include "circuit/origin.h"
#include "directory/lookup.h"
#include "directory/turnstile.h"
#include "service/identity.h"
#include "service/rival.h"
#include "wire/session.h"

namespace lh {

// Finds and questions the other hosts of one service, over real circuits.
//
// A knock asks to resume a session that does not exist. The rival's sealed refusal proves that it
// is alive, and costs it no circuit.
class OriginRivals final : public RivalPort {
 public:
  OriginRivals(Origin& origin, RosterRings& rings, Turnstile& lookups, const Identity& identity)
      : origin_(origin), rings_(rings), lookups_(lookups), identity_(identity) {}

  bool online() const override { return !origin_.trouble(colour_of(identity_.key())); }
  Duration patience() const override;
  void look_up(std::function<void(std::optional<Rival>)> found, Task ended) override;
  void look_up_in_turn(std::function<void(std::optional<Rival>)> found) override;
  bool awaits_turn() const override { return turn_ && !lookup_; }
  std::unique_ptr<Knock> knock(const ListedPoint& point, bool is_private, bool contest) override;

  // For a descriptor whose signature has been checked.
  std::optional<Rival> read(const wire::Descriptor& descriptor) const;
  struct Knocked {
    bool contests = false;
  };
  // Nothing unless a hello that asks to resume this session is another host's knock.
  std::optional<Knocked> recognise(const wire::SessionId& id);

 private:
  struct KnockIds {
    wire::SessionId plain;
    wire::SessionId contest;
  };

  // Null without a signing key for that period.
  const KnockIds* knock_ids(Period period);
  std::optional<DhKey> reader(Period period) const;

  Origin& origin_;
  RosterRings& rings_;
  Turnstile& lookups_;
  const Identity& identity_;
  std::optional<Turnstile::Turn> turn_;
  std::unique_ptr<Lookup> lookup_;
  // For the few periods around the present, so that no hello costs a blinding.
  std::map<Period, KnockIds> knock_ids_;
};

}  // namespace lh
