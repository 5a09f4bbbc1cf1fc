#include "unit/authority/simulation.h"

#include <list>
#include <set>

#include "authority/council.h"
#include "base/error.h"
#include "support/manual_scheduler.h"
#include "support/test_network.h"
#include "unit/authority/flaws.h"
#include "unit/authority/ledger.h"
#include "wire/codec.h"

namespace lh {
namespace {

using wire::AgreementMessage;

constexpr Height kHeightsUnderFaults = 3;
constexpr Duration kLongestFaults = 40s;
constexpr Duration kLongestRecovery = 5min;
// How long operators watch a stopped roster before they act.
constexpr Duration kOperatorsWait = 30s;
constexpr std::chrono::seconds kYears = std::chrono::days(730);
// Each kind of message, with the two phases of a vote apart. Precommits take the place of later
// kinds.
constexpr std::size_t kKinds = std::variant_size_v<AgreementMessage::Variant>;

class Simulation final : Node::Surroundings {
 public:
  Simulation(std::uint64_t seed, Ordeal ordeal, Planted planted)
      : random_(seed),
        ordeal_(ordeal),
        planted_(planted),
        network_(random_, random_.below(16) == 0 ? 7 : 4, test_parameters(5)),
        newcomer_{random_.draw<NodeId>(), {loopback(99)}},
        loss_(size() * size() * kKinds),
        slow_disks_(seed % 4 == 3),
        ledger_(network_.file) {
    ledger_.excuses = {ordeal == Ordeal::kTooManyCopies, ordeal == Ordeal::kTooManyWrongClocks};
    assign_flaws();
    dies_late_ = ordeal == Ordeal::kNewcomer && one_in(2);
    if (ordeal != Ordeal::kLostDisks && one_in(ordeal == Ordeal::kLiars ? 2 : 4))
      shunned_ = random_.below(size());
    if (ordeal == Ordeal::kLostDisks) choose_hermit();
    if (ordeal == Ordeal::kNewcomer && !dies_late_) kill_the_doomed();
    for (Node& node : nodes_) start(node);
  }

  Outcome run() {
    const Time end = clock_.now() + kLongestFaults;
    const std::size_t heights = kHeightsUnderFaults * (ordeal_ == Ordeal::kLiars ? 1 : 3);
    while (clock_.now() < end && ledger_.heights() < heights && ledger_.failure.empty()) {
      change_weather();
      for (int i = 0; i < 10 && ledger_.heights() < heights; ++i) {
        clock_.advance(random_.between(10ms, 300ms));
        if (one_in(12)) disturb(any_node());
        if (one_in(10)) add_to_ordeal();
      }
    }
    if (ledger_.failure.empty() && (planted_ == Planted::kNothing || ordeal_ != Ordeal::kLiars)) {
      recover();
    }
    outcome_.failure = ledger_.failure;
    outcome_.heights = ledger_.heights();
    outcome_.forked = ledger_.forked;
    outcome_.recovered = epoch_of(ledger_.highest()) > 0;
    return outcome_;
  }

  void send(Node& from, const NodeId& to, ByteSpan bytes) override {
    if (to == newcomer_.id) return;
    auto message = wire::decode<AgreementMessage>(bytes).value_or(AgreementMessage());
    const std::size_t target = index_of(to);
    plant(from, message);
    const auto* vote = std::get_if<wire::Vote>(&message);
    if (from.flaw == Flaw::kLies && repented_) {
      if (!from.twin) post(from.index, from.side, target, message);
      return;
    }
    if (from.flaw == Flaw::kLies) {
      // Its votes are made to order, in `flatter`.
      if (vote == nullptr || !vote->ballot.entry || one_in(4))
        post(from.index, from.side, target, one_in(5) ? twist(message, random_) : message);
      return;
    }
    if (vote != nullptr && cast_.emplace(from.index, wire::encode(vote->ballot)).second) {
      witness(from, vote->ballot);
      if (!repented_) flatter(from.index, vote->ballot);
    }
    post(from.index, from.side, target, message);
    // A disk is most likely to matter just after a vote has left.
    if (!calm_ && vote != nullptr && vote->ballot.entry && restless(from) && one_in(20)) {
      later(0s, [this, &from] { disturb(from); });
    }
  }

  bool connected(const NodeId& peer) override {
    return peer != newcomer_.id ? !dead_.contains(index_of(peer)) && (calm_ || !one_in(30))
                                : planted_ == Planted::kNewcomerTakenOnTrust;
  }

  bool store(Node& node, const VoteRecord& record) override {
    if (node.disk_full) return planted_ == Planted::kFailedStoreIgnored;
    node.disk = {record, node.view->update_from(0)};
    if (planted_ == Planted::kLockNotStored) node.disk.record->lock.reset();
    if (node.flaw == Flaw::kOldDisk) node.backups.push_back(node.disk);
    return true;
  }

  void after_a_sync(Task task) override {
    if (!slow_disks_) return clock_.defer(std::move(task));
    later(random_.between(0s, one_in(10) ? 2s : 50ms), std::move(task));
  }

 private:
  std::size_t size() const { return network_.keys.size(); }
  bool one_in(std::uint64_t odds) { return random_.below(odds) == 0; }
  std::size_t index_of(const NodeId& id) const {
    return find_by_id(network_.file.authorities, id) - network_.file.authorities.data();
  }
  bool restless(const Node& node) const {
    return node.flaw != Flaw::kNone || planted_ == Planted::kLockNotStored;
  }
  Node& any_node() { return *std::next(nodes_.begin(), random_.below(nodes_.size())); }

  void assign_flaws() {
    std::vector<Flaw> flaws = draw_flaws(ordeal_, planted_, size(), random_);
    flaws.resize(size(), Flaw::kNone);
    std::ranges::shuffle(flaws, random_);
    for (std::size_t i = 0; i < size(); ++i) {
      add_node(i, flaws[i]);
      if (flaws[i] != Flaw::kLies) continue;
      add_node(i, flaws[i]).twin = true;
      liars_.insert(i);
    }
  }

  void kill_the_doomed() {
    for (Node& node : nodes_) {
      if (node.flaw != Flaw::kDead) continue;
      node.stop();
      dead_.insert(node.index);
    }
  }

  Node& add_node(std::size_t index, Flaw flaw) {
    return nodes_.emplace_back(static_cast<Node::Surroundings&>(*this), index, flaw);
  }

  void start(Node& node) {
    if (dead_.contains(node.index)) return;
    const bool wrong = node.flaw == Flaw::kWrongClock && !calm_;
    node.skew = wrong ? (ordeal_ == Ordeal::kWrongClocks && one_in(4) ? -kYears : kYears) : 0s;
    node.view.emplace(clock_, network_.file, Path(), nullptr, node.skew);
    node.view->adopt(node.disk.roster);
    node.head = node.view->chain().head();
    node.knew_of_fork.reset();
    node.subscription = node.view->subscribe([this, &node] { arrived(node); });
    node.council.emplace(clock_, random_, node, *node.view, network_.keys[node.index],
                         node.disk.record);
    arrived(node);
  }

  // Authorities mostly want the same things, so that different sets of reports give different
  // entries.
  void arrived(Node& node) {
    const Chain& chain = node.view->chain();
    const std::size_t known = ledger_.heights();
    if (std::exchange(node.knew_of_fork, chain.forked() ? std::optional(epoch_of(chain.rank()))
                                                        : std::nullopt) == epoch_of(chain.rank()) &&
        node.head != chain.head()) {
      ledger_.fail("an authority adopted an entry though it knew of a fork");
    }
    ledger_.adopted(chain, std::exchange(node.head, chain.head()), clock_.wall());
    if (hermit_ && ledger_.heights() > known) lose_disks();
    node.wanted.clear();
    if (ordeal_ == Ordeal::kNewcomer) {
      node.wanted.emplace_back(wire::ReplaceAuthority{{}, newcomer_});
      const std::size_t living = std::ranges::find(nodes_, Flaw::kNone, &Node::flaw)->index;
      if (!dies_late_)
        node.wanted.emplace_back(wire::ReplaceAuthority{network_.keys[living].public_key()});
    }
    for (std::uint8_t i = 0; i < 6; ++i) {
      const NodeId relay{{static_cast<std::uint8_t>(chain.roster()->height()), i}};
      if (i == 0 || !one_in(4)) node.wanted.emplace_back(wire::BarRelay{relay});
    }
  }

  void disturb(Node& node) {
    if (calm_ || !node.council) return;
    if (!hermit_ && one_in(6)) {
      node.disk_full = !node.disk_full;
      return;
    }
    node.stop();
    if (node.flaw == Flaw::kOldDisk) node.disk = node.backups[random_.below(node.backups.size())];
    if (node.flaw == Flaw::kEmptyDisk && ordeal_ == Ordeal::kLostDisks && one_in(8)) {
      node.disk.roster.clear();
    } else if (node.flaw == Flaw::kEmptyDisk &&
               (ordeal_ == Ordeal::kLiars || ledger_.heights() > 0)) {
      node.disk = {planted_ == Planted::kEmptyDiskTrusted ? Disk().record : std::nullopt};
      node.wiped = true;
    }
    later(random_.between(0s, one_in(4) ? 3s : 50ms), [this, &node] { start(node); });
  }

  void add_to_ordeal() {
    Node& node = any_node();
    if (!node.council) return;
    if (ordeal_ == Ordeal::kCopies || ordeal_ == Ordeal::kTooManyCopies) {
      if (!std::exchange(copied_, true)) make_copies();
    } else if (ordeal_ == Ordeal::kLostDisks && one_in(8)) {
      if (!hermit_) choose_hermit();
    } else if (ordeal_ == Ordeal::kWrongClocks && one_in(3)) {
      for (Node& each : nodes_) {
        if (each.view && !one_in(3)) each.jump_boot_clock(24h);
      }
    } else if (ordeal_ == Ordeal::kRashOperators) {
      if (drafts_.empty() || one_in(3)) drafts_.push_back(node.council->draft_recovery());
      Recovery& draft = drafts_[drafts_.size() - 1 - random_.below(std::min(drafts_.size(), 3UL))];
      for (auto tries = random_.below(2 * size()); tries > 0; --tries) sign(any_node(), draft);
    }
  }

  void choose_hermit() {
    const auto intact = std::ranges::find(nodes_, Flaw::kNone, &Node::flaw);
    hermit_ = intact != nodes_.end() ? intact->index : random_.below(size());
  }

  // A quorum that has just signed forgets it, while one authority never knew.
  void lose_disks() {
    const Duration spread = one_in(2) ? 0s : 8s;
    for (Node& node : nodes_) {
      if (node.flaw != Flaw::kEmptyDisk || node.index == hermit_) continue;
      later(random_.between(0s, spread), [this, &node] { disturb(node); });
    }
    later(random_.between(0s, spread) + 1ms, [this] { hermit_.reset(); });
  }

  void make_copies() {
    for (Node& node : nodes_) {
      if (node.twin) continue;
      node.side = node.flaw != Flaw::kCopied && one_in(2);
      if (node.flaw != Flaw::kCopied) continue;
      Node& copy = add_node(node.index, node.flaw);
      copy.twin = copy.side = true;
      copy.disk = one_in(4) ? Disk{std::nullopt} : node.disk;
      start(copy);
    }
  }

  void sign(Node& node, Recovery& draft) {
    if (!node.council) return;
    const Height before = (*node.view)->height();
    try {
      node.council->sign_recovery(draft);
    } catch (const Error&) {
      return;
    }
    if (!ledger_.forked && progress_of(draft, network_.file).parent_height < before) {
      ledger_.fail("an authority signed a recovery entry that loses one of its own");
    }
    witness(node, node.disk.record->votes[1]->ballot);
  }

  void plant(const Node& from, AgreementMessage& message) {
    auto* status = std::get_if<wire::Status>(&message);
    auto* catch_up = std::get_if<wire::CatchUp>(&message);
    if (status != nullptr && planted_ == Planted::kAnyWitnessCounts) status->rejoining = false;
    if (catch_up != nullptr && planted_ == Planted::kSnapshotsOnly) {
      auto update = wire::decode<wire::Update>(from.view->update_from(0)).value();
      update.fork.reset();
      update.ancestors.clear();
      catch_up->update = wire::encode(update);
    }
    if (status == nullptr || planted_ != Planted::kNewcomerTakenOnTrust) return;
    later(0s, [this, index = from.index, bytes = wire::encode(message)] {
      Node& node = *std::next(nodes_.begin(), static_cast<std::ptrdiff_t>(index));
      if (node.council) node.council->receive(newcomer_.id, bytes);
    });
  }

  // Percentages lost, for each sender, receiver and kind of message.
  void change_weather() {
    const std::uint64_t side = one_in(5) ? random_() : 0;
    const bool one_way = one_in(2);
    apart_ = copied_ && !one_in(4);
    slowest_ = one_in(4) ? 1500ms : 60ms;
    std::array<std::uint64_t, kKinds> harshness{};
    for (auto& level : harshness) level = random_.below(3) * (shunned_ || hermit_ ? 5 : 20);
    for (std::size_t i = 0; i < loss_.size(); ++i) {
      const auto from = (side >> (i / kKinds / size())) & 1;
      const auto to = (side >> (i / kKinds % size())) & 1;
      const bool cut = one_way ? from > to : from != to;
      loss_[i] = cut || random_.below(100) < harshness[i % kKinds] ? 100 : 5;
    }
  }

  void later(Duration delay, Task task) {
    const auto timer = timers_.emplace(timers_.end(), clock_);
    timer->start(delay, [this, timer, task = std::move(task)] {
      task();
      timers_.erase(timer);
    });
  }

  void post(std::size_t from, bool side, std::size_t to, const AgreementMessage& message) {
    const auto* vote = std::get_if<wire::Vote>(&message);
    const bool precommit = vote != nullptr && vote->ballot.phase == wire::Phase::kPrecommit;
    const std::size_t kind = precommit ? kKinds - 1 : message.index();
    if (to == hermit_) return;
    if (precommit && vote->ballot.entry && (from == shunned_ || to == shunned_)) return;
    Bytes bytes = wire::encode(liars_.contains(to) && !repented_ ? unheeded(message) : message);
    const bool lying = liars_.contains(from) && !repented_;
    if (lying && one_in(20)) bytes[random_.below(bytes.size())] ^= random_();
    for (Node& node : nodes_) {
      const auto loss = lying ? 30 : loss_[(from * size() + to) * kKinds + kind];
      if (node.index != to || (apart_ && node.side != side) || random_.below(100) < loss) continue;
      do {
        later(random_.between(1ms, one_in(30) ? 4 * slowest_ : slowest_),
              [this, &node, from, bytes] {
                if (node.council) node.council->receive(network_.keys[from].public_key(), bytes);
              });
      } while (one_in(20));
    }
  }

  // Liars tell each authority that they vote as it does.
  void flatter(std::size_t target, const wire::Ballot& ballot) {
    for (const std::size_t liar : liars_) {
      const Signature signature =
          sign_ballot(network_.keys[liar], network_.chain.network(), ballot);
      // Withholding a precommit leaves a height undecided, though a certificate could be made.
      const bool withheld = ballot.phase == wire::Phase::kPrecommit && (shunned_ || !one_in(3));
      const wire::Vote against{{ballot.height, ballot.round, ballot.phase}};
      post(liar, false, target, withheld ? against : wire::Vote{ballot, signature});
    }
  }

  void witness(const Node& from, const wire::Ballot& ballot) {
    if (!ballot.entry) return;
    if (from.view->forked() && epoch_of(ballot.height) == epoch_of((*from.view)->height())) {
      ledger_.fail("an authority voted though it knew of a fork");
    }
    outcome_.late_votes += ballot.round > 0 ? 1 : 0;
    outcome_.votes_after_wipe += from.wiped ? 1 : 0;
    const auto& record = from.disk.record;
    const auto stored =
        record ? record->votes[static_cast<std::size_t>(ballot.phase)] : std::nullopt;
    if (!stored || wire::encode(stored->ballot) != wire::encode(ballot)) {
      ledger_.fail("an authority sent a vote that is not on its disk");
    }
    if (ballot.phase == wire::Phase::kPrecommit) {
      ledger_.precommitted(from.index, ballot, liars_.size());
    } else {
      ledger_.prevoted(from.index, ballot);
    }
  }

  // Liars go on lying, unless a wiped disk already makes one fault too many. Copies stop once they
  // have had time to meet the originals, and clocks are set right.
  void calm_down() {
    calm_ = true;
    apart_ = false;
    shunned_.reset();
    hermit_.reset();
    kill_the_doomed();
    slowest_ = 60ms;
    std::ranges::fill(loss_, 0);
    repented_ = std::ranges::any_of(nodes_, &Node::wiped);
    for (Node& node : nodes_) node.disk_full = false;
    clock_.advance(copied_ ? 10s : 3s);
    for (Node& node : nodes_) {
      // Relays bring the newest head late, or it would save the authorities from themselves.
      if (ordeal_ == Ordeal::kLostDisks)
        later(20s, [this, &node] { node.view->adopt(ledger_.newest()); });
      if (node.flaw == Flaw::kCopied && node.twin) {
        node.stop();
        node.flaw = Flaw::kDead;
      } else if (node.skew != 0s) {
        node.stop();
        start(node);
      }
    }
  }

  bool needs_operators() const {
    const auto lacks_record = [](const Node& node) { return !node.twin && !node.disk.record; };
    const std::size_t records = size() - std::ranges::count_if(nodes_, lacks_record);
    return ordeal_ == Ordeal::kTooManyWrongClocks || !drafts_.empty() ||
           records <= 2 * faults_of(size());
  }

  // As the founders' guide has it: relays bring the newest head, one drafts, and a quorum sign.
  void call_operators() {
    std::vector<Node*> running;
    for (Node& node : nodes_) {
      if (node.council) running.push_back(&node);
    }
    const auto knows = [](const Node* node) { return node->view->forked(); };
    if (std::ranges::any_of(running, knows) != std::ranges::all_of(running, knows)) {
      ledger_.fail("the proof of a fork has not reached every authority");
    }
    if (!ledger_.forked) {
      for (Node* node : running) node->view->adopt(ledger_.newest());
    }
    std::ranges::shuffle(running, random_);
    const auto signed_at = [](const Node* node) {
      return epoch_of(node->disk.record.value_or(VoteRecord{}).height);
    };
    Recovery draft = std::ranges::max(running, {}, signed_at)->council->draft_recovery();
    for (Node* node : running) sign(*node, draft);
  }

  void recover() {
    calm_down();
    const bool excused = needs_operators();
    Height goal = ledger_.highest() + 2;
    const auto done = [&](const Node& node) {
      return node.flaw == Flaw::kLies || node.flaw == Flaw::kDead ||
             (node.council && (*node.view)->height() >= goal && node.council->voting() &&
              (*node.view)->time() <= clock_.wall() + 60s &&
              node.view->now() <= clock_.wall() + 60s);
    };
    const Time end = clock_.now() + kLongestRecovery;
    Time operators_at = clock_.now() + kOperatorsWait;
    while (!std::ranges::all_of(nodes_, done) && ledger_.failure.empty()) {
      if (clock_.now() > end) ledger_.fail(fmt::format("stuck short of height {}", goal));
      if (clock_.now() > operators_at && (excused || (ledger_.excuses.forks && ledger_.split))) {
        operators_at = clock_.now() + kOperatorsWait;
        call_operators();
        clock_.advance(0s);
        goal = ledger_.highest() + 2;
      }
      clock_.advance(50ms);
    }
  }

  ManualScheduler clock_;
  Random random_;
  Ordeal ordeal_;
  Planted planted_;
  TestNetwork network_;
  AuthorityCard newcomer_;
  std::list<Node> nodes_;
  std::set<std::size_t> liars_;
  std::vector<std::uint64_t> loss_;
  Duration slowest_ = 60ms;
  // Precommits for an entry neither reach nor leave this one, so that heights take many rounds.
  std::optional<std::size_t> shunned_;
  // This one hears nothing.
  std::optional<std::size_t> hermit_;
  std::set<std::size_t> dead_;
  bool slow_disks_;
  bool dies_late_ = false;
  bool copied_ = false;
  bool apart_ = false;
  std::vector<Recovery> drafts_;
  bool calm_ = false;
  bool repented_ = false;
  std::list<Timer> timers_;

  std::set<std::pair<std::size_t, Bytes>> cast_;
  Ledger ledger_;
  Outcome outcome_;
};

}  // namespace

Outcome simulate(std::uint64_t seed, Ordeal ordeal, Planted planted) {
  return Simulation(seed, ordeal, planted).run();
}

}  // namespace lh
