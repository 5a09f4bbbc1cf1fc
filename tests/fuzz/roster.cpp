// Roster updates from anyone, and messages from an authority that signs whatever it likes.
#include "authority/council.h"
#include "authority/decide.h"
#include "base/error.h"
#include "network.h"
#include "roster/format1.h"

namespace lh::fuzz {

wire::Certificate Network::certify(const wire::Header& header) const {
  const wire::Ballot ballot{header.height, 0, wire::Phase::kPrecommit, digest_of(header)};
  wire::Certificate certificate;
  for (std::uint8_t i = 0; i < 3; ++i) {
    certificate.votes.push_back({i, sign_ballot(keys[i], file.id(), ballot)});
  }
  return certificate;
}

const Network& Network::get() {
  static const Network network = [] {
    Network made;
    const Endpoint address = Endpoint::parse("127.0.0.1:9").value();
    std::vector<AuthorityCard> cards;
    cards.reserve(4);
    for (std::uint8_t i = 0; i < 4; ++i) {
      cards.push_back(
          {NodeKey(fixed_secret(i)).public_key(), {{address.ip, std::uint16_t(i + 1)}}});
    }
    made.file = NetworkFile::create(cards, test_parameters(12));
    for (const AuthorityCard& card : made.file.authorities) {
      made.keys.emplace_back(fixed_secret(std::ranges::find(cards, card) - cards.begin()));
    }
    for (std::uint8_t i = 0; i < 8; ++i) {
      made.founding.emplace_back(
          RelayInfo{.id = {{i}}, .addresses = {address}, .guard = true, .directory = true});
    }
    made.period = Calendar(made.file.parameters).period_at(made.time);
    made.founding.emplace_back(wire::BeginDraw{{made.period}});
    made.founding.emplace_back(wire::EndDraw{});
    Chain& chain = made.chain.emplace(made.file);
    const wire::Entry entry = chain.draft(made.time, made.founding);
    require(chain.adopt(chain.seal(entry, made.certify(entry.header))) == Adoption::kAdopted,
            "the first entry is good");
    return made;
  }();
  return network;
}

namespace {

void update(Input input) {
  const Network& network = Network::get();
  Chain chain(network.file);
  chain.adopt(input.rest());
  require(!chain.forked(), "one branch is no fork");
  if (chain.roster()->height() == 0) return;
  require(
      chain.head() == network.chain->head() &&
          wire::encode(chain.roster()->state()) == wire::encode(network.chain->roster()->state()),
      "only what was signed is adopted");
}

std::vector<Script> update_seeds() {
  const Network& network = Network::get();
  const Chain blank(network.file);
  const wire::Entry entry = blank.draft(network.time, network.founding);
  return {Script().raw(network.chain->update_from(0)),
          Script().raw(blank.seal(entry, network.certify(entry.header)))};
}

// Three more entries after the first, which differ by their times.
const Chain& branch(std::size_t which) {
  static const std::vector<Chain> branches = [] {
    const Network& network = Network::get();
    std::vector<Chain> made(2, *network.chain);
    WallTime time = network.time;
    for (Chain& chain : made) {
      while (chain.roster()->height() < 4) {
        const wire::Entry entry = chain.draft(time += 1s, {});
        chain.adopt(chain.seal(entry, network.certify(entry.header)));
      }
    }
    return made;
  }();
  return branches[which];
}

// Whatever proof a node takes, it can pass on.
void proof(Input input) {
  Chain chain = branch(0);
  const Adoption result = chain.adopt(input.rest());
  require(chain.forked() == (result == Adoption::kForked), "a failure changes nothing");
  if (result == Adoption::kAdopted) {
    return require(chain.roster()->height() == first_height(1), "only the recovery is newer");
  }
  require(chain.head() == branch(0).head(), "no other branch is adopted");
  Chain newcomer(Network::get().file);
  require(newcomer.adopt(chain.update_from(0)) ==
              (chain.forked() ? Adoption::kForked : Adoption::kAdopted),
          "a newcomer comes to the same");
}

std::vector<Script> proof_seeds() {
  const Network& network = Network::get();
  Chain proved = branch(1);
  proved.adopt(branch(0).update_from(0));
  const wire::Header header = proved.draft_recovery(1, network.time);
  return {Script().raw(branch(1).update_from(0)), Script().raw(branch(1).update_from(2)),
          Script().raw(proved.update_from(4)),
          Script().raw(proved.seal_recovery(header, network.certify(header)))};
}

// The file that one operator sends to the next.
void recovery(Input input) {
  const Network& network = Network::get();
  auto offered = wire::decode_padded<Recovery>(input.rest());
  if (!offered) return;
  ManualScheduler clock;
  RosterView view(clock, network.file, {}, std::make_shared<Chain>(branch(0)));
  std::optional<VoteRecord> stored;
  try {
    RecoverySigner(view, network.keys[0], VoteRecord{}, network.time)
        .sign(*offered, [&](const VoteRecord& record) { return (stored = record).has_value(); });
  } catch (const Error&) {
    return require(!stored, "a refusal signs nothing");
  }
  require(stored && epoch_of(stored->height) > 0, "a signature is stored, for a later epoch");
}

std::vector<Script> recovery_seeds() {
  const Network& network = Network::get();
  std::vector<Script> seeds;
  for (const Chain* parent : {&branch(0), &branch(1)}) {
    Recovery draft{parent->update_from(0), 1, network.time};
    seeds.push_back(Script().raw(wire::encode(draft)));
    draft.votes = network.certify(parent->draft_recovery(1, network.time)).votes;
    seeds.push_back(Script().raw(wire::encode(draft)));
  }
  return seeds;
}

// A snapshot under a head in format 1 is decoded before its digest is known to be right.
void old_snapshot(Input input) {
  require(!format1::open_snapshot(input.rest(), Digest{}), "no snapshot has the digest zero");
}

std::vector<Script> old_snapshot_seeds() { return {Script().raw(Bytes(55))}; }

// Whatever a quorum signs, a node survives it, and a newcomer who adopts it has the same roster.
void changes(Input input) {
  const Network& network = Network::get();
  const auto list = wire::decode_padded<std::vector<wire::Change>>(input.rest());
  if (!list) return;
  Chain chain = *network.chain;
  const wire::Entry entry = chain.draft(network.time + 1s, *list);
  if (chain.adopt(chain.seal(entry, network.certify(entry.header))) != Adoption::kAdopted) return;
  Random random(1);
  chain.roster()->pick(random, Purpose::kGuard);
  Chain newcomer(network.file);
  if (newcomer.adopt(chain.update_from(0)) != Adoption::kAdopted) return;
  require(wire::encode(newcomer.roster()->state()) == wire::encode(chain.roster()->state()),
          "a snapshot gives the same roster");
}

std::vector<Script> change_seeds() {
  const Network& network = Network::get();
  std::vector<Script> seeds{Script().raw(wire::encode(network.founding))};
  for (const wire::Change& change : std::vector<wire::Change>{
           wire::MarkDown{}, wire::DropRelay{}, wire::ReplaceSeats{network.period},
           wire::RemoveMembers{network.period, {{}}}, wire::DropRing{network.period},
           wire::SetAuthorities{network.file.authorities}, Ruling{}}) {
    seeds.push_back(Script().raw(wire::encode(std::vector{change})));
  }
  return seeds;
}

struct Silence final : Council::World {
  explicit Silence(Scheduler& clock) : scheduler(clock) {}
  void send(const NodeId& /*to*/, ByteSpan /*message*/) override {}
  bool connected(const NodeId& /*peer*/) override { return true; }
  bool store_now(const VoteRecord& /*record*/) override { return true; }
  void store(const VoteRecord& /*record*/, Agreement::Stored done) override {
    scheduler.defer([done] { done(true); });
  }
  std::vector<wire::Wish> wishes() override { return {}; }

  Scheduler& scheduler;
};

void agreement(Input input) {
  const Network& network = Network::get();
  ManualScheduler clock;
  Random random(1);
  Silence world(clock);
  RosterView view(clock, network.file, {}, std::make_shared<Chain>(*network.chain));
  Council council(clock, random, world, view, network.keys[0], VoteRecord{});
  for (int steps = 0; steps < 12 && !input.empty(); ++steps) {
    const std::uint8_t code = input.byte();
    const NodeKey stranger(fixed_secret(9));
    const NodeKey& sender = code == 0xff ? stranger : network.keys[1 + code % 3];
    auto message = wire::decode_padded<wire::AgreementMessage>(input.piece());
    if (!message) continue;
    if (auto* vote = std::get_if<wire::Vote>(&*message)) {
      vote->signature = sign_ballot(sender, network.file.id(), vote->ballot);
    }
    if (auto* said = std::get_if<wire::SignedReport>(&*message)) {
      const Digest covered =
          hash("authority report", {network.chain->head().bytes, wire::encode(said->report)});
      said->signature = sender.sign("report 3", covered.bytes);
    }
    council.receive(sender.public_key(), wire::encode(*message));
    clock.advance(code / 4 * 50ms);
  }
}

// The entry that follows when a quorum reports this, and the fourth authority something else.
void decision(Input input) {
  const Network& network = Network::get();
  const auto most = wire::decode_padded<wire::Report>(input.piece());
  const auto odd = wire::decode_padded<wire::Report>(input.piece());
  if (!most || !odd) return;
  const std::vector<wire::SignedReport> reports{{0, *most}, {1, *odd}, {2, *most}, {3, *most}};
  const Decision decided = decide(*network.chain->roster(), reports);
  network.chain->draft(decided.time, decided.changes);
}

wire::Report some_report() {
  const Network& network = Network::get();
  return {.height = 2,
          .clock = network.time + 1s,
          .wishes = {wire::Motion(wire::ReplaceAuthority{network.keys[3].public_key()}),
                     wire::Motion(wire::BarRelay{}),
                     wire::Description{{{9}}, network.file.authorities[0].addresses},
                     wire::MarkDown{{{1}}}, wire::RemoveMember{network.period, {{2}}},
                     wire::AnnounceRing{network.period}}};
}

std::vector<Script> agreement_seeds() {
  Script script;
  const auto from_all = [&](const std::function<wire::AgreementMessage(std::uint8_t)>& make) {
    for (std::uint8_t i = 0; i < 3; ++i) script.bytes({std::uint8_t(i + 60)}).message(make(i + 1));
  };
  from_all([](std::uint8_t /*from*/) { return wire::Status{.progress = {2, 0}, .rank = 1}; });
  from_all([](std::uint8_t from) { return wire::SignedReport{from, some_report()}; });
  from_all([](std::uint8_t /*from*/) { return wire::Proposal{2, 0, {0}}; });
  from_all([](std::uint8_t /*from*/) { return wire::Vote{{2}}; });
  return {script};
}

std::vector<Script> decision_seeds() {
  return {Script().message(some_report()).message(some_report())};
}

}  // namespace

std::vector<Part> roster_parts() {
  return {{update, update_seeds},     {proof, proof_seeds},
          {recovery, recovery_seeds}, {old_snapshot, old_snapshot_seeds},
          {changes, change_seeds},    {agreement, agreement_seeds},
          {decision, decision_seeds}};
}

}  // namespace lh::fuzz
