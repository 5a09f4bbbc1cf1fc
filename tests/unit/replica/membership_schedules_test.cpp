// Memberships under random schedules: knocks and answers are late, repeated or lost, and hosts edit
// at once, crash, restart and are cut off. LH_SCHEDULES sets how many run, and LH_FIRST_SEED where
// they start.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <set>

#include "directory/instances.h"
#include "records.h"
#include "support/setting.h"

namespace lh {
namespace {

using Role = Membership::Role;
using wire::Fitness;

constexpr std::uint32_t kHosts = 5;
constexpr int kSteps = 1500;

class Schedule {
 public:
  // Without faults nobody alive is found silent, and then two never serve unasked at any moment.
  Schedule(std::uint64_t seed, bool faults) : dice_(seed), faults_(faults) {
    start(0);
    calm();
    for (int step = 0; step < kSteps && wrong_.empty(); ++step) {
      dice_.below(12) == 0 ? strike() : work(dice_.below(kHosts));
      if (!faults_) check_serving();
    }
    if (!wrong_.empty()) return;
    for (Host& host : hosts_) mend(host);
    if (std::ranges::none_of(hosts_, &Host::may_serve)) start(0);
    calm();
    check_settled();
  }

  std::string wrong() const { return wrong_.empty() ? "" : wrong_ + "\n" + story_ + state(); }

 private:
  struct Host {
    std::optional<Membership> run;
    bool cut_off = false;
    // What its last lookup is sure to have shown it, and what its disk has.
    std::set<DhPublic> must_know;
    Revocations::List stored;
    // The count of the last descriptor that it was shown or wrote.
    int count = -1;
    bool publishing = false;
    bool may_serve() const { return run && run->self().priority.fitness != Fitness::kLeaving; }
  };
  struct Message {
    InstanceId from, to;
    Membership::Edition edition = 0;
    wire::Knock knock;
    std::optional<wire::KnockAnswer> answer;
  };

  ServiceConfig draw_config() {
    return {.clients = std::vector<DhPublic>(),
            .precedence = static_cast<Precedence>(dice_.below(3)),
            .shared = dice_.below(2) == 0};
  }
  void tell(std::size_t host, std::string_view what) {
    story_ += fmt::format("{} {}\n", host, what);
  }

  static std::string describe(const Instance& entry, const wire::Priority& priority) {
    return fmt::format("{}.{} v{} fitness {} preferred {} rank {} shared {}{}", entry.id.host,
                       entry.id.start, entry.version, static_cast<int>(priority.fitness),
                       priority.preferred, priority.rank, priority.shared,
                       entry.expires ? " expires" : "");
  }
  std::string state() const {
    std::string text;
    for (const Instance& entry : descriptor_.instances)
      text += fmt::format("listed: {}\n", describe(entry, entry.priority));
    for (const Host& host : hosts_) {
      if (!host.run) continue;
      text += fmt::format("{}, role {}\n", describe(host.run->self(), host.run->self().priority),
                          static_cast<int>(host.run->role()));
      for (const auto& [id, sibling] : host.run->siblings()) {
        text += fmt::format("  knows {}, liveness {}\n", describe(sibling.entry, sibling.priority),
                            static_cast<int>(sibling.liveness));
      }
    }
    return text;
  }

  void start(std::uint32_t number) {
    Host& host = hosts_[number];
    const ServiceConfig config = draw_config();
    tell(number, fmt::format("starts as {}, shared {}", static_cast<int>(config.precedence),
                             config.shared));
    host = {.stored = host.stored};
    const auto record = record_for(config);
    record->merge(host.stored);
    host.run.emplace(InstanceId{number, ++serial_}, config, record);
    host.run->note_fitness_known();
    renew_points(host);
  }
  void renew_points(Host& host) {
    host.run->set_points({{.token = dice_.draw<wire::IntroToken>()}});
  }
  // It does not always notice.
  void mend(Host& host) {
    if (std::exchange(host.cut_off, false) && host.run && dice_.below(2) == 0)
      host.run->note_absence(dice_.below(2) == 0);
  }

  void strike() {
    const auto number = static_cast<std::uint32_t>(dice_.below(kHosts));
    Host& host = hosts_[number];
    if (!host.run) return start(number);
    const auto kind = dice_.below(faults_ ? 10 : 5);
    tell(number, fmt::format("meets event {}", kind));
    switch (kind) {
      case 0:
        return renew_points(host);
      case 1:
        return host.run->set_fitness(dice_.below(2) == 0 ? Fitness::kWell : Fitness::kUnwell);
      case 2:
        revoked_.push_back(dice_.draw<DhPublic>());
        return revoke(*host.run, revoked_.back(), now_);
      case 3:
        if (dice_.below(4) == 0) host.run->set_fitness(Fitness::kLeaving);
        return;
      case 4:
        if (dice_.below(2) == 0) host.run.reset();
        return;
      case 5:
        return reload(*host.run, draw_config());
      case 6:
        host.cut_off = true;
        return;
      case 7:
        now_ += 11min;
        return;
      default:
        return mend(host);
    }
  }

  Membership* running(const InstanceId& id) {
    auto& run = hosts_[id.host].run;
    return run && run->self().id == id ? &*run : nullptr;
  }

  // One thing that Siblings or Publisher would do.
  void work(std::size_t number) {
    Host& host = hosts_[number];
    if (!host.run) return;
    host.run->drop_expired(now_);
    switch (dice_.below(8)) {
      case 0:
        look_up(host);
        break;
      case 1:
        publish(host);
        break;
      case 2:
      case 3:
        knock(host, dice_.below(4) == 0);
        break;
      default:
        if (!flying_.empty()) deliver(dice_.below(flying_.size()));
    }
    host.stored = host.run->revocations().all();
    for (const DhPublic& client : host.must_know) {
      if (host.run->role() == Role::kServing && !host.run->revocations().has(client))
        wrong_ = "a host serves a client whose revocation it was shown";
    }
  }

  void look_up(Host& host) {
    if (!host.run->wants_lookup() || host.cut_off) return;
    host.run->merge(descriptor_);
    host.run->note_looked(host.run->edition(), true);
    host.must_know = published_;
  }

  // A Put is taken only one above what its host was last shown.
  void publish(Host& host) {
    Membership& run = *host.run;
    if (run.role() == Role::kStandingBy) host.publishing = false;
    if (!run.may_publish() || host.cut_off) return;
    if (!run.take_change() && host.publishing) return;
    const bool suffices = std::exchange(host.count, count_) != count_ && run.merge(descriptor_);
    host.publishing = suffices || run.may_publish();
    if (!host.publishing) return;
    if (!suffices) write(run.contents());
    host.count = count_;
    run.note_listed();
  }

  void write(DescriptorContents contents) {
    for (const Instance& entry : descriptor_.instances) {
      const Membership* owner = running(entry.id);
      if (!faults_ && owner != nullptr && find_instance(contents, entry.id) == nullptr)
        wrong_ = "a live host's entry is lost";
    }
    Revocations carried;
    carried.merge(contents.revocations);
    for (const DhPublic& client : revoked_) {
      if (carried.has(client)) published_.insert(client);
      if (!carried.has(client) && published_.contains(client)) wrong_ = "a revocation is lost";
    }
    descriptor_ = std::move(contents);
    ++count_;
  }

  // At each instance that it owes a knock, or else at all.
  void knock(Host& host, bool watching) {
    Membership& run = *host.run;
    std::vector<InstanceId> targets;
    for (const auto& [id, sibling] : run.siblings()) {
      const bool watched =
          run.role() != Role::kStandingBy ? run.listed() : &sibling == run.leader();
      if (run.owes(sibling) || (watching && watched)) targets.push_back(id);
    }
    for (const InstanceId& id : targets) {
      if (!run.siblings().contains(id)) continue;
      const Instance& entry = run.siblings().at(id).entry;
      const Membership* target = running(id);
      const bool has_moved = faults_ && target != nullptr && entry.points != target->self().points;
      if (target == nullptr || host.cut_off || hosts_[id.host].cut_off || has_moved) {
        run.note_silent(id, entry.version, now_);
      } else if (flying_.size() < 20 || !watching) {
        flying_.push_back({run.self().id, id, run.edition(), run.knock_for(id)});
      }
    }
  }

  void deliver(std::size_t at) {
    Message message = flying_[at];
    flying_.erase(flying_.begin() + static_cast<std::ptrdiff_t>(at));
    if (!calm_ && dice_.below(10) == 0) return;
    if (message.answer) {
      Membership* asker = running(message.from);
      if (asker != nullptr)
        asker->note_answer(message.to, message.edition, *message.answer, hosts_in(message.knock));
    } else if (Membership* target = running(message.to)) {
      target->take(message.knock);
      message.answer = target->answer(message.knock);
      flying_.push_back(std::move(message));
    }
  }

  void calm() {
    calm_ = true;
    for (int round = 0; round < 40; ++round) {
      for (Host& host : hosts_) {
        if (!host.run) continue;
        look_up(host);
        publish(host);
        knock(host, round % 4 == 0);
        while (!flying_.empty()) deliver(0);
        // The routine audit. Nothing else finds an instance that both ends have dropped.
        if (round % 10 == 9 && host.count != count_) host.publishing = false;
      }
    }
    calm_ = false;
  }

  void check_serving() {
    const Membership* last = nullptr;
    for (const Host& host : hosts_) {
      // One that has found no descriptor, and has yet to publish, cannot be visited.
      if (!host.run || host.run->role() != Role::kServing || !host.run->listed()) continue;
      if (last != nullptr && !(last->self().priority.shared && host.run->self().priority.shared))
        wrong_ = "two hosts serve that did not both ask to share";
      last = &*host.run;
    }
  }

  void check_settled() {
    check_serving();
    const auto order = tiers(descriptor_);
    for (const Host& host : hosts_) {
      if (!host.run) continue;
      const Instance& self = host.run->self();
      const Instance* listed = find_instance(descriptor_, self.id);
      // A lone host does not publish a change of fitness.
      const bool is_current =
          listed != nullptr &&
          (host.run->siblings().empty() ? listed->points == self.points : *listed == self);
      if (host.may_serve() && !is_current)
        wrong_ = fmt::format("host {} is not listed as it is", self.id.host);
      const bool tried_first =
          !order.empty() && std::ranges::count(order.front(), self.id, &Instance::id) > 0;
      if (tried_first != (host.run->role() == Role::kServing))
        wrong_ = fmt::format("visitors are wrong about host {}", self.id.host);
      for (const DhPublic& client : published_) {
        if (host.may_serve() && !host.run->revocations().has(client))
          wrong_ = fmt::format("host {} lacks a revocation", self.id.host);
      }
    }
    if (order.empty() || std::ranges::any_of(order.front(), [this](const Instance& entry) {
          return running(entry.id) == nullptr;
        })) {
      wrong_ = "visitors are sent to a host that is dead";
    }
  }

  Random dice_;
  const bool faults_;
  bool calm_ = false;
  std::array<Host, kHosts> hosts_;
  std::vector<Message> flying_;
  DescriptorContents descriptor_;
  int count_ = 0;
  std::uint32_t serial_ = 0;
  std::vector<DhPublic> revoked_;
  // Those of them that a descriptor has carried.
  std::set<DhPublic> published_;
  WallTime now_{1'800'000'000s};
  std::string wrong_;
  std::string story_;
};

void run_schedules(bool faults) {
  const std::uint64_t first = setting("LH_FIRST_SEED", 0);
  for (std::uint64_t seed = first; seed < first + setting("LH_SCHEDULES", 100); ++seed) {
    const std::string wrong = Schedule(seed, faults).wrong();
    ASSERT_TRUE(wrong.empty()) << "Seed " << seed << ": " << wrong;
  }
}

TEST(MembershipSchedules, HostsInReachNeverServeTogetherUnasked) { run_schedules(false); }

TEST(MembershipSchedules, AllAreListedAndAgreeOnceFaultsEnd) { run_schedules(true); }

}  // namespace
}  // namespace lh
