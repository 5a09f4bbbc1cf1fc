#include "client/client_key.h"

#include "base/error.h"
#include "base/log.h"
#include "crypto/address.h"
#include "crypto/hash.h"
#include "crypto/key_file.h"

namespace lh {
namespace {

constexpr std::string_view kSaltKind = "salt";
constexpr std::string_view kEnding = ".client";

Path salt_file(const Path& state) { return state / "keys" / kSaltKind; }

// Each name begins with it, so that a key whose salt has been lost is noticed.
std::string mark_of(const Secret& salt) {
  return to_hex(ByteSpan(derive(salt, "client key salt", {}).bytes).first(2));
}

std::string hidden_name(const Secret& salt, const ServiceKey& service) {
  const Secret name = derive(salt, "client key name", {service.bytes});
  return mark_of(salt) + to_hex(ByteSpan(name.bytes).first(16)).append(kEnding);
}

std::string open_name(const ServiceKey& service) { return format_address(service) + ".key"; }

// The first that exists counts.
std::vector<std::string> names_of(const std::optional<Secret>& salt, const ServiceKey& service) {
  if (!salt) return {open_name(service)};
  return {open_name(service), hidden_name(*salt, service)};
}

std::vector<Path> key_files(const Path& state) {
  std::error_code none;
  return {std::filesystem::directory_iterator(state / "keys", none), {}};
}

Path hidden_file(const Path& state, const ServiceKey& service) {
  return state / "keys" / hidden_name(load_or_create_key(salt_file(state), kSaltKind), service);
}

void hide_address(const Path& file, const Path& hidden) {
  if (exists(hidden) && read_file(hidden) != read_file(file)) {
    throw Error("another key is stored for that address");
  }
  remove_linked_draft(file);
  rename(file, hidden);
  // That does nothing if the two are links to one file.
  remove_file(file);
  sync_parent(file);
}

}  // namespace

KeyReading load_client_key(const Path& state, const ServiceKey& service) {
  if (state.empty()) return {};
  try {
    for (const std::string& name : names_of(load_key(salt_file(state), kSaltKind), service)) {
      if (const auto secret = load_key(state / "keys" / name, kClientKeyKind))
        return {DhKey(*secret)};
    }
  } catch (const std::runtime_error&) {
    // The cause names the file, which may name the service.
    log::warning("a key file in {} is damaged or unreadable", (state / "keys").string());
    return {.failed = true};
  }
  return {};
}

DhKey store_client_key(const Path& state, const ServiceKey& service,
                       const std::optional<Secret>& wanted) {
  Path file = state / "keys" / open_name(service);
  if (std::error_code unknown; !exists(file, unknown)) file = hidden_file(state, service);
  if (wanted) std::ignore = create_key(file, kClientKeyKind, *wanted);
  const Secret stored = load_or_create_key(file, kClientKeyKind);
  if (wanted && stored != *wanted) {
    throw Error("another key is stored for that address; forget that one first");
  }
  return DhKey(stored);
}

bool forget_client_key(const Path& state, const ServiceKey& service) {
  bool found = false;
  for (const std::string& name : names_of(load_key(salt_file(state), kSaltKind), service)) {
    const Path file = state / "keys" / name;
    if (!exists(symlink_status(file))) continue;
    found = true;
    remove_linked_draft(file);
    remove_file(file);
    sync_parent(file);
  }
  return found;
}

void hide_key_addresses(const Path& state) {
  std::size_t left = 0;
  for (const Path& file : key_files(state)) {
    const auto parsed = parse_address(file.stem().string());
    const auto* service = std::get_if<ServiceKey>(&parsed);
    if (service == nullptr || file.filename() != open_name(*service)) continue;
    try {
      hide_address(file, hidden_file(state, *service));
    } catch (const std::runtime_error&) {
      ++left;
    }
  }
  if (left == 0) return;
  log::warning(
      "{} of the files in {} still name their addresses; either that folder cannot be written, or "
      "it has a second key for the address",
      left, (state / "keys").string());
}

RememberedKeys::RememberedKeys(const Path& state) {
  try {
    salt_ = load_key(salt_file(state), kSaltKind);
  } catch (const std::runtime_error& error) {
    log::warning("{}", error.what());
  }
  std::size_t lost = 0;
  for (const Path& file : key_files(state)) {
    const bool is_hidden = file.extension() == kEnding;
    if (!is_hidden && file.extension() != ".key") continue;
    if (is_hidden && !(salt_ && file.filename().string().starts_with(mark_of(*salt_)))) ++lost;
    try {
      if (const auto secret = load_key(file, kClientKeyKind))
        by_name_[file.filename().string()] = *secret;
    } catch (const std::runtime_error&) {
      // A visit that needs it says so.
    }
  }
  if (lost == 0) return;
  log::warning("{} stored keys cannot be used without the {} that they were made with; restore it",
               lost, salt_file(state).string());
}

std::optional<DhKey> RememberedKeys::find(const ServiceKey& service) const {
  if (by_name_.empty()) return std::nullopt;
  for (const std::string& name : names_of(salt_, service)) {
    if (by_name_.contains(name)) return DhKey(by_name_.at(name));
  }
  return std::nullopt;
}

void RememberedKeys::note(const ServiceKey& service, const KeyReading& reading) {
  if (reading.failed) return;
  const std::vector<std::string> names = names_of(salt_, service);
  for (const std::string& name : names) by_name_.erase(name);
  if (reading.key) by_name_[names.front()] = reading.key->secret();
}

DhKey client_key_of(const IdentityKey& service) { return link_key(NodeKey(service.seed())); }

DhPublic client_key_of(const ServiceKey& service) {
  return link_key(NodeId{service.bytes}).value();
}

}  // namespace lh
