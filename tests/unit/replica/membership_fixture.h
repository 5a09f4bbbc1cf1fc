#pragma once

#include <gtest/gtest.h>

#include <list>
#include <set>

#include "directory/instances.h"
#include "records.h"
#include "replica/membership.h"

namespace lh::members {

using Role = Membership::Role;
using wire::Fitness;

inline constexpr WallTime kNow{1'800'000'000s};

inline ServiceConfig as(Precedence precedence, bool shared = false) {
  return {.clients = std::vector<DhPublic>(), .precedence = precedence, .shared = shared};
}
inline const ServiceConfig kPlain = as(Precedence::kNewcomer);
inline const ServiceConfig kStandby = as(Precedence::kStandby);
inline const ServiceConfig kTakeOver = as(Precedence::kTakeOver);
inline const ServiceConfig kShared = as(Precedence::kNewcomer, true);

// Nothing is lost or late, and only the dead are silent.
class MembershipTest : public testing::Test {
 protected:
  Membership& add(const ServiceConfig& config, std::optional<std::uint32_t> host = std::nullopt) {
    ++started;
    Membership& added =
        all.emplace_back(InstanceId{host.value_or(started), started}, config, record_for(config));
    added.note_fitness_known();
    added.set_points({{.token = {{static_cast<std::uint8_t>(started)}}}});
    return added;
  }
  Membership& start(const ServiceConfig& config, std::optional<std::uint32_t> host = std::nullopt) {
    Membership& added = add(config, host);
    settle();
    return added;
  }

  void knock(Membership& from, const InstanceId id) {
    const auto to = std::ranges::find(all, id, [](const Membership& it) { return it.self().id; });
    if (silent.contains(&*to)) {
      return from.note_silent(id, from.siblings().at(id).entry.version, now);
    }
    const wire::Knock knock = from.knock_for(id);
    to->take(knock);
    from.note_answer(id, from.edition(), to->answer(knock), hosts_in(knock));
  }

  bool step(Membership& one) {
    if (one.wants_lookup()) {
      one.merge(descriptor);
      one.note_looked(one.edition(), true);
      return true;
    }
    if (one.may_publish() && &one != cannot_publish && one.take_change()) {
      if (written_by != &one) one.merge(descriptor);
      written_by = &one;
      descriptor = one.contents();
      one.note_listed();
      ++revisions;
      return true;
    }
    for (const auto& [id, sibling] : one.siblings()) {
      if (!one.owes(sibling)) continue;
      knock(one, id);
      return true;
    }
    return false;
  }

  void settle() {
    for (int round = 0; round < 1000; ++round) {
      bool any = false;
      for (Membership& one : all) {
        any |= !silent.contains(&one) && step(one);
        expect_no_two_serve_unasked();
      }
      if (!any) return;
    }
    ADD_FAILURE() << "it never settles";
  }

  void expect_no_two_serve_unasked() {
    const Membership* last = nullptr;
    for (const Membership& one : all) {
      if (one.role() != Role::kServing || silent.contains(&one)) continue;
      EXPECT_TRUE(last == nullptr || (last->self().priority.shared && one.self().priority.shared));
      last = &one;
    }
  }

  void watch(Membership& watcher, const Membership& watched) {
    knock(watcher, watched.self().id);
    settle();
  }

  // A letter for each, in the order of starting: serving, standing by, looking or silent.
  std::string roles() const {
    std::string letters;
    for (const Membership& one : all)
      letters += silent.contains(&one) ? 'x' : "LS-"[static_cast<int>(one.role())];
    return letters;
  }
  // The same hosts by number, as visitors would try them, with a space between tiers.
  std::string order() const {
    std::string text;
    for (const auto& tier : tiers(descriptor)) {
      std::set<char> numbers;
      for (const Instance& one : tier) numbers.insert(static_cast<char>('0' + one.id.start));
      text.append(text.empty() ? "" : " ").append(numbers.begin(), numbers.end());
    }
    return text;
  }

  std::list<Membership> all;
  std::set<const Membership*> silent;
  const Membership* cannot_publish = nullptr;
  DescriptorContents descriptor;
  // Any other is shown it first.
  const Membership* written_by = nullptr;
  std::uint32_t started = 0;
  int revisions = 0;
  WallTime now = kNow;
};

}  // namespace lh::members
