// Who is admitted, against a plain model: random sequences of an operator's actions on three hosts,
// with real files, while hosts are killed and cut off and knocks are lost. LH_SCHEDULES sets how
// many run, and LH_FIRST_SEED where they start.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "acl/acl_store.h"
#include "acl/stored_decisions.h"
#include "crypto/client_key_text.h"
#include "directory/any_key.h"
#include "replica/membership.h"
#include "support/manual_scheduler.h"
#include "support/setting.h"
#include "support/temp_folder.h"

namespace lh {
namespace {

constexpr std::uint32_t kHosts = 3;
// The first ones go only by name, and the rest by the `clients` setting too.
constexpr std::uint8_t kNamed = 2;
constexpr std::uint8_t kClients = 4;
constexpr int kActions = 60;

DhPublic key_of(std::uint8_t client) { return {{9, client}}; }
std::string name_of(std::uint8_t client) { return fmt::format("client{}", client); }

// One client on one host. No clock comes into it, and no other host's `allow` or lists.
struct Model {
  enum Standing : std::uint8_t { kOut, kIn, kEither };

  // If a revocation is still on its way, this may or may not have lifted it.
  void allow() { *this = {true, has_heard ? kIn : kEither, has_heard}; }
  void revoke(bool here) { *this = {is_listed, kOut, here && has_heard, false, here}; }
  void hear() { has_heard = is_sure = true; }
  void lose_line() {
    is_missing = is_listed && standing == kIn;
    is_listed = false;
  }
  void gain_line() {
    is_listed = true;
    is_missing = false;
  }
  Standing expected() const {
    return !is_listed ? kOut : standing == kOut && !is_sure ? kEither : standing;
  }

  bool is_listed = false;
  Standing standing = kIn;
  // Of every revocation.
  bool has_heard = true;
  bool is_missing = false;
  // It has one that it has not lifted.
  bool is_sure = false;
};

class Sequence {
 public:
  explicit Sequence(std::uint64_t seed) : dice_(seed) {
    for (std::uint32_t number = 0; number < kHosts; ++number) {
      Machine& machine = machines_.at(number);
      machine.number = number;
      make_private_folder(machine.state / "keys");
      machine.process = start(machine, false);
      calm();
    }
    for (int action = 0; action < kActions && wrong_.empty(); ++action) {
      if (dice_.below(4) == 0) clock_.advance(dice_.below(8) == 0 ? 11min : 1min);
      act(machines_.at(dice_.below(kHosts)));
      for (auto turns = dice_.below(8); turns > 0; --turns)
        work(machines_.at(dice_.below(kHosts)), true);
      if (dice_.below(2) == 0 && std::ranges::all_of(machines_, &Machine::is_up)) calm();
      check();
    }
    for (Machine& machine : machines_) {
      machine.cut_off = false;
      if (!machine.process) machine.process = start(machine, false);
    }
    calm();
    check();
    check_one_list();
  }

  std::string wrong() const { return wrong_.empty() ? "" : wrong_ + "\n" + story_; }
  int confirmed() const { return confirmed_; }

 private:
  struct Process {
    std::optional<AclStore> store;
    std::optional<Membership> membership;
  };
  struct Machine {
    std::uint32_t number = 0;
    TempFolder state;
    ClientKeys setting;
    bool cut_off = false;
    std::unique_ptr<Process> process;
    bool is_up() const { return process && !cut_off; }
    Path file(const char* ending) const { return service_file(state.path(), "s", ending); }
  };

  void tell(const Machine& machine, std::string_view what) {
    story_ += fmt::format("{} s: host {} {}\n", clock_.wall().time_since_epoch() / 1s % 1'000'000,
                          machine.number, what);
  }

  StoredService read(const Machine& machine, const Readers& clients) const {
    return {.config = {.name = "s", .clients = clients, .shared = true},
            .configured = true,
            .identity = identity_,
            .named = load_guests(machine.file(".clients")),
            .revoked = load_revocations(machine.file(".revoked")),
            .decisions = load_decisions(decisions_file(machine.state.path(), "s"))};
  }

  std::unique_ptr<Process> start(const Machine& machine, bool on_trial) {
    auto process = std::make_unique<Process>();
    AclStore& acl = process->store.emplace(clock_, dice_, machine.state.path(), "s");
    StoredService found = read(machine, machine.setting);
    acl.configure(found, on_trial);
    Membership& membership = process->membership.emplace(InstanceId{machine.number, ++runs_},
                                                         found.config, acl.record());
    acl.on_change = [&membership] { membership.follow_record(); };
    membership.record().note_host(machine.number);
    membership.note_fitness_known();
    membership.set_points({{.token = dice_.draw<wire::IntroToken>()}});
    clock_.advance(0s);
    return process;
  }

  void reload(const Machine& machine, const Readers& clients) {
    StoredService found = read(machine, clients);
    machine.process->store->configure(found, false);
    machine.process->membership->configure(found.config);
    clock_.advance(0s);
  }

  // The new process is in touch with the old one before it is known whether it will stay.
  void restart(Machine& machine, bool fails) {
    const ClientKeys meant = machine.setting;
    if (fails) machine.setting = {key_of(kNamed + dice_.below(kClients - kNamed))};
    const Path record = decisions_file(machine.state.path(), "s");
    const auto before = read_file(record);
    auto next = start(machine, true);
    if (read_file(record) != before || next->store->record()->is_stored())
      wrong_ = "a replacement stores or confirms before it has taken the host's place";
    machine.setting = meant;
    Membership& old = *machine.process->membership;
    old.take(next->membership->knock_for(old.self()));
    store(*machine.process);
    if (fails) return;
    machine.process = std::move(next);
    machine.process->store->take_place();
    clock_.advance(0s);
  }

  // Deletes the client's line from either list, or adds it to the setting.
  void edit(Machine& machine, std::uint8_t client) {
    GuestList named = load_guests(machine.file(".clients")).value_or(GuestFile()).guests;
    if (named.erase(name_of(client)) + std::erase(machine.setting, key_of(client)) > 0) {
      tell(machine, "loses the line of " + name_of(client));
      // An editor must take out the checksum, which is the first line.
      replace_file(machine.file(".clients"),
                   bytes_of("# " + std::string(text_of(stored_form(named)))));
      model_.at(client).at(machine.number).lose_line();
    } else if (client >= kNamed) {
      tell(machine, "gains a line for " + name_of(client));
      machine.setting.push_back(key_of(client));
      model_.at(client).at(machine.number).gain_line();
    }
  }

  void revoke(Machine& machine, std::uint8_t client) {
    const Model& here = model_.at(client).at(machine.number);
    const bool has_name = machine.process->store->list().allowed().contains(name_of(client)) ||
                          (here.is_missing && client < kNamed);
    tell(machine, "revokes " + name_of(client));
    machine.process->store->revoke(has_name ? name_of(client) : format_client_key(key_of(client)),
                                   expect_success_);
    clock_.advance(0s);
    for (Model& model : model_.at(client)) model.revoke(&model == &here);
    for (int turn = 0; turn < 4; ++turn) work(machine, true);
    if (!machine.process->membership->unconfirmed().empty()) return;
    tell(machine, "has that confirmed");
    ++confirmed_;
    for (Model& model : model_.at(client)) model.is_sure = true;
  }

  void act(Machine& machine) {
    const auto client = static_cast<std::uint8_t>(dice_.below(kClients));
    const auto kind = dice_.below(16);
    if (!machine.process) {
      if (kind < 8) edit(machine, client);
      tell(machine, "starts");
      machine.process = start(machine, false);
    } else if (kind < 4) {
      tell(machine, "allows " + name_of(client));
      machine.process->store->allow(
          {name_of(client), key_of(client)}, [](const DiskDone& go_on) { go_on(std::nullopt); },
          expect_success_);
      clock_.advance(0s);
      model_.at(client).at(machine.number).allow();
    } else if (kind < 7) {
      revoke(machine, client);
    } else if (kind < 11) {
      edit(machine, client);
      tell(machine, kind < 9 ? "reloads" : "restarts");
      kind < 9 ? reload(machine, machine.setting) : restart(machine, false);
    } else {
      disturb(machine);
    }
  }

  // None of these is a word on any client.
  void disturb(Machine& machine) {
    const auto kind = machine.cut_off ? dice_.below(2) : dice_.below(6);
    tell(machine, fmt::format("meets event {}", kind));
    switch (kind) {
      case 0:
        machine.cut_off = !machine.cut_off;
        return;
      case 1:
        return machine.process.reset();
      case 2:
        return restart(machine, true);
      case 3:
        for (const Readers& mode : {Readers(), any_key()}) {
          reload(machine, mode);
          if (machine.process->membership->readers() != mode) wrong_ = "its mode does not count";
        }
        return reload(machine, machine.setting);
      case 4:
        descriptor_ = {};
        return;
      default:
        return machine.process->membership->set_fitness(wire::Fitness::kUnwell);
    }
  }

  void store(Process& process) {
    process.store->review();
    clock_.advance(0s);
  }

  // What Siblings and Publisher would do. A host stores what it has been told only at its own turn,
  // and may be killed first.
  void work(Machine& machine, bool lossy) {
    if (!machine.process) return;
    Membership& run = *machine.process->membership;
    run.drop_expired(clock_.wall());
    if (!machine.cut_off) {
      run.merge(descriptor_);
      run.note_looked(run.edition(), true);
    }
    for (const auto& [id, sibling] : std::map(run.siblings())) {
      const Machine& other = machines_.at(id.host);
      if (machine.cut_off || !other.is_up() || other.process->membership->self().id != id) {
        run.note_silent(id, sibling.entry.version, clock_.wall());
      } else if (!lossy || dice_.below(4) > 0) {
        const wire::Knock knock = run.knock_for(id);
        other.process->membership->take(knock);
        run.note_answer(id, run.edition(), other.process->membership->answer(knock),
                        hosts_in(knock));
        if (dice_.below(2) == 0) store(*other.process);
      }
    }
    if (!machine.cut_off && run.may_publish()) {
      descriptor_ = run.contents();
      run.note_listed();
    }
    store(*machine.process);
  }

  void calm() {
    for (int round = 0; round < 8; ++round) {
      for (Machine& machine : machines_) work(machine, false);
    }
    for (auto& hosts : model_) std::ranges::for_each(hosts, &Model::hear);
  }

  void check() {
    for (const Machine& machine : machines_) {
      for (std::uint8_t client = 0; machine.process && client < kClients && wrong_.empty();
           ++client) {
        const bool admits =
            std::ranges::count(*machine.process->membership->readers(), key_of(client)) > 0;
        const Model& model = model_.at(client).at(machine.number);
        if (model.expected() == (admits ? Model::kOut : Model::kIn))
          wrong_ = fmt::format("host {} admits {}: {}", machine.number, name_of(client), admits);
        const bool is_listed = std::ranges::count(machine.setting, key_of(client)) > 0;
        if ((is_listed || model.is_missing) && !admits &&
            !machine.process->store->open_question(machine.process->membership->has_other_hosts()))
          wrong_ = fmt::format("host {} refuses {} in silence", machine.number, name_of(client));
      }
    }
  }

  void check_one_list() {
    std::set<ClientKeys> lists;
    for (const Machine& machine : machines_) {
      const Membership& run = *machine.process->membership;
      if (run.role() == Membership::Role::kServing) lists.insert(*run.readers());
    }
    if (lists.size() != 1 && wrong_.empty())
      wrong_ = fmt::format("those that serve have {} lists", lists.size());
  }

  Random dice_;
  ManualScheduler clock_;
  const std::optional<Identity> identity_ =
      Identity::find({}, {.name = "s", .key = dice_.draw<Secret>()}, 24h);
  const DiskDone expect_success_ = [this](const std::optional<std::string>& failure) {
    if (failure) wrong_ = *failure;
  };
  std::array<Machine, kHosts> machines_;
  std::array<std::array<Model, kHosts>, kClients> model_;
  DescriptorContents descriptor_;
  std::uint32_t runs_ = 0;
  int confirmed_ = 0;
  std::string wrong_;
  std::string story_;
};

TEST(ClientModel, OnlyARevokeTravelsAndOnlyAnAllowThatHasHeardItLiftsIt) {
  const std::uint64_t first = setting("LH_FIRST_SEED", 0);
  int confirmed = 0;
  for (std::uint64_t seed = first; seed < first + setting("LH_SCHEDULES", 40); ++seed) {
    const Sequence sequence(seed);
    ASSERT_TRUE(sequence.wrong().empty()) << "Seed " << seed << ": " << sequence.wrong();
    confirmed += sequence.confirmed();
  }
  EXPECT_GT(confirmed, 0);
}

}  // namespace
}  // namespace lh
