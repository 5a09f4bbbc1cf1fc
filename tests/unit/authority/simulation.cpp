#include "unit/authority/simulation.h"

#include <fmt/core.h>

#include <list>
#include <set>

#include "authority/council.h"
#include "support/manual_scheduler.h"
#include "support/test_network.h"
#include "wire/codec.h"

namespace lh {
namespace {

using wire::AgreementMessage;

constexpr Height kHeightsUnderFaults = 3;
constexpr Duration kLongestFaults = 40s;
constexpr Duration kLongestRecovery = 5min;
// Each kind of message, with the two phases of a vote apart.
constexpr std::size_t kKinds = std::variant_size_v<AgreementMessage> + 1;

struct Disk {
  std::optional<VoteRecord> record = VoteRecord{};
  Bytes roster;
};

enum class Flaw { kNone, kLies, kOldDisk, kEmptyDisk };

class Simulation;

// A process. A liar runs two with one key, which tell their own stories.
struct Node final : Council::World {
  Node(Simulation& owner, std::size_t authority, Flaw its_flaw)
      : simulation(owner), index(authority), flaw(its_flaw) {}

  void send(const NodeId& to, ByteSpan message) override;
  bool connected(const NodeId& peer) override;
  bool store(const VoteRecord& record) override;
  std::vector<wire::Wish> wishes() override { return wanted; }

  Simulation& simulation;
  std::size_t index;
  Flaw flaw;
  Disk disk;
  std::vector<Disk> backups{disk};
  bool disk_full = false;
  bool wiped = false;
  bool twin = false;
  std::vector<wire::Wish> wanted;
  std::optional<RosterView> view;
  RosterView::Subscription subscription;
  std::optional<Council> council;
};

class Simulation {
 public:
  Simulation(std::uint64_t seed, Planted planted)
      : random_(seed),
        planted_(planted),
        network_(random_, random_.below(16) == 0 ? 7 : 4, test_parameters(5)),
        loss_(size() * size() * kKinds) {
    assign_flaws();
    if (one_in(2)) shunned_ = random_.below(size());
    for (Node& node : nodes_) start(node);
  }

  Outcome run() {
    const Time end = clock_.now() + kLongestFaults;
    while (clock_.now() < end && heads_.size() < kHeightsUnderFaults && outcome_.failure.empty()) {
      change_weather();
      for (int i = 0; i < 10 && heads_.size() < kHeightsUnderFaults; ++i) {
        clock_.advance(random_.between(10ms, 300ms));
        if (one_in(12)) disturb(*std::next(nodes_.begin(), random_.below(nodes_.size())));
      }
    }
    if (outcome_.failure.empty() && planted_ == Planted::kNothing) recover();
    outcome_.heights = heads_.size();
    return outcome_;
  }

  void send(Node& from, const NodeId& to, ByteSpan bytes) {
    const auto message = wire::decode<AgreementMessage>(bytes).value_or(AgreementMessage());
    const std::size_t target = index_of(to);
    const auto* vote = std::get_if<wire::Vote>(&message);
    if (from.flaw == Flaw::kLies && repented_) {
      if (!from.twin) post(from.index, target, message);
      return;
    }
    if (from.flaw == Flaw::kLies) {
      // Its votes are made to order, in `flatter`.
      if (vote == nullptr || !vote->ballot.entry || one_in(4))
        post(from.index, target, one_in(5) ? twist(message) : message);
      return;
    }
    if (vote != nullptr && cast_.emplace(from.index, wire::encode(vote->ballot)).second) {
      witness(from, vote->ballot);
      if (!repented_) flatter(from.index, vote->ballot);
    }
    post(from.index, target, message);
    // A disk is most likely to matter just after a vote has left.
    if (!calm_ && vote != nullptr && vote->ballot.entry && restless(from) && one_in(20)) {
      later(0s, [this, &from] { disturb(from); });
    }
  }

  bool connected() { return calm_ || !one_in(30); }

  bool store(Node& node, const VoteRecord& record) {
    if (node.disk_full) return false;
    node.disk = {record, node.view->update_from(0)};
    if (planted_ == Planted::kLockNotStored) node.disk.record->lock.reset();
    if (node.flaw == Flaw::kOldDisk) node.backups.push_back(node.disk);
    return true;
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
  void fail(std::string why) {
    if (outcome_.failure.empty()) outcome_.failure = std::move(why);
  }

  // Liars and old disks count against the third that may be faulty. One empty disk comes on top.
  void assign_flaws() {
    std::vector<Flaw> flaws;
    for (std::size_t i = 0; i < faults_of(size()); ++i) {
      const std::array choices{Flaw::kLies, Flaw::kLies, Flaw::kLies, Flaw::kOldDisk,
                               Flaw::kEmptyDisk};
      flaws.push_back(choices[random_.below(choices.size())]);
    }
    if (planted_ == Planted::kTooManyLiars) flaws.assign(faults_of(size()) + 1, Flaw::kLies);
    if (one_in(2)) flaws.push_back(Flaw::kEmptyDisk);
    flaws.resize(size(), Flaw::kNone);
    std::ranges::shuffle(flaws, random_);
    for (std::size_t i = 0; i < size(); ++i) {
      nodes_.emplace_back(*this, i, flaws[i]);
      if (flaws[i] != Flaw::kLies) continue;
      nodes_.emplace_back(*this, i, flaws[i]).twin = true;
      liars_.insert(i);
    }
  }

  void start(Node& node) {
    node.view.emplace(clock_, network_.file);
    node.view->adopt(node.disk.roster);
    node.subscription = node.view->subscribe([this, &node] { arrived(node); });
    node.council.emplace(clock_, random_, node, *node.view, network_.keys[node.index],
                         node.disk.record);
    arrived(node);
  }

  // Authorities mostly want the same things, so that different sets of reports give different
  // entries.
  void arrived(Node& node) {
    const Height height = (*node.view)->height();
    const Digest& head = node.view->chain().head();
    if (height > 0 && heads_.try_emplace(height, head).first->second != head) {
      fail(fmt::format("two entries were adopted at height {}", height));
    }
    node.wanted.clear();
    for (std::uint8_t i = 0; i < 6; ++i) {
      const NodeId relay{{static_cast<std::uint8_t>(height), i}};
      if (i == 0 || !one_in(4)) node.wanted.emplace_back(wire::BarRelay{relay});
    }
  }

  void disturb(Node& node) {
    if (calm_ || !node.council) return;
    if (one_in(6)) {
      node.disk_full = !node.disk_full;
      return;
    }
    node.council.reset();
    node.view.reset();
    if (node.flaw == Flaw::kOldDisk) node.disk = node.backups[random_.below(node.backups.size())];
    if (node.flaw == Flaw::kEmptyDisk) {
      node.disk = {planted_ == Planted::kEmptyDiskTrusted ? Disk().record : std::nullopt};
      node.wiped = true;
    }
    later(random_.between(0s, one_in(4) ? 3s : 50ms), [this, &node] { start(node); });
  }

  // Percentages lost, for each sender, receiver and kind of message.
  void change_weather() {
    const std::uint64_t side = one_in(5) ? random_() : 0;
    const bool one_way = one_in(2);
    slowest_ = one_in(4) ? 1500ms : 60ms;
    std::array<std::uint64_t, kKinds> harshness{};
    for (auto& level : harshness) level = random_.below(3) * (shunned_ ? 5 : 20);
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

  void post(std::size_t from, std::size_t to, const AgreementMessage& message) {
    const auto* vote = std::get_if<wire::Vote>(&message);
    const bool precommit = vote != nullptr && vote->ballot.phase == wire::Phase::kPrecommit;
    const std::size_t kind = precommit ? kKinds - 1 : message.index();
    if (precommit && vote->ballot.entry && (from == shunned_ || to == shunned_)) return;
    Bytes bytes = wire::encode(liars_.contains(to) && !repented_ ? unheeded(message) : message);
    const bool lying = liars_.contains(from) && !repented_;
    if (lying && one_in(20)) bytes[random_.below(bytes.size())] ^= random_();
    for (Node& node : nodes_) {
      const auto loss = lying ? 30 : loss_[(from * size() + to) * kKinds + kind];
      if (node.index != to || random_.below(100) < loss) continue;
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
      post(liar, target, withheld ? against : wire::Vote{ballot, signature});
    }
  }

  // Liars take no notice of what is backed, and go on proposing new values.
  static AgreementMessage unheeded(AgreementMessage message) {
    if (auto* status = std::get_if<wire::Status>(&message)) status->progress.backed.reset();
    if (auto* vote = std::get_if<wire::Vote>(&message)) vote->ballot.entry.reset();
    return message;
  }

  AgreementMessage twist(AgreementMessage message) {
    if (auto* status = std::get_if<wire::Status>(&message)) {
      status->progress = {status->progress.height + 1 - random_.below(3),
                          one_in(2) ? UINT32_MAX : static_cast<wire::Round>(random_.below(6))};
    } else if (auto* proposal = std::get_if<wire::Proposal>(&message)) {
      auto reports = wire::decode<std::vector<wire::SignedReport>>(proposal->value)
                         .value_or(std::vector<wire::SignedReport>(1));
      const auto victim = reports.begin() + random_.below(reports.size());
      if (one_in(3)) victim->report.clock += 24h;
      if (one_in(2)) reports.erase(victim);
      proposal->value = wire::encode(reports);
      if (one_in(2)) proposal->prevotes = wire::Certificate{proposal->round - 1};
    }
    return message;
  }

  // A fork is two entries that the liars could each get certified, whether or not they ever do.
  void witness(const Node& from, const wire::Ballot& ballot) {
    if (!ballot.entry) return;
    outcome_.late_votes += ballot.round > 0 ? 1 : 0;
    outcome_.votes_after_wipe += from.wiped ? 1 : 0;
    if (ballot.phase != wire::Phase::kPrecommit) return;
    auto& voters = precommits_[wire::encode(ballot)];
    voters.insert(from.index);
    if (voters.size() + liars_.size() < quorum_of(size())) return;
    if (certifiable_.try_emplace(ballot.height, *ballot.entry).first->second != *ballot.entry) {
      fail(fmt::format("two entries can be certified at height {}", ballot.height));
    }
  }

  // Liars go on lying, unless a wiped disk already makes one fault too many.
  void recover() {
    calm_ = true;
    shunned_.reset();
    slowest_ = 60ms;
    std::ranges::fill(loss_, 0);
    repented_ = std::ranges::any_of(nodes_, &Node::wiped);
    for (Node& node : nodes_) node.disk_full = false;
    const Height goal = heads_.size() + 2;
    const auto done = [&](const Node& node) {
      return node.flaw == Flaw::kLies ||
             (node.council && (*node.view)->height() >= goal && node.council->voting());
    };
    const Time end = clock_.now() + kLongestRecovery;
    while (!std::ranges::all_of(nodes_, done) && outcome_.failure.empty()) {
      if (clock_.now() > end) fail(fmt::format("stuck short of height {}", goal));
      clock_.advance(50ms);
    }
  }

  ManualScheduler clock_;
  Random random_;
  Planted planted_;
  TestNetwork network_;
  std::list<Node> nodes_;
  std::set<std::size_t> liars_;
  std::vector<std::uint64_t> loss_;
  Duration slowest_ = 60ms;
  // Precommits for an entry neither reach nor leave this one, so that heights take many rounds.
  std::optional<std::size_t> shunned_;
  bool calm_ = false;
  bool repented_ = false;
  std::list<Timer> timers_;

  std::set<std::pair<std::size_t, Bytes>> cast_;
  std::map<Bytes, std::set<std::size_t>> precommits_;
  std::map<Height, Digest> certifiable_;
  std::map<Height, Digest> heads_;
  Outcome outcome_;
};

void Node::send(const NodeId& to, ByteSpan message) { simulation.send(*this, to, message); }
bool Node::connected(const NodeId& /*peer*/) { return simulation.connected(); }
bool Node::store(const VoteRecord& record) { return simulation.store(*this, record); }

}  // namespace

Outcome simulate(std::uint64_t seed, Planted planted) { return Simulation(seed, planted).run(); }

}  // namespace lh
