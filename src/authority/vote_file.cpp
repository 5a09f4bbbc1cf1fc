#include "authority/vote_file.h"

#include "base/error.h"
#include "base/log.h"
#include "wire/stored.h"

namespace lh {
namespace {

Path path_in(const Path& state) { return state / "votes"; }

struct StoredVotes {
  static constexpr std::string_view kFormat = "votes 1";
  // Before 0.3.0, zeros stood for a key that had never voted anywhere.
  Digest network;
  VoteRecord record;
  LH_FIELDS(network, record)
};

// In place of the record, until the first vote. It names the key, since an older one may be
// restored over it.
struct UnusedKey {
  static constexpr std::string_view kFormat = "unused-key 1";
  NodeId id;
  LH_FIELDS(id)
};

}  // namespace

void VoteFile::create(const Path& state, const NodeId& id) {
  const Path file = path_in(state);
  if (read_file(file) && !wire::restore_if_in_format<UnusedKey>(file)) {
    throw UsageError(fmt::format(
        "{} shows that this folder has had a key; restore `keys/` from a backup, or delete that "
        "file to get a new key",
        file.string()));
  }
  wire::save(file, UnusedKey{id});
}

VoteFile::VoteFile(Scheduler& scheduler, RosterView& view, const Path& state)
    : view_(view), file_(scheduler, path_in(state)) {}

std::optional<VoteRecord> VoteFile::restore(const NodeId& id) const {
  try {
    if (const auto unused = wire::restore_if_in_format<UnusedKey>(file_.path())) {
      return unused->id == id ? std::optional(VoteRecord{}) : std::nullopt;
    }
    const auto stored = wire::restore<StoredVotes>(file_.path());
    if (stored && (stored->network == view_.chain().network() || stored->network == Digest{}))
      return stored->record;
  } catch (const Error& error) {
    log::warning("ignoring the record of votes: {}", error.what());
  }
  return std::nullopt;
}

Bytes VoteFile::stored_form(const VoteRecord& record) const {
  return wire::stored_form(StoredVotes{view_.chain().network(), record});
}

bool VoteFile::store_now(const VoteRecord& record) {
  if (!view_.store()) return note_stored(false);
  static_cast<void>(file_.save_now(stored_form(record)));
  return note_stored(true);
}

// A record that reaches the disk without its roster is safe: it holds back votes until the roster
// has caught up.
void VoteFile::store(const VoteRecord& record, Agreement::Stored done) {
  view_.store_soon();
  file_.save(stored_form(record),
             [this, done = std::move(done), rank = view_.chain().rank()](const auto& /*failure*/) {
               done(note_stored(view_.stored_rank() >= rank));
             });
}

bool VoteFile::note_stored(bool with_roster) {
  const auto failure = with_roster ? file_.failure() : "the roster cannot be stored";
  if (failure && !failure_) log::error("not voting: {}", *failure);
  failure_ = failure;
  return !failure;
}

}  // namespace lh
