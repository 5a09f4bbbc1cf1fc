#include "acl/allow_list.h"

#include <fmt/core.h>

#include "base/error.h"

namespace lh {
namespace {

// Two of these, or one and a publication, fit in the time that a command waits for its answer.
constexpr Duration kLongestWrite = 25s;

constexpr std::string_view kUnsaved =
    "the host goes on trying to store the list, and is unhealthy until it has; a restart before "
    "then may let the client in";

// How the failure of a write begins if it has not touched the file.
constexpr std::string_view kLeftAlone = "the list is left as it is";

bool was_left_alone(const std::optional<std::string>& failure) {
  return failure && failure->starts_with(kLeftAlone);
}

// A file that cannot be read may be an edit with a slip in it.
void require_nothing_lost(const Path& file, const std::optional<GuestList>& adopted,
                          const GuestList& next) {
  try {
    const auto found = load_guests(file);
    if (found && found->is_edited && found->guests != adopted && found->guests != next)
      throw Error(fmt::format("{} has an edit that awaits a reload", file.string()));
  } catch (const std::runtime_error& error) {
    throw Error(fmt::format("{}: {}", kLeftAlone, error.what()));
  }
}

Bytes reread(const Path& file) {
  return stored_form(load_guests(file).value_or(GuestFile()).guests);
}

}  // namespace

AllowList::AllowList(Scheduler& scheduler, const std::optional<Path>& file)
    : scheduler_(scheduler) {
  if (file) file_.emplace(scheduler, *file, reread);
}

GuestList AllowList::wanted() const { return wanted_with(allowed_); }

GuestList AllowList::wanted_with(GuestList list) const {
  for (const auto& [client, key] : joining_) list[client] = key;
  return list;
}

void AllowList::adopt(const GuestFile& read) {
  const GuestList before = std::exchange(allowed_, read.guests);
  edit_ = read.is_edited ? std::optional(read.guests) : std::nullopt;
  ++adoptions_;
  if (settled()) return;
  std::erase_if(allowed_, [this](const auto& guest) {
    return joining_.contains(guest.first) || unwritten_.contains(guest.first);
  });
  for (const auto& guest : before) {
    if (joining_.contains(guest.first)) allowed_.insert(guest);
  }
  save([](const auto& /*failure*/) {});
}

void AllowList::check_allow(const std::string& client, const DhPublic& key) const {
  // Either slip would leave a key that revoking this name does not shut out.
  for (const auto& [other, held] : wanted()) {
    if ((other == client) != (held == key)) {
      throw UsageError(fmt::format("client '{}' has {}; revoke it first", other,
                                   held == key ? "that key" : "another key"));
    }
  }
}

void AllowList::allow(const std::string& client, const DhPublic& key, const DiskDone& done) {
  check_allow(client, key);
  if (settled()) unwritten_.clear();
  // Even one that is allowed already, since an edit may have deleted it from the file.
  joining_[client] = key;
  save([=, this](const auto& failure) {
    const auto is_in = [&](const GuestList& list) {
      return list.contains(client) && list.at(client) == key;
    };
    if (was_left_alone(failure)) {
      if (is_in(joining_)) withdraw(client);
      return done("nothing has changed, since " + *failure);
    }
    if (is_in(allowed_)) {
      joining_.erase(client);
      return done(std::nullopt);
    }
    if (!is_in(joining_)) return done(failure.value_or(std::string(kOvertaken)));
    if (failure) return give_up(client, *failure, done);
    allowed_.insert(joining_.extract(client));
    leaving_.erase(client);
    unwritten_.erase(client);
    done(std::nullopt);
  });
}

void AllowList::withdraw(const std::string& client) {
  joining_.erase(client);
  if (joining_.empty() && unwritten_.empty() && file_ && file_->abandon()) return;
  save([](const auto& /*failure*/) {});
}

// The write that failed may still have put the client in the file.
void AllowList::give_up(const std::string& client, const std::string& why, const DiskDone& done) {
  leaving_[client] = joining_.extract(client).mapped();
  unwritten_.insert(client);
  save([why, done](const auto& failure) {
    done(failure ? fmt::format("{}: {}; the client is not allowed now; {}", kUnknownOutcome, why,
                               kUnsaved)
                 : "not allowed: " + why);
  });
}

std::optional<DhPublic> AllowList::key_of(const std::string& client) const {
  for (const GuestList* list : {&joining_, &allowed_, &leaving_}) {
    if (list->contains(client)) return list->at(client);
  }
  return std::nullopt;
}

std::optional<DhPublic> AllowList::revoke(const std::string& client, const DiskDone& done) {
  for (GuestList* list : {&allowed_, &joining_}) {
    if (const auto guest = list->extract(client)) leaving_[client] = guest.mapped();
  }
  if (!leaving_.contains(client)) return std::nullopt;
  if (settled()) unwritten_.clear();
  unwritten_.insert(client);
  save([=, this](const auto& failure) {
    if (failure) return done(fmt::format("revoked only in memory: {}; {}", *failure, kUnsaved));
    leaving_.erase(client);
    done(std::nullopt);
  });
  return leaving_.at(client);
}

void AllowList::save(const DiskDone& done) {
  if (!file_) return scheduler_.defer(lifetime_.guard([done] { done(std::nullopt); }));
  look_for_edit(file_->path());
  const DiskDone saved = [this, done, before = adoptions_](const auto& failure) {
    if (was_left_alone(failure) && adoptions_ != before) return save(done);
    if (!failure) edit_.reset();
    done(failure);
  };
  file_->save(stored_form(wanted()), within(scheduler_, kLongestWrite, lifetime_.guard(saved)),
              joining_.empty() ? IfUnsynced::kNew : IfUnsynced::kOld,
              std::bind_front(require_nothing_lost, file_->path(), edit_, wanted()));
}

// The disk's thread works in order, so this reads what the next write would replace.
void AllowList::look_for_edit(const Path& file) {
  const auto found = std::make_shared<GuestFile>();
  const DiskDone compare = [this, found](const auto& /*failure*/) {
    if (found->is_edited && found->guests != edit_) on_edit(*found);
  };
  run_on_disk(
      scheduler_, [file, found] { *found = load_guests(file).value_or(GuestFile()); },
      lifetime_.guard(compare));
}

}  // namespace lh
