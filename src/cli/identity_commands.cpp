// `service key`, `sign` and `retire`: the commands that work with an identity key.
#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>

#include <future>

#include "base/error.h"
#include "base/file_descriptor.h"
#include "base/log.h"
#include "cli/commands.h"
#include "cli/request_command.h"
#include "crypto/address.h"
#include "daemon/serve_config.h"
#include "keys/identity.h"
#include "keys/key_ledger.h"
#include "roster/network_file.h"
#include "system/folder_owner.h"
#include "wire/stored.h"

namespace lh {
namespace {

Option name_operand() { return operand("name", "NAME", "The service"); }

Option out_option(bool required) {
  return {"out",          "FILE", "A new file, to copy to the host as STATE/keys/NAME.signing",
          Option::kValue, "",     required};
}

int make_key(const Arguments& arguments) {
  const Path state = arguments["state"].path();
  const std::string name = read_name(arguments["name"]);
  // A new key beside these would be a new address.
  if (const auto signing = SigningKeys::load(service_file(state, name, ".signing"))) {
    print_line(format_address(signing->service));
    return 0;
  }
  write_as_owner_of(state);
  make_private_folder(state);
  refuse_other_spellings(state, {name});
  print_line(format_address(Identity::create(state, {.name = name}).key()));
  return 0;
}

// Without it, a renewal could put back the ledger from before another command's `--supersede`.
FileDescriptor lock_key(const Path& file) {
  FileDescriptor key(open(file.c_str(), O_RDONLY | O_CLOEXEC));
  // NFS locks no file that is open only for reading, and the command must still work there.
  flock(key.get(), LOCK_EX);
  return key;
}

// An identity key with its ledger.
struct Vault {
  explicit Vault(const Arguments& arguments)
      : state(arguments["state"].path()),
        name(read_name(arguments["name"])),
        identity(require_service_key(service_file(state, name))) {}

  void supersede(const std::optional<wire::Retirement>& retirement) {
    Random random;
    ledger.supersede(retirement, now, random);
    superseding = true;
  }

  // A renewal must also work in a vault that cannot be written. The thread is for the owner's
  // rights, which --out must not be written with.
  void save(const KeyLedger& which) const {
    try {
      std::async(std::launch::async, [&] {
        write_as_owner_of(state);
        which.save(ledger_file);
      }).get();
    } catch (const Error& error) {
      if (superseding) throw;
      log::warning("{}; 'service retire' will not know how long these keys last", error.what());
    }
  }

  // The ledger is saved first, so that no keys exist of a generation that it lacks.
  SigningKeys export_keys(const Arguments& arguments, std::chrono::seconds span) {
    const Path out = arguments["out"].path();
    SigningKeys::require_new(out);
    const auto period = NetworkFile::load(arguments["network"].path()).parameters.period;
    auto keys = SigningKeys::make(identity, period, now, span, ledger.terms);
    ledger.note(now + span);
    save(ledger);
    try {
      keys.save(out);
    } catch (const std::runtime_error&) {
      had_ledger ? save(before) : remove_file(ledger_file);
      throw;
    }
    return keys;
  }

  // A backup of the key alone, as on paper, begins again at generation 0.
  void tell_generation() const {
    print_line(fmt::format("this is generation {}; keep {} with the key, and back it up again",
                           ledger.terms.generation.number, ledger_file.string()));
    if (!had_ledger) {
      print_line(
          "that file is new: if keys were ever superseded, restore the old one, or supersede until "
          "the generation is above theirs");
    } else if (superseding && before.last_end() > now) {
      print_line(
          fmt::format("earlier keys work until about {} whenever no host publishes with later ones",
                      format_utc(before.last_end())));
    }
    if (superseding) {
      print_line(
          "if that file came from a backup, keys that were signed since may outlast any date given "
          "here; keep a host running until those end too");
    }
  }

  const Path state;
  const std::string name;
  const IdentityKey identity;
  const FileDescriptor lock = lock_key(service_file(state, name));
  const Path ledger_file = service_file(state, name, ".ledger");
  const WallTime now = std::chrono::floor<WallTime::duration>(std::chrono::system_clock::now());
  const KeyLedger before = KeyLedger::load(ledger_file, identity);
  const bool had_ledger = before.ends != std::vector{WallTime()};
  KeyLedger ledger = before;
  bool superseding = false;
};

int sign(const Arguments& arguments) {
  Vault vault(arguments);
  if (vault.ledger.terms.retirement)
    throw UsageError(fmt::format("'{}' has been retired, which cannot be undone", vault.name));
  if (arguments.flag("supersede")) vault.supersede(std::nullopt);
  const SigningKeys keys = vault.export_keys(arguments, arguments["for"].duration());
  print_line(fmt::format("{} can be served from {} until {}", vault.name, format_utc(keys.start()),
                         format_utc(keys.end())));
  vault.tell_generation();
  return 0;
}

std::optional<ServiceKey> new_address(const Arguments& arguments, const ServiceKey& old) {
  const Setting* given = arguments.find("moved-to");
  if (given == nullptr) return std::nullopt;
  const ServiceKey address = read_address(*given);
  if (address == old) given->fail("that is the address to be retired");
  return address;
}

int retire(const Arguments& arguments) {
  Vault vault(arguments);
  const auto moved_to = new_address(arguments, vault.identity.public_key());
  vault.supersede(sign_retirement(vault.identity, moved_to));
  if (arguments.find("out") == nullptr) {
    vault.save(vault.ledger);
    print_line(fmt::format(
        "{} is retired once a host on {} has been started or reloaded; for a host elsewhere, run "
        "this again with --out FILE",
        vault.name, vault.state.string()));
    vault.tell_generation();
    return 0;
  }
  // A clock that was once fast leaves the ledger with an end that no file could reach.
  const std::chrono::seconds longest =
      NetworkFile::load(arguments["network"].path()).parameters.period * SigningKeys::kMostPeriods;
  const auto left = std::min(
      std::chrono::ceil<std::chrono::seconds>(vault.ledger.last_end() - vault.now), longest);
  const SigningKeys keys =
      vault.export_keys(arguments, std::max(left, arguments["for"].duration()));
  print_line(fmt::format("{} is retired once a host has this file; keep that host running until {}",
                         vault.name, format_utc(keys.end())));
  vault.tell_generation();
  return 0;
}

}  // namespace

Command service_key_command() {
  return {.name = "service key",
          .summary = "Make a service's identity key if need be, and print its address.",
          .example = "lanternhouse service key --state /media/vault tips",
          .options = {name_operand(), state_option("host")},
          .run = make_key};
}

Command service_sign_command() {
  return {.name = "service sign",
          .summary = "Make signing keys for a host, so that the identity key can stay offline.",
          .example = "lanternhouse service sign --state /media/vault tips --out tips.signing",
          .options = {name_operand(),
                      {"for", "TIME", "How long they last", Option::kValue, "180d"},
                      out_option(true),
                      {"supersede", "", "Outrank all earlier signing keys, as after a theft",
                       Option::kSwitch},
                      state_option("host"),
                      network_option()},
          .run = sign};
}

Command service_retire_command() {
  return {.name = "service retire",
          .summary = "End an address for good, so that visitors are told so.",
          .example = "lanternhouse service retire --state /media/vault tips --out tips.signing",
          .options = {name_operand(),
                      {"moved-to", "ADDRESS", "A new address, which visitors are shown as text"},
                      out_option(false),
                      {"for", "TIME", "How long that file lasts, unless earlier keys last longer",
                       Option::kValue, "180d"},
                      state_option("host"),
                      network_option()},
          .run = retire};
}

}  // namespace lh
