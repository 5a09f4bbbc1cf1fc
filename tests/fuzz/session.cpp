// A peer that holds a session's keys: its handshake messages, and then its records.
#include "fuzz.h"
#include "session/handshake.h"
#include "unit/session/world.h"

namespace lh::fuzz {
namespace {

namespace frame = wire::frame;
using Kind = wire::SessionHeader::Kind;

enum Step : std::uint8_t { kRecord, kPayload, kWait, kOpen, kApplication, kResume, kSteps };

// A real session with applications behind it. They complain of the bytes, which is not heeded.
class Victim {
 public:
  explicit Victim(session::Side side) : side_(side) {
    CipherPair keys = connect();
    session_ = std::make_unique<session::Session>(side, clock_, budget_, circuit_->end(1),
                                                  std::move(keys), 350ms);
    session_->on_ended = [this] { session_.reset(); };
    session_->on_open = [this](wire::StreamId id, std::uint16_t port) {
      clock_.defer([this, id, port] {
        if (session_) port % 2 == 0 ? attach(id) : session_->refuse(id);
      });
    };
  }

  void run(Input& input) {
    for (int steps = 0; steps < 200 && session_ && !input.empty(); ++steps) {
      step(static_cast<Step>(input.byte() % kSteps), input);
      clock_.advance(2ms);
    }
  }

 private:
  void step(Step step, Input& input) {
    if (step == kRecord)
      send(wire::encode(wire::SessionHeader{Kind::kRecord, 0, 0, sent_++}), input);
    if (step == kPayload) send({}, input);
    if (step == kWait) clock_.advance(input.byte() * 50ms);
    if (step == kOpen && side_ == session::Side::kClient && session_->accepts_streams()) {
      attach(session_->open(80));
    }
    if (step == kApplication && !apps_.empty()) {
      sim::App& app = apps_[input.byte() % apps_.size()];
      const std::size_t what = input.byte();
      if (what == 0) return app.close_writing();
      if (what == 1) return app.crash();
      what % 2 == 0 ? app.write(what * 100) : app.read_only((what - 3) * 100);
    }
    if (step == kResume && (side_ == session::Side::kClient || session_->may_resume())) {
      CipherPair keys = connect();
      session_->resume(circuit_->end(1), std::move(keys));
    }
  }

  CipherPair connect() {
    circuit_ = std::make_shared<sim::FakeCircuit>(clock_, sim::PathShape{1ms});
    end_ = circuit_->end(0);
    auto keys = sim::fresh_keys(random_);
    cipher_.emplace(std::move(keys[0].send));
    return std::move(keys[1]);
  }

  void send(Bytes plain, Input& input) {
    append(plain, input.piece());
    plain.resize(kPayloadSize - kTagSize);
    cipher_->seal(plain, end_->next_payload());
    end_->send_payload();
  }

  void attach(wire::StreamId id) {
    sim::App& app = apps_.emplace_back(clock_, noise_, 0, faults_);
    app.peer = &app;
    session_->attach(id, app.connect());
  }

  session::Side side_;
  ManualScheduler clock_;
  Random random_{1};
  Bytes noise_ = Bytes(4096);
  std::vector<std::string> faults_;
  std::deque<sim::App> apps_;
  std::shared_ptr<sim::FakeCircuit> circuit_;
  std::unique_ptr<session::Carrier> end_;
  std::optional<Cipher> cipher_;
  std::uint32_t sent_ = 0;
  SessionBudget budget_{1 << 20};
  std::unique_ptr<session::Session> session_;
};

void records(Input input) {
  Victim(input.byte() % 2 == 0 ? session::Side::kClient : session::Side::kHost).run(input);
}

std::vector<Script> record_seeds() {
  std::vector<Script> seeds;
  for (const wire::Frame& last : std::vector<wire::Frame>{
           frame::Data{{}, 9}, frame::Credit{{}, 9999}, frame::Fin{}, frame::Reset{}, frame::Ping{},
           frame::Fin{{}, true}, frame::Receipt{}, frame::Question{}, frame::Drain{},
           frame::Ask{80}, frame::Promise{true}, frame::Refused{},
           frame::WayBack{{wire::ListedPoint{}}}, wire::UnknownKind{wire::kPurgeKind, {}},
           wire::UnknownKind{wire::KeyChallenge::kKind, wire::encode(wire::KeyChallenge{})}}) {
    seeds.push_back(Script().bytes({0, kOpen, kRecord}).message<wire::Frame>(frame::Opened{}));
    seeds.push_back(Script().bytes({1, kRecord}).message<wire::Frame>(frame::Open{{}, 80}));
    for (Script& seed : std::span(seeds).last(2)) {
      seed.bytes({kApplication, 0, 40, kRecord}).message(last);
      seed.bytes({kPayload}).message(wire::SessionHeader{Kind::kAck, 0, 1});
      seed.bytes({kWait, 9, kResume, kPayload}).message(wire::SessionHeader{Kind::kAck, 1, 1});
    }
  }
  return seeds;
}

enum Move : std::uint8_t { kCall, kWrite, kRead, kClose, kCrash, kCut, kPair, kPass, kMoves };

void make_move(sim::World& world, Input& input) {
  const auto move = static_cast<Move>(input.byte() % kMoves);
  const std::size_t which = input.byte();
  const std::size_t amount = input.byte();
  if (move == kCall && world.client->accepts_streams()) world.open(which % 2 == 0, amount * 20);
  if (move == kCut) world.circuit->cut();
  if (move == kPair) world.add_circuit({});
  if (move == kPass) world.clock.advance(amount * 4ms);
  if (world.talks.empty()) return;
  sim::Talk& talk = world.talks[which / 2 % world.talks.size()];
  sim::App& app = which % 2 == 0 ? talk.visitor : talk.backend;
  if (move == kWrite) app.write(amount * amount);
  if (move == kRead) app.read_only(amount * amount);
  if (move == kClose) app.close_writing();
  if (move == kCrash) app.crash();
}

// Two honest sessions with hardly any memory. Their applications check each byte that they get.
void scarce_memory(Input input) {
  const std::size_t limit = input.byte() * std::size_t{256};
  sim::World world({}, 1, limit);
  for (int moves = 0; moves < 100 && world.client && !input.empty(); ++moves)
    make_move(world, input);
  world.clock.advance(2s);
  require(world.faults.empty(), "bytes arrive once and in order, and a clean end follows them all");
  require(std::max(world.client_budget.held(), world.host_budget.held()) <= limit,
          "the budget is kept");
}

std::vector<Script> scarce_memory_seeds() {
  std::vector<Script> seeds;
  for (const std::uint8_t limit : {0, 4, 40, 255}) {
    Script& seed = seeds.emplace_back().bytes({limit, kCall, 0, 9, kCall, 1, 99, kPass, 0, 99});
    seed.bytes({kRead, 0, 9, kWrite, 1, 99, kWrite, 2, 99, kPair, 0, 0, kPass, 0, 255});
    seed.bytes({kCut, 0, 0, kCall, 0, 99, kClose, 2, 0, kClose, 3, 0, kCrash, 1, 0, kPass, 0, 255});
  }
  return seeds;
}

// Their payloads are fuzzed as messages; this is what a relay could do to them.
void handshakes(Input input) {
  static const DhKey key(fixed_secret(1));
  static const auto client = ClientHandshake::start({}, key.public_key(), {}).value();
  const auto pattern = input.byte() % 2 == 0 ? noise::Pattern::kNk : noise::Pattern::kIk;
  const ByteSpan bytes = input.rest();
  require(!HostHandshake::read({}, key, pattern, bytes) && !client.finish(bytes) &&
              !client.read_refusal(bytes),
          "a made-up handshake message is refused");
}

// What a visitor could do: any KEM key, inside a genuine first message.
void kem_keys(Input input) {
  static const DhKey host(fixed_secret(1));
  static const DhKey ephemeral(fixed_secret(2));
  KemPublic key;
  const ByteSpan bytes = input.rest();
  std::copy_n(bytes.begin(), std::min(bytes.size(), key.bytes.size()), key.bytes.begin());
  noise::Symmetric state(noise::kHybrid, noise::Pattern::kNk, {}, host.public_key());
  Bytes message = copy_of(ephemeral.public_key().bytes);
  state.mix_hash(message);
  require(state.mix_agreement(ephemeral, host.public_key()), "the keys agree");
  state.encrypt_and_hash(key.bytes, message);
  state.encrypt_and_hash({}, message);
  const auto read = noise::Responder::read(noise::kHybrid, noise::Pattern::kNk, {}, host, message);
  require(read.has_value() == is_well_formed(key), "only a malformed key is refused");
  require(!read || read->write({}), "a message that was read can be answered");
}

// What a seat that knows the address could do: any ephemeral key and payload in a blind hello, and
// any reply to one.
void blind_hellos(Input input) {
  static const DhKey host(fixed_secret(1));
  static const KemKey kem(fixed_secret(1), fixed_secret(2));
  static const auto client = [] {
    auto made = ClientHandshake::start_blind({}, {});
    made.expect(host.public_key());
    return made;
  }();
  const ByteSpan bytes = input.rest();
  require(!client.finish(bytes) && !HostHandshake::read_blind({}, host, bytes, true),
          "a made-up handshake message is refused");

  Bytes chosen = copy_of(bytes);
  chosen.resize(wire::kHelloSize - noise::kKemKeyOverhead - kTagSize);
  DhPublic ephemeral;
  std::copy_n(chosen.begin(), ephemeral.bytes.size(), ephemeral.bytes.begin());
  const HandshakeContext context;
  Bytes prologue = copy_of(bytes_of(wire::kSessionPrologue));
  prologue.resize(prologue.size() + sizeof(context));
  noise::Symmetric state(noise::kHybrid, prologue, derive({}, "blind hello", {context.token}));
  Bytes message = copy_of(ephemeral.bytes);
  state.mix_ephemeral(ephemeral);
  state.encrypt_and_hash(kem.public_key().bytes, message);
  const ByteSpan payload = ByteSpan(chosen).subspan(ephemeral.bytes.size());
  state.encrypt_and_hash(payload, message);
  const auto hello = wire::decode_padded<wire::Hello>(payload);
  const bool legal =
      hello && !hello->resume && !hello->claim && hello->period && host.agree(ephemeral);
  const auto read = HostHandshake::read_blind(context, host, message, true);
  require(read.has_value() == legal, "only a hello that leads to no other session is read");
  require(!read || !client.finish(read->accept(read->fresh_greeting(true)).greeting),
          "it can be answered, and the answer is no other hello's");
}

std::vector<Script> blind_hello_seeds() {
  return {Script()
              .raw(DhKey(fixed_secret(2)).public_key().bytes)
              .raw(wire::encode(wire::Hello{.period = Period{1}})),
          Script().raw(Bytes(wire::kGreetingSize, 1))};
}

std::vector<Script> kem_key_seeds() {
  return {Script().raw(KemKey(fixed_secret(1), fixed_secret(2)).public_key().bytes)};
}

std::vector<Script> handshake_seeds() {
  return {Script().bytes({0}).raw(Bytes(wire::kHelloSize, 1)),
          Script().bytes({0}).raw(Bytes(wire::kGreetingSize, 1)),
          Script().bytes({0}).raw(Bytes(wire::kRefusalSize, 1))};
}

}  // namespace

std::vector<Part> session_parts() {
  return {{records, record_seeds},
          {handshakes, handshake_seeds},
          {kem_keys, kem_key_seeds},
          {blind_hellos, blind_hello_seeds},
          {scarce_memory, scarce_memory_seeds}};
}

}  // namespace lh::fuzz
