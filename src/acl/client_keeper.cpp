#include "acl/client_keeper.h"

#include <fmt/core.h>

#include "base/error.h"
#include "base/log.h"
#include "directory/any_key.h"

namespace lh {
namespace {

// After the list of names has been written, and within the time that a command waits.
constexpr Duration kLongestWrite = 15s;

Digest digest_of(ByteSpan content) { return hash("stored clients", {content}); }

}  // namespace

void ClientKeeper::File::keep(Bytes content) {
  const Digest digest = digest_of(content);
  if (std::exchange(held, digest) != digest) saved.save(std::move(content));
}

ClientKeeper::ClientKeeper(Scheduler& scheduler, const Path& state, std::string service,
                           std::function<WallTime()> now)
    : scheduler_(scheduler),
      state_(state),
      service_(std::move(service)),
      now_(std::move(now)),
      guests_(scheduler, state.empty() ? std::nullopt
                                       : std::optional(service_file(state, service_, ".clients"))) {
  record_->is_stored = [this] { return reviewed_ == record_->version() && settled(); };
  guests_.on_edit = std::bind_front(&ClientKeeper::take_edit, this);
}

void ClientKeeper::configure(StoredService& found, bool on_trial) {
  on_trial_ = on_trial;
  record_->set_mode(found.config.clients);
  const bool has_list = record_->mode() == ClientRecord::Mode::kListed;
  setting_ = has_list ? *found.config.clients : ClientKeys();
  GuestFile named = std::move(found.named).value_or(GuestFile());
  if (!state_.empty() || !restored_) guests_.adopt(named);
  const bool restores = has_list && !std::exchange(restored_, true);
  if (restores) {
    if (!state_.empty()) {
      record_file_ = std::make_unique<File>(scheduler_, decisions_file(state_, service_));
      record_file_->held = digest_of(stored_form(found.decisions));
      revoked_file_ =
          std::make_unique<File>(scheduler_, service_file(state_, service_, ".revoked"));
      revoked_file_->held = digest_of(stored_form(found.revoked));
      hosts_file_ = std::make_unique<File>(scheduler_, service_file(state_, service_, ".hosts"));
      hosts_file_->held = digest_of(stored_form(found.hosts));
    }
    record_->restore(std::move(found.decisions), found.revoked);
  }
  record_->set_service(found.identity->key());
  if (restores) record_->restore(found.hosts);
  if (has_list && !state_.empty() && !named.is_edited) take_list_for_copy();
  record_->set_generation(found.identity->terms().generation, now_());
  if (restores && !state_.empty()) record_->drop_doubted_except(found.revoked);
  if (restores && found.configured) {
    follow_lists();
    record_->doubt_new_grants();
  }
  review();
}

void ClientKeeper::take_list_for_copy() {
  ClientKeys missing = record_->forget_names();
  for (const auto& [client, key] : guests_.allowed()) std::erase(missing, key);
  std::erase_if(missing, [this](const DhPublic& key) { return record_->revocations().has(key); });
  if (missing.empty()) return;
  log::warning(
      "service '{}': its list is missing or is an old copy, and lacks {} of its clients; this host "
      "refuses them until 'service allow', but they are not revoked on any other",
      service_, missing.size());
}

void ClientKeeper::take_edit(const GuestFile& edit) {
  try {
    check_client_count(service_, setting_, guests_.wanted_with(edit.guests));
  } catch (const UsageError& error) {
    log::warning("{}, so the edit of its list is not applied", error.what());
    return;
  }
  log::info("service '{}': reloading its list, which has been edited", service_);
  guests_.adopt(edit);
  review();
}

void ClientKeeper::take_place() {
  on_trial_ = false;
  review();
}

void ClientKeeper::review() {
  if (record_->mode() == ClientRecord::Mode::kListed) {
    follow_lists();
    for (const auto& [client, key] : GuestList(guests_.allowed())) {
      if (std::ranges::count(record_->struck(), key) == 0) continue;
      log::warning(
          "service '{}': client '{}' has been revoked, and is taken off this host's list; "
          "only 'service allow' lets it in again",
          service_, client);
      guests_.revoke(client, [](const auto& /*failure*/) {});
    }
    follow_lists();
  }
  store();
  on_change();
}

void ClientKeeper::follow_lists() {
  ClientKeys named;
  for (const auto& [client, key] : guests_.allowed()) named.push_back(key);
  on_trial_ ? record_->follow_unknown(setting_, named, now_())
            : record_->follow(setting_, named, now_());
}

void ClientKeeper::store() {
  if (std::exchange(reviewed_, record_->version()) == record_->version() || !record_file_) return;
  // First, or a crash could leave a thief's words to be read as if they came under later keys.
  revoked_file_->keep(stored_form(record_->revocations().all()));
  const ClientDecisions decisions = record_->decisions();
  StoredHosts hosts{decisions.service, decisions.hosts, decisions.own, decisions.named};
  std::erase_if(hosts.own, [](const auto& word) { return word.stamp % 2 == 1; });
  hosts_file_->keep(stored_form(hosts));
  record_file_->keep(stored_form(decisions));
}

// The disk's thread works in order.
void ClientKeeper::when_stored(const DiskDone& done) {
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

void ClientKeeper::allow(const std::string& client, const DhPublic& key, const DiskDone& done) {
  if (key == universal_reader().public_key()) throw UsageError("everybody has that key");
  if (record_->mode() != ClientRecord::Mode::kListed) {
    throw UsageError(
        fmt::format("service '{}' is open to all; set private = true first", service_));
  }
  GuestList most = guests_.wanted();
  most[client] = key;
  check_client_count(service_, setting_, most);
  const DiskDone stored = [done](const std::optional<std::string>& failure) {
    if (!failure) return done(std::nullopt);
    done(fmt::format("{}: {}; the client is allowed now, but may not be after a restart",
                     kUnknownOutcome, *failure));
  };
  guests_.allow(client, key, [=, this](const auto& failure) {
    if (failure) return done(failure);
    record_->allow(client, key, now_());
    review();
    if (!record_->revocations().has(key)) return when_stored(stored);
    done(
        "not allowed: another host has revoked that key with a stamp that nothing can outrank; if "
        "it is not yours, run 'service sign --supersede'");
  });
}

DhPublic ClientKeeper::revoke(const std::string& client, const DiskDone& done) {
  const DiskDone stored = [done](const std::optional<std::string>& failure) {
    if (!failure) return done(std::nullopt);
    done(fmt::format("revoked, but not stored whole: {}; the host goes on trying", *failure));
  };
  std::optional<DhPublic> key = guests_.key_of(client);
  const bool is_repeat = !key;
  if (is_repeat) key = record_->unfinished(client);
  if (!key) throw UsageError(fmt::format("the service has no client '{}'", client));
  record_->revoke(client, *key, now_());
  // First, or a crash could leave a list that lacks the client, and no revocation.
  store();
  if (!is_repeat) {
    guests_.revoke(
        client, [=, this](const auto& failure) { failure ? done(failure) : when_stored(stored); });
  }
  review();
  if (is_repeat) when_stored(stored);
  return *key;
}

void ClientKeeper::finish(const std::string& client, const DiskDone& done) {
  record_->finish(client);
  store();
  when_stored(done);
}

bool ClientKeeper::settled() const {
  return waiting_ == 0 && guests_.settled() && (!record_file_ || record_file_->saved.settled());
}

std::optional<std::string> ClientKeeper::disk_trouble() const {
  std::optional<std::string> failure = guests_.failure();
  if (!failure && record_file_) failure = record_file_->saved.failure();
  if (!failure) return std::nullopt;
  return "its list of clients is not stored, so a restart could let in one that was shut out: " +
         *failure;
}

std::optional<std::string> ClientKeeper::refusal() const {
  const auto refused = std::ranges::find_first_of(setting_, record_->struck());
  if (refused == setting_.end()) return std::nullopt;
  return fmt::format(
      "the key {}... in its 'clients' setting has been revoked, and stays shut out; remove it "
      "there, which revokes it on every host, or let it in again with 'service allow'",
      to_hex(ByteSpan(refused->bytes).first(4)));
}

}  // namespace lh
