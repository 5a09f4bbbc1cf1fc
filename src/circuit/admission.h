#pragma once

#include "circuit/origin.h"

namespace lh {

// One visit's place in the lottery by which a full network turns visits away at their clients.
// Unless the guard's last word was that there is one, the visit begins at once, and the guard is
// asked as its first step leaves. See docs/protocol/overload.md.
class VisitAdmission {
 public:
  VisitAdmission(Origin& origin, Colour colour);

  // Calls `begin` when the visit may. That can be at once.
  void await(Task begin);
  // It began too soon. It must give up its circuits now, and may `await` again.
  Callback<> on_revoked;

 private:
  void review();
  void pause(wire::Luck least);
  void ask(const std::shared_ptr<Trunk>& trunk);

  Origin& origin_;
  const Colour colour_;
  wire::Luck luck_;
  // Null once the visit has begun.
  Task begin_;
  // Whose answer is awaited.
  std::weak_ptr<Trunk> asked_;
  // Whose pass is awaited. A trunk that retires is freed unless somebody holds it.
  std::shared_ptr<Trunk> paying_;
  Time next_question_ = Time::min();
  Timer poll_;
  Lifetime lifetime_;
};

}  // namespace lh
