// A relay's cell handling, from behind the encryption. Two neighbours, a stranger and a relay, have
// links to it and make valid handshakes; the fuzzer picks all that they then say and do.
#include <deque>

#include "circuit/hop_handshake.h"
#include "directory/descriptor.h"
#include "fuzz.h"
#include "relay/intro_point.h"
#include "relay/switchboard.h"
#include "system/system_loop.h"
#include "wire/link.h"

namespace lh::fuzz {
namespace {

enum Step : std::uint8_t {
  kCreate,    // A new circuit, with this HopRequest.
  kSay,       // A message under the hop's layer.
  kPlain,     // A message with no layer, which is how a next hop answers.
  kContent,   // Cells under the layer, whatever they hold.
  kOpen,      // A channel that begins with this message.
  kCell,      // One cell on the link, header and all.
  kStall,     // Stop giving credit.
  kClose,     // A channel.
  kHangUp,    // A link.
  kTimer,     // The next one fires early.
  kGreet,     // A new connection, that sends these bytes.
  kFork,      // A fork from a circuit that is a trunk: steps to skip, and its ForkRequest.
  kPressure,  // Polled relays tell of this queue, which may set a price on forks.
  kSteps,
};
// Added to a step: the next is taken before the relay has seen this one.
constexpr std::uint8_t kHurry = 0x80;
// In place of a fork's flaw: its pass is solved, if the price is no higher than this.
constexpr std::uint8_t kWorked = 5;
constexpr puzzle::Effort kMostWork = 7;

struct End final : Channel::Owner {
  explicit End(std::unique_ptr<Channel> channel) : side{std::move(channel)} {
    side.channel->set_owner(*this);
  }
  void on_cell(Channel& channel, CellBody body) override {
    if (!stalled) channel.release(1);
    if (side.ciphers && side.read(body, kPayloadSize) &&
        std::ranges::equal(body.first(kPayloadSize), wire::kLateSignal)) {
      --signals_allowed;
    }
    if (!handshake || assembler.add(body, kMostHopMessage) != wire::Assembler::Result::kWhole)
      return;
    auto finished = std::exchange(handshake, std::nullopt)->initiator.read(assembler.take());
    if (!finished) return;
    side.ciphers = std::move(finished->transport.ciphers);
    chain.emplace(finished->transport.fork_seed, side.position);
  }
  void on_ended(Channel& /*channel*/) override {}

  Side side;
  std::optional<HopHandshake> handshake;
  std::optional<ForkChain> chain;
  wire::Assembler assembler;
  bool stalled = false;
  int signals_allowed = 0;
};

const Delegation& delegation() {
  static const Delegation made = delegate(IdentityKey(fixed_secret(3)), Period{1}, 4h);
  return made;
}

// What the directory answers to any lookup that a hello rides in.
const Bytes& shown() {
  static Random random(1);
  static const Bytes made = wire::encode<wire::DirectoryReply>(
      wire::Shown{.descriptor = seal_descriptor({}, delegation(), 1, {}, std::nullopt, random)});
  return made;
}

class Scene {
 public:
  Scene(SystemLoop& loop, HandshakeKeys& keys, std::size_t memory)
      : loop_(loop), keys_(keys), relay_(loop, {.memory = memory}) {
    static const LinkIdentity identity{NodeKey(fixed_secret(1))};
    relay_.identity_ = identity;
    neighbours_[1].serve(Topic::kCircuit, [this](auto channel) { add(std::move(channel)); });
  }

  void run(Input& input) {
    for (int steps = 0; steps < 100 && !input.empty(); ++steps) {
      const std::uint8_t code = input.byte();
      const std::uint8_t which = input.byte();
      step(static_cast<Step>(code % kHurry % kSteps), which, input);
      if (code < kHurry) settle(loop_);
      for (const auto& end : ends_)
        require(end->signals_allowed >= 0 || may_forge_, "a hop says late once, and if asked");
    }
    hang_up(0);
    hang_up(1);
    for (int turn = 0; turn < 100 && relay_.link_count() > 0; ++turn) settle(loop_);
    settle(loop_);
    require(relay_.link_count() + relay_.channel_count() + board_.circuits() == 0, "all is closed");
    require(relay_.held_bytes() == 0, "the whole memory budget is free again");
  }

 private:
  void step(Step step, std::uint8_t which, Input& input) {
    may_forge_ = may_forge_ || step == kCell || step == kContent;
    if (step == kCreate) return create(which % 2, input.piece());
    if (step == kOpen) return open(which % 2).side.channel->append_message(input.piece());
    if (step == kCell) return send_cell(link(which % 2), input.piece());
    if (step == kHangUp) return hang_up(which % 2);
    if (step == kTimer) return fire_timer();
    if (step == kGreet) return greet(input.piece());
    if (step == kPressure) return press(which * 10ms);
    if (ends_.empty()) return;
    const auto chosen = ends_.begin() + static_cast<std::ptrdiff_t>(which % ends_.size());
    Side& side = (*chosen)->side;
    if (step == kFork) return fork(**chosen, input);
    if (step == kSay) say(side, input.piece());
    if (step == kPlain) side.channel->append_message(input.piece());
    if (step == kContent) repeat(side, input);
    if (step == kStall) (*chosen)->stalled = true;
    if (step == kClose) ends_.erase(chosen);
  }

  // Made with fixed keys and no handshake, for speed.
  Link& link(std::size_t neighbour) {
    Links& links = neighbours_.at(neighbour);
    if (links.link_count() > 0) return *links.links_.begin()->second;
    const auto ciphers = [] {
      return CipherPair{Cipher(fixed_secret(2)), Cipher(fixed_secret(2))};
    };
    const auto [ours, theirs] = socket_pair();
    Link& accepted = *relay_.add_link(std::nullopt);
    if (neighbour == 1) accepted.claim_ = Link::Claim{NodeId{}, loop_.now()};
    accepted.start({loop_.adopt(theirs), ciphers()});
    Link& dialled = *links.add_link(NodeId{});
    dialled.start({loop_.adopt(ours), ciphers()});
    return dialled;
  }

  End& add(std::unique_ptr<Channel> channel) {
    return *ends_.emplace_back(std::make_unique<End>(std::move(channel)));
  }
  End& open(std::size_t neighbour) { return add(link(neighbour).open(Topic::kCircuit)); }

  void create(std::size_t neighbour, ByteSpan bytes) {
    const auto request = wire::decode_padded<wire::HopRequest>(bytes);
    if (!request) return;
    End& end = open(neighbour);
    end.side.position = std::min<std::size_t>(request->position, kMostHops - 1);
    end.signals_allowed = request->extensions.find(wire::TellIfLate::kTag) ? 1 : 0;
    end.handshake = HopHandshake::begin(keys_.current(), *request);
    end.side.channel->append_message(wire::encode<wire::Opening>(end.handshake.value().create));
  }

  // The second byte chooses a flaw in its head, if any.
  void fork(End& trunk, Input& input) {
    if (!trunk.chain) return;
    ForkChain& chain = *trunk.chain;
    wire::ForkStep head{chain.position(), chain.id(), chain.next() + input.byte()};
    const ForkKeys keys = chain.take(head.step, head.salt).value();
    const std::uint8_t flaw = input.byte();
    if (flaw == 1) --head.step;
    if (flaw == 2) head.step += ForkChain::kMostSkipped;
    if (flaw == 3) ++head.position;
    End& end = open((chain.position() > 0) != (flaw == 4) ? 1 : 0);
    end.side.position = chain.position();
    end.side.ciphers = keys.at_origin();
    const ByteSpan bytes = input.piece();
    const auto request = wire::decode_padded<wire::ForkRequest>(bytes);
    end.signals_allowed = request && request->extensions.find(wire::TellIfLate::kTag) ? 1 : 0;
    end.side.channel->append_message(wire::encode<wire::Opening>(
        wire::CircuitFork{head, keys.seal_request(paid(bytes, chain.id(), flaw))}));
  }

  // A pass gets the salt in force, and on request real work, neither of which a fuzzer would find.
  Bytes paid(ByteSpan bytes, const TrunkId& trunk, std::uint8_t flaw) {
    auto request = wire::decode_padded<wire::ForkRequest>(bytes);
    if (!request || !request->pass) return copy_of(bytes);
    wire::Pass& pass = *request->pass;
    const wire::Terms terms = board_.admission_.terms();
    pass.salt ^= terms.salt;
    if (flaw == kWorked && terms.effort <= kMostWork && solved_++ < 2) {
      puzzle::Solver solver(wire::pass_challenge(trunk, pass), terms.effort);
      pass.solution = solver.run(SIZE_MAX).value();
    }
    return wire::encode(*request);
  }

  void press(Duration queue) {
    board_.admission_.alarm();
    for (int count = 0; count < 8; ++count) {
      board_.admission_.hear({.number = ++polls_, .queue = queue, .answered = true});
    }
  }

  static void say(Side& side, ByteSpan message) {
    do {
      ByteArray<kPayloadSize> piece{};
      wire::write_fragment(message, piece);
      side.write(piece);
    } while (!message.empty());
  }

  static void repeat(Side& side, Input& input) {
    const ByteSpan content = input.piece();
    for (int count = input.byte(); count >= 0; --count) {
      side.write(content.first(std::min(content.size(), kCellBodySize)));
    }
  }

  static void send_cell(Link& link, ByteSpan bytes) {
    link.links_.add_cell(link.last_words_);
    auto& cell = link.last_words_.back().bytes;
    cell.fill(0);
    std::copy_n(bytes.begin(), std::min(bytes.size(), cell.size()), cell.begin());
    link.links_.line_up(link);
  }

  void hang_up(std::size_t neighbour) {
    if (neighbours_.at(neighbour).link_count() > 0) link(neighbour).close();
  }

  void fire_timer() { loop_.fire_one(loop_.now() + 30s); }

  void greet(ByteSpan bytes) {
    const auto [ours, theirs] = socket_pair();
    relay_.admit(loop_.adopt(theirs));
    loop_.adopt(ours)->write(bytes);
  }

  SystemLoop& loop_;
  HandshakeKeys& keys_;
  Random random_{1};
  std::uint64_t polls_ = 0;
  int solved_ = 0;
  // A next hop can send the signal's bytes itself, and so call itself late.
  bool may_forge_ = false;
  std::array<Links, 2> neighbours_{Links(loop_, {}), Links(loop_, {})};
  std::deque<std::unique_ptr<End>> ends_;
  Links relay_;
  IntroPoint intro_point_{loop_,
                          random_,
                          {},
                          [this](const Task& work, Task done) {
                            work();
                            loop_.defer(std::move(done));
                          },
                          [this](ByteSpan /*request*/, const std::function<void(Bytes)>& reply) {
                            loop_.defer([reply] { reply(shown()); });
                          }};
  // Every relay is listed with no address, so the only one in reach is the neighbour.
  Switchboard board_{loop_,
                     relay_,
                     {},
                     keys_,
                     [](const NodeId& id) {
                       return id.bytes[0] < 2 ? std::optional(Listing{{id}}) : std::nullopt;
                     },
                     {.directory =
                          [this](ByteSpan request, const std::function<void(Bytes)>& reply) {
                            loop_.defer([reply, echo = copy_of(request)] { reply(echo); });
                          },
                      .intro_point = std::bind_front(&IntroPoint::handle, &intro_point_)}};
};

void cells(Input input) {
  static SystemLoop loop;
  static HandshakeKeys keys(loop, scratch() / "handshake-keys",
                            [](const DhPublic& /*key*/) { return true; });
  Scene(loop, keys, std::size_t{32} << 10 << input.byte() % 8).run(input);
  settle(loop);
}

Script under_a_price(Script priced) {
  priced.bytes({kPressure, 50, kSay, 0}).message<wire::TrunkRequest>(wire::BeginVisit{255});
  const wire::Create second{0, Bytes(1300), 1};
  priced.bytes({kFork, 0, 0, 0}).message(wire::ForkRequest{{}, second});
  priced.bytes({kFork, 0, 0, kWorked}).message(wire::ForkRequest{{}, second, wire::Pass{1}});
  priced.bytes({kSay, 0}).message<wire::TrunkRequest>(wire::BeginVisit{0});
  priced.bytes({kFork | kHurry, 0, 0, 0}).message(wire::ForkRequest{{}, second});
  priced.bytes({kFork, 0, 0, 0}).message(wire::ForkRequest{{}, second, wire::Pass{1, 0, {9}}});
  return priced;
}

Script with_late_hop(Script trunk, bool in_stock) {
  const Bytes some{0, 1, 2};
  wire::ForkRequest asking{{}, wire::Create{0, Bytes(48), 2}};
  asking.extensions.set(wire::TellIfLate{});
  trunk.bytes({kFork, 0, 0, 0}).message(asking);
  if (in_stock) trunk.bytes({kPlain, 2}).piece(some).bytes({kSay, 1}).piece(some);
  return trunk.bytes({kTimer, 0, kTimer, 0, kTimer, 0, kPlain, 2}).piece(some);
}

// Three errands in one message. The second is the first one's reserve, and the third leads.
Script with_errands(Script middle) {
  wire::Extend errand{true, 0, {}, {.position = 3}};
  Bytes message = wire::encode(errand);
  errand.tag = 1;
  append(message, wire::encode(errand));
  errand.tag = 2;
  errand.extensions.set(wire::Leads{});
  append(message, wire::encode(errand));
  return middle.bytes({kSay, 0}).piece(message).bytes({kTimer, 0, kPlain, 1}).piece(Bytes(3));
}

Script create(Script script, std::uint8_t position, wire::HopRole role) {
  wire::HopRequest request{position, std::move(role)};
  request.extensions.set(wire::TellIfLate{});
  return script.bytes({kCreate, position > 0}).message(request);
}

std::vector<Script> seeds() {
  const auto intro = [](const wire::IntroRequest& request) {
    return wire::ToIntroPoint{wire::encode(request)};
  };
  const Script start = Script().bytes({7});
  const Bytes some{0, 1, 2};
  std::vector<Script> all;
  for (const std::uint8_t position : {2, 3}) {
    for (const bool errand : {false, true}) {
      Script& seed = all.emplace_back(create(start, position, wire::Forward{}));
      seed.bytes({kCell, 1})
          .piece(Bytes{0, 0, 0, 0, 3, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, wire::kFirstPing});
      const wire::Create next{.position = static_cast<std::uint8_t>(position + 1)};
      seed.bytes({kSay, 0})
          .message(wire::Extend{errand, 0, {}, next})
          .bytes({kPlain, 1})
          .piece(some);
      seed.bytes({kContent, 0}).piece(some).bytes({99, kContent, 1}).piece(some).bytes({99});
      // Coverage gives the fuzzer no reason to build up queues.
      seed.bytes({kStall, 0, kStall, 1, kContent, 0}).piece(some).bytes({255, kContent, 1});
      seed.piece(some).bytes({255});
    }
  }
  for (const std::uint8_t position : {0, 1, 2}) {
    const auto after = static_cast<std::uint8_t>(position + 1);
    for (const wire::Opening& next : {wire::Opening(wire::Create{0, Bytes(1300), after}),
                                      wire::Opening(wire::CircuitFork{{after}, some})}) {
      Script& seed = all.emplace_back(create(start, position, wire::KeepTrunk{}));
      seed.bytes({kFork, 0, 1, 0}).message(wire::ForkRequest{{}, next});
      seed.bytes({kPlain, 2})
          .piece(some)
          .bytes({kContent, 1})
          .piece(some)
          .bytes({9, kSay, 0})
          .piece({});
      seed.bytes({kFork | kHurry, 0, 0, 0}).message(wire::ForkRequest{{}, next});
      seed.bytes({kFork, 0, 0, 1}).message(wire::ForkRequest{{}, next});
    }
  }
  for (const bool in_stock : {false, true})
    all.push_back(with_late_hop(create(start, 1, wire::KeepTrunk{}), in_stock));
  all.push_back(under_a_price(create(start, 0, wire::KeepTrunk{})));
  all.push_back(create(create(start, 2, wire::Await{}), 3, wire::Join{{}, some}));
  all.back().bytes({kContent, 0}).piece(some).bytes({9, kClose, 1});
  all.push_back(create(start, 3, wire::ToDirectory{some}).bytes({kGreet, 0}).piece(Bytes(200, 1)));
  Bytes greeting(1400, 1);
  greeting[0] = static_cast<std::uint8_t>(wire::LinkPattern::kAnonymous);
  all.push_back(Script(start).bytes({kGreet, 0}).piece(greeting));

  Script host = create(start, 3, intro(wire::Attend{}));
  host.bytes({kSay, 0}).message<wire::FromHost>(wire::Register{});
  const wire::IntroToken token = wire::intro_token({}, {});
  for (const auto& work : {std::optional<wire::Work>(), std::optional(wire::Work{})}) {
    host = create(host, 3, intro(wire::Introduce{token, work, some})).bytes({kTimer, 0});
  }
  host.bytes({kSay, 0}).message<wire::FromHost>(
      wire::Answers{1, wire::Load::kCalm, {{0, wire::Verdict::kAccepted}}, {{0, some}}});
  all.push_back(host);

  const Certificate& certificate = delegation().certificate;
  const Signature signature = delegation().signing_key().sign(
      wire::kSeatRegistrationLabel, wire::seat_token({}, certificate.blinded).bytes);
  const wire::Ride ride{
      wire::encode<wire::DirectoryRequest>(wire::GetDescriptor{{}, certificate.blinded}), some};
  Script seat = create(start, 3, intro(wire::Attend{}));
  seat.bytes({kSay, 0}).message<wire::FromHost>(wire::RegisterAtSeat{certificate, signature, 1, 1});
  seat = create(seat, 3, intro(ride)).bytes({kTimer, 0});
  seat.bytes({kSay, 0}).message<wire::FromHost>(wire::Serving{0});
  all.push_back(create(seat, 3, intro(ride)));

  all.push_back(with_errands(create(start, 2, wire::Forward{})));
  Script middle = create(start, 2, wire::Forward{});
  middle.bytes({kSay, 0}).message(wire::Extend{true, 0, {}, {.position = 3}, true});
  middle.bytes({kPlain, 1}).piece(Bytes(wire::kShortReply + 1)).bytes({kContent, 0}).piece(some);
  all.push_back(middle.bytes({9}));
  return all;
}

}  // namespace

std::vector<Part> relay_parts() { return {{cells, seeds}, frame_part()}; }

}  // namespace lh::fuzz
