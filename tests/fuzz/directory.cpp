// A directory's requests and its peers' answers, and descriptors from a service that lies.
#include "dirstore/directory.h"

#include "crypto/box.h"
#include "directory/descriptor.h"
#include "network.h"
#include "unit/directory/memory_store.h"

namespace lh::fuzz {
namespace {

enum Step : std::uint8_t { kRequest, kPeerRequest, kPeerReply, kWait, kSteps };

struct Peers final : Courier {
  void ask(const NodeId& /*directory*/, Bytes /*request*/, Answered done) override {
    waiting.push_back(std::move(done));
  }
  std::deque<Answered> waiting;
};

void requests(Input input) {
  const Network& network = Network::get();
  ManualScheduler clock;
  Random random(1);
  RosterView view(clock, network.file, {}, std::make_shared<Chain>(*network.chain));
  RosterRings rings(view, [] {});
  Disk disk;
  MemoryStore store(clock, disk, 1ms);
  Peers peers;
  const std::uint8_t self = input.byte();
  // The ring names incarnation 0, so with any other it has to catch up.
  const Directory::Options options{{{std::uint8_t(self % 8)}}, {{std::uint8_t(self / 8)}}, 3000};
  Directory directory(clock, random, rings, store, peers, options);
  clock.advance(kStartPause);
  int owed = 0;
  for (int steps = 0; steps < 40 && !input.empty(); ++steps) {
    clock.advance(5ms);
    const std::uint8_t code = input.byte();
    const auto detail = static_cast<std::uint8_t>(code / kSteps);
    if (code % kSteps == kRequest) {
      ++owed;
      directory.handle(input.piece(), [&](const Bytes& reply) {
        require(--owed >= 0 && reply.size() <= kMostRiding, "one reply, which fits");
      });
    } else if (code % kSteps == kPeerRequest) {
      directory.handle_peer({{detail}}, input.piece(), [](const std::optional<Bytes>&) {});
    } else if (code % kSteps == kWait) {
      clock.advance(detail * 100ms);
    } else if (!peers.waiting.empty()) {
      const Courier::Answered done = std::move(peers.waiting.front());
      peers.waiting.pop_front();
      done(copy_of(input.piece()));
    }
  }
  clock.advance(1s);
  require(owed == 0, "every request is answered");
}

const IdentityKey& identity() {
  static const IdentityKey key(fixed_secret(1));
  return key;
}

const Delegation& delegation() {
  static const Delegation made = delegate(identity(), Network::get().period, 4h);
  return made;
}

DescriptorContents sample_contents() { return {{{.points = {{}, {}}}}}; }

Bytes sample(Revision revision, const Readers& readers = std::nullopt) {
  Random random(1);
  return seal_descriptor(identity().public_key(), delegation(), revision, sample_contents(),
                         readers, random);
}

std::vector<Script> request_seeds() {
  const wire::RingName ring{Network::get().period};
  const BlindedKey key = delegation().certificate.blinded;
  const wire::ArcName arc{ring, Network::get().chain->roster()->ring(ring.period)->arc_of(key)};
  const Generation generation = Network::get().chain->roster()->ring(ring.period)->record().height;
  std::vector<Script> seeds;
  for (std::uint8_t self = 0; self < 16; ++self) {
    Script& seed = seeds.emplace_back().bytes({self});
    for (const wire::DirectoryRequest& request : std::vector<wire::DirectoryRequest>{
             wire::PutDescriptor{false, sample(2)}, wire::GetDescriptor{ring, key},
             wire::NoteDescriptor{sample(3)}, wire::AuditDescriptor{ring, key}}) {
      seed.bytes({kRequest}).message(request);
    }
    seed.bytes({std::uint8_t(kPeerRequest + (self + 1) % 8 * kSteps)});
    seed.message(wire::CatchUpRequest{arc, generation, {}, {{key, {1}}}});
    seed.bytes({kPeerReply})
        .message(
            wire::CatchUpReply{{}, {generation, true, {{}}, {{1, {{{}, {}}, {}}}}}, {sample(3)}});
    for (int i = 0; i < 20; ++i)
      seed.bytes({kPeerReply}).message(wire::CatchUpReply{{}, {generation, true}});
  }
  return seeds;
}

void forgery(Input input) {
  const ByteSpan bytes = input.rest();
  const Certificate& certificate = delegation().certificate;
  const auto checked = check_descriptor(bytes, certificate.blinded, certificate.period);
  if (!checked) return;
  require(checked->revision <= 3 && read_descriptor(*checked, identity().public_key(), nullptr) ==
                                        Reading(sample_contents()),
          "only the genuine descriptors verify");
}

Secret body_key() {
  Secret address;
  address.bytes = identity().public_key().bytes;
  return derive(address, "descriptor body",
                {delegation().certificate.blinded.bytes, wire::encode(Revision{1})});
}

void body(Input input) {
  static const DhKey client(fixed_secret(2));
  static const Secret key = body_key();
  const wire::Descriptor descriptor{.certificate = delegation().certificate,
                                    .revision = 1,
                                    .sealed = box::seal(key, input.rest())};
  const Reading reading = read_descriptor(descriptor, identity().public_key(), &client);
  const auto* contents = std::get_if<DescriptorContents>(&reading);
  require(contents == nullptr || contents->instances.size() <= kMostInstances,
          "instances are bounded");
}

std::vector<Script> body_seeds() {
  std::vector<Script> seeds;
  for (const Readers& readers : {Readers(), Readers({DhKey(fixed_secret(2)).public_key()})}) {
    const Bytes sealed = parse_descriptor(sample(1, readers)).value().sealed;
    seeds.push_back(Script().raw(box::open(body_key(), sealed).value()));
  }
  return seeds;
}

}  // namespace

std::vector<Part> directory_parts() {
  return {{requests, request_seeds},
          {forgery, [] { return std::vector{Script().raw(sample(1))}; }},
          {body, body_seeds}};
}

}  // namespace lh::fuzz
