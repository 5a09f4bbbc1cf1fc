#pragma once

#include <functional>
#include <set>

#include "acl/revocations.h"
#include "crypto/key_generation.h"
#include "crypto/signing.h"

namespace lh {

using ClientKeys = std::vector<DhPublic>;
// By InstanceId::host.
using Hosts = std::vector<std::uint32_t>;

// What orders the words of different hosts. Network time lags after a start, so the machine's clock
// counts as far as that could explain their difference.
WallTime time_of_word(WallTime network, WallTime wall);

// All that a host has decided or heard about one service's clients, as it is stored and as it is
// handed to the host's next process.
struct ClientDecisions {
  // An `allow` that some host may yet answer with an earlier revocation.
  struct Grant {
    DhPublic key;
    // In seconds, by `time_of_word`.
    std::uint32_t at = 0;
    bool of_this_run = false;
    LH_FIELDS(key, at)
  };
  // A `revoke` that has not succeeded yet, and so can be repeated.
  struct Unfinished {
    std::string name;
    DhPublic key;
    LH_FIELDS(name, key)
  };

  // The `clients` setting and the list of names, as they were last applied, if that is known.
  std::optional<ClientKeys> setting;
  std::optional<ClientKeys> named;
  // Those of them that have been revoked since. Only a word on this host lets them in again.
  ClientKeys struck;
  std::vector<Grant> grants;
  Revocations::List revocations;
  // The words that this host gave itself.
  Revocations::List own;
  // Of the signing keys under which it heard the rest.
  std::optional<KeyGeneration> generation;
  // Other hosts' revocations up to this stamp came under earlier keys, and so may be a thief's.
  std::uint32_t doubted_until = 0;
  // This host, and all that it has ever met. Under another address they have other numbers.
  Digest service;
  Hosts hosts;
  // The runs that the operator has given up, which a descriptor may still list. Oldest first.
  std::vector<InstanceId> given_up;
  std::vector<Unfinished> unfinished;
  LH_FIELDS(setting, named, struck, grants, revocations, own, generation, doubted_until, service,
            hosts, given_up, unfinished)
};

// What a backup or a new host needs of those.
struct StoredHosts {
  static constexpr std::string_view kFormat = "hosts 1";

  Digest service;
  Hosts hosts;
  // The revocations that were lifted here, which later keys must not bring back.
  Revocations::List own;
  // As in ClientDecisions, so that a line which is deleted before the first start is missed.
  std::optional<ClientKeys> named;
  LH_FIELDS(service, hosts, own, named)
};

// Decides whom one host admits to one service. It has no clock, disk or network: ClientKeeper gives
// it the operator's words and stores it, and Membership gives it those of the other hosts.
class ClientRecord {
 public:
  enum class Mode : std::uint8_t { kOpen, kAnyKey, kListed };
  // Where words come from, which tells how likely they are to be older than this run's own.
  enum class Source : std::uint8_t {
    kAnyHost,
    // A descriptor that it has found before any other instance has taken notice of it.
    kFirstLook,
    // Such a descriptor that lists only this host.
    kEarlierRun,
  };

  Readers admitted() const;

  // From ServiceConfig::clients. A change of mode is no word on any client.
  void set_mode(const Readers& clients);
  // `copied` is from NAME.revoked, which a backup or another host may have supplied.
  void restore(ClientDecisions stored, const Revocations::List& copied);
  void set_service(const ServiceKey& service);
  void restore(const StoredHosts& copied);
  // A thief may have had the earlier keys, so under later ones other hosts' revocations are
  // stamped no later than now, and an `allow` outranks them.
  void set_generation(const KeyGeneration& generation, WallTime now);
  // At a start NAME.revoked has the last word on those, so a copy from before the theft ends them.
  void drop_doubted_except(const Revocations::List& copied);
  // A key that has left the lists is revoked, and one that is new in the setting is allowed. A new
  // name is no such word, since its file may be an old copy.
  void follow(const ClientKeys& setting, const ClientKeys& named, WallTime now);
  // The same, but only for a list that has never been applied.
  void follow_unknown(const ClientKeys& setting, const ClientKeys& named, WallTime now);
  // The list of names is lost, or may be an old copy, which is no word on those in it. It returns
  // them.
  ClientKeys forget_names() { return std::exchange(kept_.named, {}).value_or(ClientKeys()); }
  void allow(const std::string& name, const DhPublic& key, WallTime now);
  // It is unfinished until `finish`.
  void revoke(const std::string& name, const DhPublic& key, WallTime now);
  void finish(const std::string& name);

  // It lifts any revocation that is older than an `allow` here.
  void merge(const Revocations::List& words, Source source = Source::kAnyHost);
  // Every host has given all its words since the last `allow`, so any further one is later.
  void settle_grants();
  // The record may be an old copy, to which the setting's keys only seemed new. So they lift no
  // revocation that it has yet to hear of.
  void doubt_new_grants();
  // The network's time is known, and the machine's may have been ahead of it.
  void correct_time(WallTime now);
  // By the network's time. The machine's clock may have stamped this run's revocations earlier.
  void correct_start(WallTime began);
  void note_host(std::uint32_t host);
  void forget_host(std::uint32_t host);
  void set_given_up(const InstanceId& run, bool given_up);
  bool is_given_up(const InstanceId& run) const;

  Mode mode() const { return mode_; }
  const Revocations& revocations() const { return revocations_; }
  bool has_grants() const { return !kept_.grants.empty(); }
  const ClientKeys& struck() const { return kept_.struck; }
  const Hosts& hosts() const { return kept_.hosts; }
  std::optional<DhPublic> unfinished(const std::string& name) const;
  ClientDecisions decisions() const;
  // It rises with any change, and the other with each key that is allowed.
  std::uint64_t version() const { return version_; }
  std::uint64_t grants_made() const { return grants_made_; }

  // Whether this version would outlast the process, as far as its service stores anything.
  std::function<bool()> is_stored = [] { return true; };

 private:
  ClientKeys listed() const;
  Revocations::List less_doubted(Revocations::List words, const Revocations::List& vouched) const;
  void say(const DhPublic& key, bool revoked, std::uint32_t least);
  void grant(const DhPublic& key, WallTime now);
  void strike();

  Mode mode_ = Mode::kOpen;
  // But for the two lists of words, which follow.
  ClientDecisions kept_;
  Revocations revocations_;
  Revocations own_;
  // Revoked here since the time was last known.
  std::set<DhPublic> undated_;
  std::uint64_t version_ = 0;
  std::uint64_t grants_made_ = 0;
};

// Nothing is known if the file is missing. Throws UsageError if it is damaged, or Error.
ClientDecisions load_decisions(const Path& file);
// What that file holds, and the way back. Nothing if it is damaged.
Bytes stored_form(const ClientDecisions& decisions);
std::optional<ClientDecisions> parse_decisions(ByteSpan stored);

// The same for keys/NAME.hosts.
StoredHosts load_hosts(const Path& file);
Bytes stored_form(const StoredHosts& hosts);

}  // namespace lh
