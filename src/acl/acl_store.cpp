#include "acl/acl_store.h"

#include <fmt/core.h>

#include "acl/stored_decisions.h"
#include "base/disk_hold.h"
#include "base/error.h"
#include "base/log.h"
#include "crypto/client_key_text.h"
#include "directory/any_key.h"

namespace lh {
namespace {

// After the list of names has been written, and within the time that a command waits.
constexpr Duration kLongestWrite = 15s;
constexpr Duration kStoredPoll = 1s;

Digest digest_of(ByteSpan content) { return hash("stored clients", {content}); }

}  // namespace

AclStore::File::File(Scheduler& its_scheduler, Path path, ByteSpan content)
    : scheduler(its_scheduler), saved(scheduler, std::move(path)), held(digest_of(content)) {}

void AclStore::File::keep(Bytes content) {
  const Digest digest = digest_of(content);
  if (std::exchange(held, digest) == digest) return;
  if (saved.settled()) heard = scheduler.now();
  saved.save(std::move(content), [this](const auto& /*failure*/) { heard = scheduler.now(); });
}

bool AclStore::File::hangs() const {
  return !saved.settled() && !is_disk_held(scheduler) && scheduler.now() > heard + kDiskHungAfter;
}

AclStore::AclStore(Scheduler& scheduler, Random& random, const Path& state, std::string service)
    : scheduler_(scheduler),
      random_(random),
      state_(state),
      service_(std::move(service)),
      list_(scheduler, state.empty() ? std::nullopt
                                     : std::optional(service_file(state, service_, ".clients"))) {
  record_->is_stored = [this] { return reviewed_ == record_->version() && settled(); };
  list_.on_edit = std::bind_front(&AclStore::take_edit, this);
}

void AclStore::configure(StoredService& found, bool on_trial) {
  on_trial_ = on_trial;
  record_->set_mode(found.config.clients);
  const bool has_list = record_->has_list();
  setting_ = has_list ? *found.config.clients : ClientKeys();
  // A copy of keys/ without the list is the way to give a new host fewer clients.
  StoredHosts copied = found.hosts;
  if (!found.named) copied.named.reset();
  if (!state_.empty() || !restored_) list_.adopt(std::move(found.named).value_or(GuestFile()));
  if (!hosts_file_) unread_hosts_ = found.hosts;
  const bool restores = has_list && !std::exchange(restored_, true);
  if (restores && !state_.empty()) {
    const auto open = [this](const Path& path, const auto& content) {
      return std::make_unique<File>(scheduler_, path, stored_form(content));
    };
    record_file_ = open(decisions_file(state_, service_), found.decisions);
    revoked_file_ = open(service_file(state_, service_, ".revoked"), found.revoked);
    if (!hosts_file_) hosts_file_ = open(service_file(state_, service_, ".hosts"), found.hosts);
  }
  record_->set_service(found.identity->key());
  if (restores) {
    // Those that it has met while the service had no list.
    const Hosts met = record_->hosts();
    record_->restore(std::move(found.decisions), found.revoked);
    record_->set_service(found.identity->key());
    record_->restore(copied);
    for (const std::uint32_t host : met) record_->note_hearsay(host);
    for (const NamedClient& client : found.refused) {
      record_->restore_refusal(client);
      marked_.push_back(client.key);
    }
  }
  record_->set_generation(found.identity->terms().generation, scheduler_.wall());
  if (restores && !state_.empty()) record_->drop_doubted_except(found.revoked);
  // `add` is a command, and allows the keys that the last one lacked. No file does.
  if (const auto& before = record_->setting(); before && !found.configured && !on_trial) {
    for (const DhPublic& key : setting_) {
      if (std::ranges::count(*before, key) == 0) lift(key);
    }
  }
  review();
}

void AclStore::take_edit(const GuestFile& edit) {
  try {
    check_client_count(service_, setting_, list_.wanted_with(edit.guests));
  } catch (const UsageError& error) {
    log::warning("{}, so the edit of its list is not applied", error.what());
    return;
  }
  log::info("service '{}': reloading its list, which has been edited", service_);
  list_.adopt(edit);
  review();
}

void AclStore::take_place() {
  on_trial_ = false;
  review();
}

void AclStore::review() {
  ClientKeys struck;
  if (record_->has_list()) {
    follow_lists();
    struck = record_->struck();
    for (const auto& [client, key] : GuestList(list_.allowed())) {
      if (std::ranges::count(record_->struck(), key) == 0) continue;
      log::warning(
          "service '{}': client '{}' has been revoked, and is taken off this host's list; "
          "only 'service allow' lets it in again",
          service_, client);
      list_.revoke(client, [](const auto& /*failure*/) {});
    }
    follow_lists();
  }
  store();
  note_refusals(struck);
  remove_refusal_files();
  on_change();
}

void AclStore::note_refusals(const ClientKeys& struck) {
  if (!record_file_ || on_trial_) return;
  for (const DhPublic& key : struck) {
    if (std::ranges::count(refused_, key) > 0) continue;
    refused_.push_back(key);
    const DiskDone tried = [this, key](const auto& /*failure*/) {
      if (!record_file_->saved.failure() || std::ranges::count(refused_, key) == 0) return;
      run_on_disk(
          scheduler_, [file = refusal_file(state_, service_, key)] { (void)create_file(file, {}); },
          [](const auto& /*failure*/) {});
      marked_.push_back(key);
      remove_refusal_files();
    };
    run_on_disk(
        scheduler_, [] {}, lifetime_.guard(tried));
  }
}

// Release 0.5.0 does not know them, so one that stayed could undo an `allow` that was made there.
void AclStore::remove_refusal_files() {
  if (marked_.empty()) return;
  if (on_trial_ || !record_->is_stored())
    return unmark_.start(kStoredPoll, [this] { remove_refusal_files(); });
  for (const DhPublic& key : std::exchange(marked_, {})) {
    run_on_disk(
        scheduler_, [file = refusal_file(state_, service_, key)] { remove_file(file); },
        [](const auto& /*failure*/) {});
  }
}

void AclStore::lift(const DhPublic& key) {
  record_->allow(key);
  std::erase(refused_, key);
  if (!record_file_) return;
  run_on_disk(
      scheduler_, [file = refusal_file(state_, service_, key)] { remove_file(file); },
      [](const auto& /*failure*/) {});
}

void AclStore::follow_lists() {
  NamedClients named;
  for (const auto& [client, key] : list_.allowed()) named.push_back({client, key});
  on_trial_ ? record_->follow_unknown(setting_, named) : record_->follow(setting_, named);
}

void AclStore::store() {
  if (on_trial_ || std::exchange(reviewed_, record_->version()) == record_->version()) return;
  if (!record_file_) return store_hosts_alone();
  // First, or a crash could leave a thief's words to be read as if they came under later keys.
  revoked_file_->keep(stored_form(record_->revocations().all()));
  const ClientDecisions decisions = record_->decisions();
  StoredHosts hosts{decisions.service, decisions.hosts, decisions.lifted, ClientKeys()};
  for (const auto& [client, key] : list_.allowed()) hosts.named->push_back(key);
  hosts_file_->keep(stored_form(hosts));
  record_file_->keep(stored_form(decisions));
}

// A service that has no list may get one, and `revoke` must then wait for the hosts that it has
// met.
void AclStore::store_hosts_alone() {
  if (state_.empty() || record_->hosts().size() < 2) return;
  if (!hosts_file_) {
    hosts_file_ = std::make_unique<File>(scheduler_, service_file(state_, service_, ".hosts"),
                                         stored_form(unread_hosts_));
  }
  const Digest service = record_->decisions().service;
  if (unread_hosts_.service != service) unread_hosts_ = {service};
  // A record bounds them.
  ClientRecord all;
  for (const Hosts& some : {unread_hosts_.hosts, record_->hosts()}) {
    for (const std::uint32_t host : some) all.note_host(host);
  }
  unread_hosts_.hosts = all.hosts();
  hosts_file_->keep(stored_form(unread_hosts_));
}

// The disk's thread works in order.
void AclStore::when_stored(const DiskDone& done) {
  if (!record_file_) return scheduler_.defer(lifetime_.guard([done] { done(std::nullopt); }));
  ++waiting_;
  const DiskDone ended = [this, done](const std::optional<std::string>& hung) {
    --waiting_;
    const auto& failure = record_file_->saved.failure();
    done(hung ? hung : failure ? failure : revoked_file_->saved.failure());
  };
  run_on_disk(
      scheduler_, [] {}, within(scheduler_, kLongestWrite, lifetime_.guard(ended)));
}

void AclStore::check_allow(const NamedClient& client) const {
  if (client.key == universal_reader().public_key()) throw UsageError("everybody has that key");
  if (!record_->has_list()) {
    throw UsageError(
        fmt::format("service '{}' is open to all; set private = true first", service_));
  }
  GuestList most = list_.wanted();
  most[client.name] = client.key;
  check_client_count(service_, setting_, most);
  list_.check_allow(client.name, client.key);
}

void AclStore::allow(const NamedClient& client, const Ask& ask, const DiskDone& done) {
  check_allow(client);
  asking_[client.name] = client.key;
  ask(lifetime_.guard([=, this](const std::optional<std::string>& failure) {
    const auto is_this = [&](const auto& one) {
      return client == NamedClient{one.first, one.second};
    };
    // The same request may have been made twice.
    if (std::erase_if(asking_, is_this) == 0 && list_.wanted()[client.name] != client.key)
      return done(std::string(kOvertaken));
    if (failure) return done(failure);
    try {
      check_allow(client);
    } catch (const UsageError& error) {
      return done(error.what());
    }
    admit(client, done);
  }));
}

void AclStore::admit(const NamedClient& client, const DiskDone& done) {
  const DiskDone stored = [done](const std::optional<std::string>& failure) {
    if (!failure) return done(std::nullopt);
    done(fmt::format("{}: {}; the client is allowed now, but may not be after a restart",
                     kUnknownOutcome, *failure));
  };
  list_.allow(client.name, client.key, [=, this](const auto& failure) {
    if (failure) return done(failure);
    lift(client.key);
    review();
    when_stored(stored);
  });
}

std::optional<DhPublic> AclStore::key_of(const std::string& client) const {
  if (const auto key = list_.key_of(client)) return key;
  if (asking_.contains(client)) return asking_.at(client);
  if (const auto key = record_->former_key(client)) return key;
  // Only with its checksum, or a slip would pass for a revocation.
  const auto key = parse_client_key(client);
  return record_->has_list() && key && format_client_key(*key) == client ? key : std::nullopt;
}

DhPublic AclStore::revoke(const std::string& client, const DiskDone& done) {
  const DiskDone stored = [done](const std::optional<std::string>& failure) {
    if (!failure) return done(std::nullopt);
    done(fmt::format("revoked, but not stored whole: {}; the host goes on trying", *failure));
  };
  const std::optional<DhPublic> key = key_of(client);
  if (!key) throw UsageError(fmt::format("the service has no client '{}'", client));
  std::erase_if(asking_, [&](const auto& request) { return request.second == *key; });
  record_->revoke({client, *key}, scheduler_.wall(), random_);
  // First, or a crash could leave a list that lacks the client, and no revocation.
  store();
  note_refusals({*key});
  const DiskDone unlisted = [=, this](const auto& failure) {
    failure ? done(failure) : when_stored(stored);
  };
  const bool was_listed = list_.revoke(client, unlisted).has_value();
  review();
  if (!was_listed) when_stored(stored);
  return *key;
}

void AclStore::finish(const std::string& client, const DiskDone& done) {
  record_->finish(client);
  store();
  when_stored(done);
}

bool AclStore::settled() const {
  return waiting_ == 0 && list_.settled() && (!record_file_ || record_file_->saved.settled());
}

std::optional<std::string> AclStore::disk_trouble() const {
  std::optional<std::string> failure = list_.failure();
  if (!failure && record_file_) failure = record_file_->saved.failure();
  if (!failure && record_file_ && record_file_->hangs()) failure = kDiskHung;
  if (!failure) return std::nullopt;
  return "its list of clients is not stored, so a restart could let in one that was shut out: " +
         *failure;
}

std::optional<std::string> AclStore::open_question(bool has_other_hosts) const {
  if (!record_->has_list()) return std::nullopt;
  if (const NamedClients& missing = record_->missing(); has_other_hosts && !missing.empty()) {
    const auto& [name, key] = missing.front();
    const std::string text = format_client_key(key);
    return fmt::format(
        "client '{1}' has left this host's lists, so it is shut out here, but other hosts may "
        "still "
        "serve it; run 'service revoke {0} {1}' to shut it out everywhere, or 'service allow {0} "
        "{2} {3}' to let it in again{4}",
        service_, name, name == text ? "CLIENT" : name, text,
        missing.size() > 1 ? fmt::format("; {} more have left too", missing.size() - 1) : "");
  }
  const auto refused = std::ranges::find_first_of(setting_, record_->struck());
  if (refused == setting_.end()) return std::nullopt;
  return fmt::format(
      "the key {}... in its 'clients' setting has been revoked, and stays shut out; remove it "
      "there, or let it in again with 'service allow'",
      to_hex(ByteSpan(refused->bytes).first(4)));
}

}  // namespace lh
