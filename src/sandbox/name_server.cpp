#include "sandbox/name_server.h"

#include <arpa/nameser.h>
#include <netinet/in.h>
#include <resolv.h>
#include <sys/socket.h>

#include <map>

#include "base/error.h"
#include "crypto/address.h"
#include "names/name.h"
#include "wire/codec.h"

namespace lh {
namespace {

constexpr std::uint32_t kSecondsToLive = 300;
constexpr std::size_t kLongestQuery = 4096;
constexpr std::size_t kMostWaiting = 1024;
constexpr std::size_t kMostAsked = 16;

// A reply, which is authoritative, from a server that would recurse.
constexpr std::uint16_t kReplyFlags = 0x8480;
constexpr std::uint16_t kRecursionDesired = 0x0100;

struct Header {
  std::uint16_t id = 0;
  std::uint16_t flags = kReplyFlags;
  std::uint16_t questions = 1;
  std::uint16_t answers = 0;
  std::uint32_t other_records = 0;
  LH_FIELDS(id, flags, questions, answers, other_records)
};

struct AddressRecord {
  std::uint32_t address = 0;
  std::uint32_t seconds_to_live = 0;
  // Points to the question's.
  std::uint16_t name = (NS_CMPRSFLGS << 8U) | NS_HFIXEDSZ;
  std::uint16_t type = ns_t_a;
  std::uint16_t record_class = ns_c_in;
  std::uint16_t size = NS_INADDRSZ;
  LH_FIELDS(name, type, record_class, seconds_to_live, size, address)
};

bool read_question(ByteSpan query, ns_msg& message, ns_rr& question) {
  return ns_initparse(query.data(), static_cast<int>(query.size()), &message) == 0 &&
         ns_msg_getflag(message, ns_f_qr) == 0 &&
         ns_msg_getflag(message, ns_f_opcode) == ns_o_query &&
         ns_parserr(&message, ns_s_qd, 0, &question) == 0;
}

// Empty if that is no question.
std::string host_in(ByteSpan query) {
  ns_msg message{};
  ns_rr question{};
  return read_question(query, message, question) ? ns_rr_name(question) : "";
}

}  // namespace

std::optional<Bytes> answer_dns(ByteSpan query, AddressBook& book,
                                const RemoteResolver::Answer& named) {
  ns_msg message{};
  ns_rr question{};
  if (!read_question(query, message, question)) return Bytes();
  Header header{.id = static_cast<std::uint16_t>(ns_msg_id(message))};
  if (ns_msg_getflag(message, ns_f_rd) != 0) header.flags |= kRecursionDesired;
  // With any subdomain in front, such as the "_xmpp-server._tcp" of a question for SRV records.
  const auto parsed = parse_address(ns_rr_name(question));
  const auto* service = named.service ? &*named.service : std::get_if<ServiceKey>(&parsed);
  if (named.failed) service = nullptr;
  if (service == nullptr) header.flags |= named.failed ? ns_r_servfail : ns_r_nxdomain;
  // A service has no record of another type, so mail and XMPP servers fall back to its address.
  const bool found =
      service != nullptr && ns_rr_type(question) == ns_t_a && ns_rr_class(question) == ns_c_in;
  header.answers = found ? 1 : 0;
  const auto address = found ? book.address_of(*service) : std::nullopt;
  if (found && !address) return std::nullopt;

  Bytes reply = wire::encode(header);
  const ByteSpan rest = query.subspan(NS_HFIXEDSZ);
  append(reply, rest.first(dn_skipname(rest.data(), ns_msg_end(message)) + NS_QFIXEDSZ));
  // A name may lead elsewhere at any time.
  if (address)
    append(reply, wire::encode(AddressRecord{*address, named.service ? 0 : kSecondsToLive}));
  return reply;
}

NameServer::NameServer(SystemLoop& loop, int descriptor, AddressBook& book, RemoteResolver& names)
    : watch_(loop, descriptor), book_(book), names_(names) {
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  socklen_t size = sizeof address;
  auto* const raw = reinterpret_cast<sockaddr*>(&address);
  if (bind(descriptor, raw, size) != 0 || getsockname(descriptor, raw, &size) != 0) {
    throw Error("cannot start the name server: " + std::generic_category().message(errno));
  }
  port_ = ntohs(address.sin_port);
  serve();
}

void NameServer::serve() {
  watch_.when(Watch::kReadable, [this] { serve(); });
  ByteArray<kLongestQuery> query;
  sockaddr_in asker{};
  socklen_t size = sizeof asker;
  auto* const raw = reinterpret_cast<sockaddr*>(&asker);
  const ssize_t got = recvfrom(watch_.descriptor(), query.data(), query.size(), 0, raw, &size);
  if (got <= 0) return;
  Query asked{copy_of(ByteSpan(query).first(static_cast<std::size_t>(got))), asker,
              RemoteResolver::Answer()};
  const auto name = parse_name(host_in(asked.message));
  if (!name) return answer_or_wait(std::move(asked));
  if (unresolved_.size() == kMostWaiting && !make_room()) return;
  asked.label = name->back();
  unresolved_.push_back(std::move(asked));
  look_up_next();
}

// A list's names can wait a minute for it, and must hold up no others.
void NameServer::look_up_next() {
  for (auto query = unresolved_.begin(); query != unresolved_.end(); ++query) {
    if (asked_.size() == kMostAsked || !asked_.insert(query->label).second) continue;
    names_.ask(host_in(query->message), [this, query](const RemoteResolver::Answer& named) {
      const std::string label = query->label;
      asked_.erase(label);
      query->named = named;
      answer_or_wait(std::move(*query));
      unresolved_.erase(query);
      // Those behind it would fail too, one after another.
      if (named.failed) fail_all(label);
      look_up_next();
    });
  }
}

// The label with the most questions loses its newest. Its oldest may be with the client.
bool NameServer::make_room() {
  std::map<std::string_view, std::size_t> counts;
  auto dropped = unresolved_.end();
  std::size_t most = 2;
  for (auto query = unresolved_.begin(); query != unresolved_.end(); ++query) {
    const std::size_t count = ++counts[query->label];
    if (count < most) continue;
    most = count;
    dropped = query;
  }
  if (dropped == unresolved_.end()) return false;
  unresolved_.erase(dropped);
  return true;
}

void NameServer::fail_all(const std::string& label) {
  unresolved_.remove_if([&](const Query& query) {
    return query.label == label &&
           answer({query.message, query.asker, RemoteResolver::Answer{.failed = true}});
  });
}

void NameServer::answer_or_wait(Query query) {
  if (answer(query)) return;
  if (waiting_.size() == kMostWaiting) waiting_.pop_front();
  waiting_.push_back(std::move(query));
}

bool NameServer::answer(const Query& query) {
  const std::optional<Bytes> reply = answer_dns(query.message, book_, query.named);
  if (reply && !reply->empty()) {
    sendto(watch_.descriptor(), reply->data(), reply->size(), 0,
           reinterpret_cast<const sockaddr*>(&query.asker), sizeof query.asker);
  }
  return reply.has_value();
}

void NameServer::fail_waiting() {
  for (const Query& query : std::exchange(waiting_, {}))
    answer({query.message, query.asker, RemoteResolver::Answer{.failed = true}});
}

void NameServer::answer_waiting() {
  waiting_.remove_if([this](const Query& query) { return answer(query); });
}

}  // namespace lh
