#include "acl/client_record.h"

#include "crypto/client_key_text.h"
#include "directory/any_key.h"

namespace lh {
namespace {

// Whoever holds a host's keys can make up any number.
constexpr std::size_t kMostHosts = 256;

template <class T>
bool is_in(const std::vector<T>& all, const T& one) {
  return std::ranges::find(all, one) != all.end();
}

// A stamp from the far future would crowd out every real one, and an even one hides a revocation.
Revocations without_forgeries(Revocations::List list, WallTime now) {
  const auto latest = (now + 24h).time_since_epoch() / 1s;
  for (auto& one : list) one.stamp = one.stamp - 1 < latest ? (one.stamp - 1) | 1U : 1;
  return Revocations(list);
}

}  // namespace

NamedClients named_by_key(const ClientKeys& keys) {
  NamedClients clients;
  for (const DhPublic& key : keys) clients.push_back({format_client_key(key), key});
  return clients;
}

Readers ClientRecord::admitted() const {
  if (mode_ == Mode::kOpen) return std::nullopt;
  if (mode_ == Mode::kAnyKey) return any_key();
  ClientKeys keys = listed();
  std::erase_if(keys, [this](const DhPublic& key) {
    return is_in(kept_.struck, key) || (successors_keys_ && !is_in(*successors_keys_, key));
  });
  return keys;
}

// Sorted, so that hosts with the same clients have the same list.
ClientKeys ClientRecord::listed() const {
  ClientKeys keys = kept_.setting.value_or(ClientKeys());
  for (const NamedClient& one : kept_.named.value_or(NamedClients())) keys.push_back(one.key);
  std::sort(keys.begin(), keys.end());
  keys.erase(std::unique(keys.begin(), keys.end()), keys.end());
  return keys;
}

bool ClientRecord::is_revoked(const DhPublic& key) const {
  return !std::ranges::all_of(revocations_.against(key),
                              std::bind_front(&Revocations::covers, &lifted_));
}

void ClientRecord::set_mode(const Readers& clients) {
  const Mode mode = !clients                  ? Mode::kOpen
                    : admits_any_key(clients) ? Mode::kAnyKey
                                              : Mode::kListed;
  if (std::exchange(mode_, mode) != mode) ++version_;
}

void ClientRecord::restore(ClientDecisions stored, const Revocations::List& copied) {
  kept_ = std::move(stored);
  own_.merge(std::exchange(kept_.own, {}));
  lifted_.merge(std::exchange(kept_.lifted, {}));
  revocations_.merge(std::exchange(kept_.revocations, {}));
  revocations_.merge(copied);
  // It has no record, and release 0.4.0 kept its lifts only as even stamps in that file.
  if (!kept_.generation) lifted_.merge(lifts_in(copied));
  ++version_;
}

void ClientRecord::restore_refusal(const NamedClient& client) {
  if (!is_in(kept_.struck, client.key)) kept_.struck.push_back(client.key);
  if (!is_in(kept_.unfinished, client)) kept_.unfinished.push_back(client);
  ++version_;
}

void ClientRecord::set_service(const ServiceKey& service) {
  const Digest digest = hash("service of hosts", {service.bytes});
  if (std::exchange(kept_.service, digest) == digest) return;
  kept_.hosts.clear();
  ++version_;
}

void ClientRecord::restore(const StoredHosts& copied) {
  if (copied.service != kept_.service) return;
  for (const std::uint32_t host : copied.hosts) note_host(host);
  lifted_.merge(copied.lifted);
  if (!kept_.named && copied.named) kept_.named = named_by_key(*copied.named);
  ++version_;
}

void ClientRecord::set_generation(const KeyGeneration& generation, WallTime now) {
  const auto before = std::exchange(kept_.generation, generation);
  if (before == generation) return;
  ++version_;
  if (!before) return;
  for (Revocations* set : {&revocations_, &own_, &lifted_})
    *set = without_forgeries(set->all(), now);
  revocations_.merge(own_.all());
  kept_.doubted = revocations_.all();
  std::erase_if(kept_.doubted, std::bind_front(&Revocations::covers, &own_));
}

void ClientRecord::drop_doubted_except(const Revocations::List& copied) {
  if (kept_.doubted.empty()) return;
  const Revocations vouched(copied);
  Revocations::List kept = revocations_.all();
  std::erase_if(kept, [&](const wire::Revocation& one) {
    return is_in(kept_.doubted, one) && !vouched.covers(one);
  });
  // Earlier ones of the same names.
  for (const wire::Revocation& one : copied) {
    if (std::ranges::count(kept, one.client, &wire::Revocation::client) == 0) kept.push_back(one);
  }
  revocations_ = Revocations(kept);
  revocations_.merge(own_.all());
  ++version_;
}

void ClientRecord::follow(const ClientKeys& setting, const NamedClients& named) {
  if (kept_.setting == setting && kept_.named == named) return strike();
  NamedClients before = std::exchange(kept_.named, named).value_or(NamedClients());
  const ClientKeys setting_before = std::exchange(kept_.setting, setting).value_or(ClientKeys());
  std::ranges::copy(named_by_key(setting_before), std::back_inserter(before));
  std::ranges::copy(std::exchange(kept_.missing, {}), std::back_inserter(before));
  const ClientKeys after = listed();
  for (const auto& [name, key] : before) {
    if (is_in(after, key) || is_in(kept_.struck, key)) continue;
    if (std::ranges::count(kept_.missing, key, &NamedClient::key) > 0) continue;
    const bool is_anothers = std::ranges::count(named, name, &NamedClient::name) > 0;
    kept_.missing.push_back({is_anothers ? format_client_key(key) : name, key});
  }
  std::erase_if(kept_.struck, [&](const DhPublic& key) { return !is_in(after, key); });
  strike();
  ++version_;
}

void ClientRecord::follow_unknown(const ClientKeys& setting, const NamedClients& named) {
  follow(kept_.setting.value_or(setting), kept_.named.value_or(named));
}

void ClientRecord::narrow(const ClientKeys& keys) {
  ClientKeys kept = successors_keys_.value_or(keys);
  std::erase_if(kept, [&](const DhPublic& key) { return !is_in(keys, key); });
  successors_keys_ = kept;
  ++version_;
}

void ClientRecord::allow(const DhPublic& key) {
  // Even the entry that a host of 0.4.1 has lifted, since later keys make that count again.
  lifted_.merge(revocations_.about(key));
  std::erase(kept_.struck, key);
  std::erase_if(kept_.unfinished, [&](const NamedClient& one) { return one.key == key; });
  if (!is_in(allowed_in_this_run_, key)) allowed_in_this_run_.push_back(key);
  ++version_;
}

void ClientRecord::revoke(const NamedClient& client, WallTime now, Random& random) {
  finish(client.name);
  kept_.unfinished.push_back(client);
  std::erase(allowed_in_this_run_, client.key);
  const Revocations::List issued = revocations_.issue(client.key, now, random);
  own_.merge(issued);
  merge(issued);
  ++version_;
}

void ClientRecord::finish(const std::string& name) {
  version_ +=
      std::erase_if(kept_.unfinished, [&](const NamedClient& one) { return one.name == name; });
}

std::optional<DhPublic> ClientRecord::former_key(const std::string& name) const {
  for (const NamedClients* clients : {&kept_.missing, &kept_.unfinished}) {
    const auto found = std::ranges::find(*clients, name, &NamedClient::name);
    if (found != clients->end()) return found->key;
  }
  return std::nullopt;
}

void ClientRecord::strike() {
  for (const DhPublic& key : listed()) {
    if (is_in(kept_.struck, key) || !is_revoked(key)) continue;
    kept_.struck.push_back(key);
    ++version_;
  }
  version_ +=
      std::erase_if(kept_.missing, [this](const NamedClient& one) { return is_revoked(one.key); });
}

void ClientRecord::merge(const Revocations::List& revocations) {
  if (!revocations_.merge(revocations)) return;
  strike();
  ++version_;
}

void ClientRecord::merge_earlier(Revocations::List revocations) {
  std::erase_if(revocations, std::bind_front(&Revocations::covers, Revocations(kept_.doubted)));
  const Revocations earlier(revocations);
  for (const DhPublic& key : allowed_in_this_run_)
    version_ += lifted_.merge(earlier.about(key)) ? 1 : 0;
  merge(revocations);
}

void ClientRecord::note_host(std::uint32_t host) {
  if (is_in(kept_.hosts, host) || kept_.hosts.size() >= kMostHosts) return;
  kept_.hosts.push_back(host);
  ++version_;
}

void ClientRecord::note_hearsay(std::uint32_t host) {
  if (std::ranges::count(kept_.given_up, host, &InstanceId::host) == 0) note_host(host);
}

void ClientRecord::forget_host(std::uint32_t host) {
  version_ += std::erase(kept_.hosts, host);
  if (std::ranges::count(kept_.given_up, host, &InstanceId::host) == 0) set_given_up({host}, true);
}

void ClientRecord::set_given_up(const InstanceId& run, bool given_up) {
  if (is_given_up(run) == given_up) return;
  std::erase(kept_.given_up, run);
  if (given_up) kept_.given_up.push_back(run);
  if (kept_.given_up.size() > kMostHosts) kept_.given_up.erase(kept_.given_up.begin());
  ++version_;
}

bool ClientRecord::is_given_up(const InstanceId& run) const { return is_in(kept_.given_up, run); }

ClientDecisions ClientRecord::decisions() const {
  ClientDecisions all = kept_;
  all.revocations = revocations_.all();
  all.own = own_.all();
  all.lifted = lifted_.all();
  return all;
}

}  // namespace lh
