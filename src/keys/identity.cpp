#include "keys/identity.h"

#include <fmt/core.h>

#include "base/error.h"
#include "base/log.h"
#include "crypto/address.h"
#include "crypto/key_file.h"
#include "keys/key_ledger.h"

namespace lh {
namespace {

Path address_file(const Path& state, const std::string& name) { return state / "addresses" / name; }

Bytes note_of(const ServiceKey& service) {
  return copy_of(bytes_of(format_address(service) + "\n"));
}

// In place, which a full disk allows.
void empty_note(const Path& file) {
  std::error_code error;
  resize_file(file, 0, error);
  if (error) log::warning("cannot empty {}: {}", file.string(), error.message());
}

// `found` is what `file` holds, if anything.
void require_noted(const Path& state, const std::string& name, const Path& file,
                   const std::optional<Identity>& found) {
  const auto noted = read_file(address_file(state, name));
  if (!noted) return;
  const auto parsed = parse_address(text_of(*noted));
  const auto* key = std::get_if<ServiceKey>(&parsed);
  if (found && (key == nullptr || *key == found->key())) return;
  throw UsageError(fmt::format(
      "service '{}' had {}, but its key {} is {}; restore that from a backup, or delete {} to {}",
      name, key != nullptr ? "the address " + format_address(*key) : "an address", file.string(),
      found ? "another's" : "missing", address_file(state, name).string(),
      found ? "serve " + format_address(found->key()) + ", which is that key's"
            : "get a new address"));
}

}  // namespace

void check_generation(const std::string& name, std::uint32_t in_use, std::uint32_t on_disk) {
  if (on_disk >= in_use) return;
  throw UsageError(fmt::format(
      "service '{}' has keys of generation {}, and those on disk are of generation {}; put the "
      "newer ones back",
      name, in_use, on_disk));
}

void refuse_other_spellings(const Path& state, const std::set<std::string>& names) {
  if (names.empty()) return;
  std::error_code ignored;
  for (const Path& file : std::filesystem::directory_iterator(state / "keys", ignored)) {
    const std::string written = file.filename();
    if (lower_case(written) == written) continue;
    const Path meant = lower_case(written);
    if ((meant.extension() == ".key" || meant.extension() == ".signing") &&
        names.contains(meant.stem()) && !exists(service_file(state, meant.stem()), ignored)) {
      throw UsageError(fmt::format("a key's file is named in small letters; rename {} to {}",
                                   file.string(), meant.string()));
    }
  }
}

Path service_file(const Path& state, const std::string& name, std::string_view ending) {
  return state / "keys" / (name + std::string(ending));
}

Secret require_service_key(const Path& file) {
  const auto seed = load_key(file, kServiceKeyKind);
  if (!seed) throw UsageError(fmt::format("there is no key at {}", file.string()));
  return *seed;
}

std::optional<Identity> Identity::load(const Path& state, const std::string& name,
                                       std::chrono::seconds period_length) {
  const Path key_file = service_file(state, name);
  const Path signing_file = service_file(state, name, ".signing");
  const auto seed = load_key(key_file, kServiceKeyKind);
  auto signing = SigningKeys::load(signing_file);
  if (!signing && !seed) return std::nullopt;
  if (!signing) {
    Identity identity(*seed);
    identity.terms_ = KeyLedger::load(service_file(state, name, ".ledger"), *identity.key_).terms;
    return identity;
  }
  // Otherwise the operator could believe that the key was offline when it was not.
  if (seed) {
    throw UsageError(fmt::format("{} is there to keep {} off this machine; move one of them away",
                                 signing_file.string(), key_file.filename().string()));
  }
  if (signing->period_length != period_length) {
    throw UsageError(fmt::format("{} was made for another network", signing_file.string()));
  }
  return Identity(std::move(*signing));
}

std::optional<Identity> Identity::find(const Path& state, const ServiceConfig& config,
                                       std::chrono::seconds period_length) {
  auto identity = config.key ? Identity(*config.key) : load(state, config.name, period_length);
  const auto file = [&] {
    const bool offline = identity && identity->signing_;
    return service_file(state, config.name, offline ? ".signing" : ".key").string();
  };
  // An address in the configuration is the operator's word, and outranks the note.
  if (!identity || (!config.key && !config.address)) {
    require_noted(state, config.name, file(), identity);
  }
  const bool second_host = config.precedence != Precedence::kNewcomer;
  if (!identity && (config.address || second_host)) {
    throw UsageError(fmt::format("service '{}' {}, but its key {} is missing", config.name,
                                 config.address                              ? "names an address"
                                 : config.precedence == Precedence::kStandby ? "is a standby"
                                                                             : "is to take over",
                                 file()));
  }
  if (identity && config.address && *config.address != identity->key()) {
    throw UsageError(fmt::format("service '{}' names an address, but {} is the key of another",
                                 config.name, config.key ? "the key given" : file()));
  }
  return identity;
}

Identity Identity::create(const Path& state, const ServiceConfig& config) {
  const Path file = service_file(state, config.name);
  const auto seed = load_key(file, kServiceKeyKind);
  require_noted(state, config.name, file, seed ? std::optional(Identity(*seed)) : std::nullopt);
  return Identity(load_or_create_key(file, kServiceKeyKind));
}

// Other keys of the same generation count too. They come of a ledger that was restored from an old
// backup, and the owner must be told that these have not outranked them.
bool Identity::is_superseded_by(const PublicKey<DescriptorRole>& signer, Period period,
                                std::chrono::seconds period_length) const {
  const auto own = delegation(period, period_length);
  return own && signer != own->certificate.signer &&
         generation_of(signer) >= generation_of(own->certificate.signer);
}

void Identity::forget_address(const Path& state, const std::string& name,
                              const ServiceKey& service) {
  const Path file = address_file(state, name);
  if (read_file(file) == note_of(service)) empty_note(file);
}

void Identity::forget_keyless_addresses(const Path& state) {
  std::error_code ignored;
  for (const Path& note : std::filesystem::directory_iterator(address_file(state, ""), ignored)) {
    const auto has = [&](std::string_view ending) {
      return exists(symlink_status(service_file(state, note.filename(), ending), ignored));
    };
    if (!has(".key") && !has(".signing") && !is_empty(note, ignored)) empty_note(note);
  }
}

// A host whose disk is full must still serve.
void Identity::note_address(const Path& state, const std::string& name) const {
  const Path file = address_file(state, name);
  const Bytes line = note_of(key());
  // Whoever made the key may have failed, or been killed, before its name was on the disk.
  if (std::error_code unknown; !exists(file, unknown)) sync_parent(service_file(state, name));
  try {
    if (read_file(file) == line) return;
    make_private_folder(file.parent_path());
    replace_file(file, line);
  } catch (const Error& error) {
    log::warning("{}", error.what());
  }
}

}  // namespace lh
