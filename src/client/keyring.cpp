#include "client/keyring.h"

#include "base/error.h"

namespace lh {
namespace {

constexpr Duration kLongestRead = 1s;

RememberedKeys open_folder(const Path& state) {
  hide_key_addresses(state);
  return RememberedKeys(state);
}

}  // namespace

Keyring::Keyring(Loop& loop, const Path& state)
    : loop_(loop), state_(state), stored_(open_folder(state)), thread_(loop, 1) {}

void Keyring::find(const ServiceKey& service, const Found& found) {
  if (held_.contains(service)) return found(held_.at(service));
  if (overdue_ > 0) return found(stored_.find(service));
  // The job owns it, but only the loop touches it.
  const auto patience = std::make_shared<Timer>(loop_);
  patience->start(kLongestRead, lifetime_.guard([this, service, found] {
    ++overdue_;
    found(stored_.find(service));
  }));
  thread_.compute([state = state_, service] { return load_client_key(state, service); },
                  lifetime_.guard([this, service, found, patience](const KeyReading& reading) {
                    stored_.note(service, reading);
                    if (!patience->running()) {
                      --overdue_;
                      return;
                    }
                    patience->stop();
                    found(stored_.find(service));
                  }));
}

void Keyring::store(const ServiceKey& service, const std::optional<Secret>& wanted,
                    const Added& done) {
  if (held_.contains(service)) {
    const DhPublic held = hold(service, wanted);
    if (!wanted) return loop_.defer([done, held] { done(std::nullopt, held); });
  }
  const auto key = std::make_shared<std::optional<DhKey>>();
  run_on_disk(
      loop_, [=, state = state_] { *key = store_client_key(state, service, wanted); },
      lifetime_.guard([=, this](const std::optional<std::string>& failure) {
        stored_.note(service, {*key, failure.has_value()});
        if (*key && holds(service) && held_.at(service).secret() == (*key)->secret())
          held_.erase(service);
        done(failure, *key ? (*key)->public_key() : DhPublic{});
      }));
}

DhPublic Keyring::hold(const ServiceKey& service, const std::optional<Secret>& wanted) {
  const auto [held, is_new] = held_.try_emplace(service, wanted.value_or(Secret::generate()));
  if (is_new) ++changes_[service];
  if (wanted && held->second.secret() != *wanted) {
    throw Error("another key is held for that address; forget that one first");
  }
  return held->second.public_key();
}

void Keyring::forget(const ServiceKey& service, const Forgotten& done) {
  if (held_.erase(service) > 0) {
    ++changes_[service];
    return find(service, [done](const std::optional<DhKey>& stored) {
      done(std::nullopt, {.had_one = true, .stored_left = stored.has_value()});
    });
  }
  const auto had_one = std::make_shared<bool>();
  run_on_disk(
      loop_, [=, state = state_] { *had_one = forget_client_key(state, service); },
      lifetime_.guard([=, this](const std::optional<std::string>& failure) {
        ++changes_[service];
        stored_.note(service, {.failed = failure.has_value()});
        done(failure, {.had_one = *had_one});
      }));
}

std::uint64_t Keyring::changes(const ServiceKey& service) const {
  return changes_.contains(service) ? changes_.at(service) : 0;
}

}  // namespace lh
