#include "acl/client_record.h"

#include <fmt/core.h>

#include "base/error.h"
#include "directory/any_key.h"
#include "wire/stored.h"

namespace lh {
namespace {

using Grant = ClientDecisions::Grant;
using Unfinished = ClientDecisions::Unfinished;

// The age of a roster's entry that can confirm the time of a process that has just started.
constexpr auto kLongestLag = 10s;
// In seconds. Two hosts' clocks may differ by this much, and within it a revocation wins.
constexpr std::uint32_t kClockDoubt = (kLongestLag + 2s) / 1s;
// Whoever holds a host's keys can make up any number.
constexpr std::size_t kMostHosts = 256;

// Format 1 was a bare list, and no list's length begins like this.
constexpr ByteArray<4> kFormat{0xff, 0xff, 0xff, 2};

struct Stored {
  ByteArray<4> format{};
  ClientDecisions decisions;
  Digest checksum;
  LH_FIELDS(format, decisions, checksum)
};

Digest checksum_of(const ClientDecisions& decisions) {
  return hash("client decisions 2", {wire::encode(decisions)});
}

std::uint32_t seconds_of(WallTime time) {
  return static_cast<std::uint32_t>(time.time_since_epoch() / 1s);
}

template <class T>
bool is_in(const std::vector<T>& all, const T& one) {
  return std::ranges::find(all, one) != all.end();
}

}  // namespace

WallTime time_of_word(WallTime network, WallTime wall) {
  return std::clamp<WallTime>(wall, network, network + kLongestLag);
}

Readers ClientRecord::admitted() const {
  if (mode_ == Mode::kOpen) return std::nullopt;
  if (mode_ == Mode::kAnyKey) return any_key();
  ClientKeys keys = listed();
  std::erase_if(keys, [this](const DhPublic& key) { return is_in(kept_.struck, key); });
  return keys;
}

// Sorted, so that hosts with the same clients have the same list.
ClientKeys ClientRecord::listed() const {
  ClientKeys keys = kept_.setting.value_or(ClientKeys());
  if (kept_.named) keys.insert(keys.end(), kept_.named->begin(), kept_.named->end());
  std::sort(keys.begin(), keys.end());
  keys.erase(std::unique(keys.begin(), keys.end()), keys.end());
  return keys;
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
  revocations_.merge(std::exchange(kept_.revocations, {}));
  merge(copied);
  strike();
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
  version_ += own_.merge(copied.own) ? 1 : 0;
  if (kept_.named || !copied.named) return;
  kept_.named = copied.named;
  strike();
  ++version_;
}

void ClientRecord::set_generation(const KeyGeneration& generation, WallTime now) {
  const auto before = std::exchange(kept_.generation, generation);
  if (before == generation) return;
  ++version_;
  if (!before) return;
  kept_.doubted_until = seconds_of(now) | 1U;
  Revocations::List heard = std::exchange(revocations_, own_).all();
  std::erase_if(heard, [](const auto& word) { return word.stamp % 2 == 0; });
  for (auto& word : heard) word.stamp = std::min(word.stamp, kept_.doubted_until);
  revocations_.merge(heard);
}

Revocations::List ClientRecord::less_doubted(Revocations::List words,
                                             const Revocations::List& vouched) const {
  std::erase_if(words, [&](const wire::Revocation& word) {
    const auto agrees = [&](const wire::Revocation& other) {
      return other.client == word.client && other.stamp % 2 == 1;
    };
    return word.stamp % 2 == 1 && word.stamp <= kept_.doubted_until &&
           std::ranges::none_of(own_.all(), agrees) && std::ranges::none_of(vouched, agrees);
  });
  return words;
}

void ClientRecord::drop_doubted_except(const Revocations::List& copied) {
  const Revocations::List kept = less_doubted(std::exchange(revocations_, {}).all(), copied);
  revocations_.merge(kept);
  ++version_;
}

void ClientRecord::follow(const ClientKeys& setting, const ClientKeys& named, WallTime now) {
  if (kept_.setting == setting && kept_.named == named) return;
  const ClientKeys before = listed();
  const auto setting_before = std::exchange(kept_.setting, setting);
  kept_.named = named;
  const ClientKeys after = listed();
  for (const DhPublic& key : before) {
    // A name that was struck leaves its list because of a revocation, and makes no further one.
    const bool is_word =
        !is_in(kept_.struck, key) || (setting_before && is_in(*setting_before, key));
    if (!is_in(after, key) && is_word) say(key, true, seconds_of(now));
  }
  for (const DhPublic& key : setting) {
    if (setting_before && !is_in(*setting_before, key)) grant(key, now);
  }
  std::erase_if(kept_.struck, [&](const DhPublic& key) { return !is_in(after, key); });
  std::erase_if(kept_.grants, [&](const Grant& one) { return !is_in(after, one.key); });
  strike();
  ++version_;
}

void ClientRecord::follow_unknown(const ClientKeys& setting, const ClientKeys& named,
                                  WallTime now) {
  follow(kept_.setting.value_or(setting), kept_.named.value_or(named), now);
}

void ClientRecord::allow(const std::string& name, const DhPublic& key, WallTime now) {
  finish(name);
  grant(key, now);
  strike();
}

void ClientRecord::revoke(const std::string& name, const DhPublic& key, WallTime now) {
  finish(name);
  kept_.unfinished.push_back({name, key});
  say(key, true, seconds_of(now));
  strike();
}

void ClientRecord::finish(const std::string& name) {
  version_ +=
      std::erase_if(kept_.unfinished, [&](const Unfinished& one) { return one.name == name; });
}

std::optional<DhPublic> ClientRecord::unfinished(const std::string& name) const {
  const auto found = std::ranges::find(kept_.unfinished, name, &Unfinished::name);
  return found != kept_.unfinished.end() ? std::optional(found->key) : std::nullopt;
}

void ClientRecord::say(const DhPublic& key, bool revoked, std::uint32_t least) {
  const Revocations::List word{revocations_.next_word(key, revoked, least)};
  // Nothing outranks the highest stamp, and a thief's word must not become its own.
  if (!revocations_.merge(word)) return;
  own_.merge(word);
  if (revoked) undated_.insert(key);
  ++version_;
}

// It lifts a revocation by the least step, so that any host's next one outranks that.
void ClientRecord::grant(const DhPublic& key, WallTime now) {
  if (revocations_.has(key)) say(key, false, 0);
  // Another host may have lifted it, and later keys drop that one's lifts.
  if (!revocations_.has(key)) own_.merge(revocations_.about(key));
  undated_.erase(key);
  std::erase(kept_.struck, key);
  std::erase_if(kept_.unfinished, [&](const Unfinished& one) { return one.key == key; });
  std::erase_if(kept_.grants, [&](const Grant& one) { return one.key == key; });
  kept_.grants.push_back({key, seconds_of(now), true});
  ++grants_made_;
  ++version_;
}

void ClientRecord::strike() {
  for (const DhPublic& key : listed()) {
    if (revocations_.has(key) && !is_in(kept_.struck, key)) kept_.struck.push_back(key);
  }
  std::erase_if(kept_.grants, [this](const Grant& one) { return revocations_.has(one.key); });
}

void ClientRecord::merge(const Revocations::List& words, Source source) {
  if (!revocations_.merge(source == Source::kEarlierRun ? less_doubted(words, {}) : words)) return;
  for (const Grant& one : kept_.grants) {
    const std::uint32_t surely_before = one.at - std::min(one.at, kClockDoubt);
    std::uint32_t lifts = surely_before;
    // A revocation's stamp is rounded up to an odd second.
    if (one.of_this_run && source == Source::kFirstLook) lifts = one.at + 1;
    if (one.of_this_run && source == Source::kEarlierRun) lifts = UINT32_MAX;
    if (revocations_.has(one.key) && revocations_.stamp_of(one.key) <= lifts)
      say(one.key, false, surely_before);
  }
  strike();
  ++version_;
}

void ClientRecord::settle_grants() { version_ += std::exchange(kept_.grants, {}).size(); }

void ClientRecord::correct_time(WallTime now) {
  for (Grant& one : kept_.grants) {
    if (one.at <= seconds_of(now)) continue;
    one.at = seconds_of(now);
    ++version_;
  }
}

void ClientRecord::correct_start(WallTime began) {
  for (const DhPublic& key : std::set(undated_)) {
    if (revocations_.stamp_of(key) < seconds_of(began) - kClockDoubt)
      say(key, true, seconds_of(began));
  }
  undated_.clear();
}

void ClientRecord::doubt_new_grants() {
  version_ += std::erase_if(kept_.grants, [](const Grant& one) { return one.of_this_run; });
}

void ClientRecord::note_host(std::uint32_t host) {
  if (mode_ != Mode::kListed || is_in(kept_.hosts, host) || kept_.hosts.size() >= kMostHosts)
    return;
  kept_.hosts.push_back(host);
  ++version_;
}

void ClientRecord::forget_host(std::uint32_t host) { version_ += std::erase(kept_.hosts, host); }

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
  return all;
}

Bytes stored_form(const ClientDecisions& decisions) {
  return wire::encode(Stored{kFormat, decisions, checksum_of(decisions)});
}

std::optional<ClientDecisions> parse_decisions(ByteSpan stored) {
  auto whole = wire::decode<Stored>(stored);
  if (whole && whole->format == kFormat && whole->checksum == checksum_of(whole->decisions))
    return std::move(whole->decisions);
  // Release 0.4.0 stored only the setting, and any-key as if it were a client.
  auto setting = wire::decode<ClientKeys>(stored);
  if (!setting) return std::nullopt;
  std::erase(*setting, universal_reader().public_key());
  return ClientDecisions{.setting = std::move(setting)};
}

ClientDecisions load_decisions(const Path& file) {
  const auto content = read_file(file);
  if (!content) return {};
  auto decisions = parse_decisions(*content);
  if (!decisions) {
    throw UsageError(fmt::format(
        "{} is damaged; delete it, check the list of clients, and run any 'revoke' on each host "
        "until they have all met again",
        file.string()));
  }
  return std::move(*decisions);
}

StoredHosts load_hosts(const Path& file) {
  return wire::restore<StoredHosts>(file).value_or(StoredHosts());
}

Bytes stored_form(const StoredHosts& hosts) { return wire::stored_form(hosts); }

}  // namespace lh
