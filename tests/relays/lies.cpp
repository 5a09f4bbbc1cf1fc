// With the order "lie", a directory shows a forgery in place of the descriptor that it holds. The
// forger is given the service's secret key, so that each forgery is right in all ways but one: it
// has a higher revision, opens with the address, and lists introduction points that work.
//
// With "withhold", it lets no other seat copy it.
#include <unistd.h>

#include "crypto/key_file.h"
#include "directory/descriptor.h"
#include "dirstore/directory.h"
#include "dirstore/server.h"
#include "orders.h"
#include "wire/codec.h"

namespace lh::rogue {
namespace {

using Reply = std::function<void(Bytes)>;

Delegation false_delegation(const std::string& lie, const IdentityKey& identity, Period period,
                            std::chrono::seconds length) {
  if (lie == "other-service") return delegate(IdentityKey(Secret::generate()), period, length);
  if (lie == "other-period") {
    return delegate(identity, Period{static_cast<std::uint64_t>(period) - 1}, length);
  }
  Delegation delegation = delegate(identity, period, length);
  if (lie.starts_with("unblinded")) {
    Certificate& certificate = delegation.certificate;
    Bytes covered = wire::encode(period);
    append(covered, certificate.signer.bytes);
    certificate.signature = identity.sign("descriptor key certificate 1", covered);
    Certificate unblinded = certificate;
    unblinded.blinded.bytes = identity.public_key().bytes;
    if (!verify(unblinded)) std::abort();  // It would be refused for the wrong reason.
    if (lie == "unblinded-key") certificate = unblinded;
  }
  return delegation;
}

Bytes forge(const Json& orders, ByteSpan real) {
  const IdentityKey identity(load_key(orders["key"].get<std::string>(), "service").value());
  const ServiceKey& service = identity.public_key();
  const wire::Descriptor held = parse_descriptor(real).value();
  const Delegation delegation = false_delegation(orders["lie"], identity, held.certificate.period,
                                                 std::chrono::seconds(orders["period_seconds"]));
  Random random;
  Bytes forged = seal_descriptor(
      service, delegation, held.revision + 1000 * kRevisionsInCount,
      std::get<DescriptorContents>(read_descriptor(held, service, nullptr)), std::nullopt, random);
  if (orders["lie"] == "changed-byte") forged.at(orders["byte"]) ^= 1;
  return forged;
}

}  // namespace

void real_handle(DirectoryServer*, ByteSpan, Reply) asm("__real_" LH_DIRECTORY);
void handle(DirectoryServer* self, ByteSpan request, Reply reply) asm("__wrap_" LH_DIRECTORY);

void handle(DirectoryServer* self, ByteSpan request, Reply reply) {
  real_handle(self, request, [reply = std::move(reply)](const Bytes& bytes) {
    static Bytes first_shown;
    const Json orders = order("lie");
    auto answer = wire::decode<wire::DirectoryReply>(bytes).value();
    auto* shown = std::get_if<wire::Shown>(&answer);
    if (shown != nullptr && order("stale") == Json(getpid())) {
      if (first_shown.empty()) first_shown = shown->descriptor;
      record({{"stale", std::exchange(shown->descriptor, first_shown) != first_shown}});
    }
    if (!orders.is_null() && shown != nullptr && !shown->descriptor.empty() &&
        std::ranges::count(orders["honest"], Json(getpid())) == 0) {
      shown->descriptor = forge(orders, shown->descriptor);
      record({{"lied", orders["lie"]}});
    }
    reply(wire::encode(answer));
  });
}

void real_handle_peer(Directory*, const NodeId&, ByteSpan,
                      Courier::Answered) asm("__real_" LH_CATCH_UP);
void handle_peer(Directory* self, const NodeId& peer, ByteSpan request,
                 Courier::Answered reply) asm("__wrap_" LH_CATCH_UP);

void handle_peer(Directory* self, const NodeId& peer, ByteSpan request, Courier::Answered reply) {
  const bool withholds = order("withhold") == Json(getpid());
  real_handle_peer(self, peer, withholds ? ByteSpan() : request, std::move(reply));
}

}  // namespace lh::rogue
