#pragma once

#include <sodium.h>

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <set>

#include "crypto/hash.h"
#include "drop/incoming_file.h"

namespace lh::drop {

// The messages and files that have been stored from each copy of the form, so that sending it again
// stores none of them twice. Any thread may use it. It forgets the oldest past kMost, and all at a
// restart, and then goes by the files themselves.
class KeptParts {
 public:
  using Clock = std::chrono::steady_clock;

  static constexpr std::size_t kMost = 16'384;

  // Stands for one part of one form. It says nothing to anybody who lacks the form's ticket.
  class Mark {
   public:
    Mark(std::string_view ticket, std::string_view name);
    void add(ByteSpan content);
    // Of what has been added.
    Digest digest() const;
    // Stores that as an attribute of the file. False if its file system has none.
    bool put_on(const IncomingFile& file) const;
    bool is_on(const Path& file) const;
    bool matches_content(const Path& file) const;

   private:
    crypto_generichash_state blank_{};
    crypto_generichash_state state_{};
  };
  struct Part {
    const Mark& mark;
    const Path& inbox;
    const FileNames& names;
    std::uint64_t size;
  };

  // Before any other use. Notes which names have copies, since a copy can outlast the earlier ones,
  // and listing the inbox during an upload would show by its time how much is there.
  void note_copies(const Path& inbox);

  // Runs `store`, unless that part's file is still there as it was. A twin that comes meanwhile
  // waits.
  void once(const Part& part, const std::function<Path()>& store);

  // These two take turns for each tip. The first runs `task` unless a try of it has been whole
  // since `began`, and the second says that one is.
  void unless_whole(const Digest& tip, Clock::time_point began, const std::function<void()>& task);
  void note_whole(const Digest& tip, const std::function<void()>& task);

 private:
  struct Entry {
    std::mutex mutex;
    Path file;
    std::filesystem::file_time_type written;
    Clock::time_point whole = Clock::time_point::min();
  };

  std::shared_ptr<Entry> entry_of(const Digest& part);
  std::set<Path> earlier_copies(const Path& inbox, const std::string& name) const;
  std::optional<Path> find_in_inbox(const Part& part) const;

  // By the first copy's name.
  std::multimap<std::string, Path> copies_at_start_;
  std::mutex mutex_;
  std::map<Digest, std::shared_ptr<Entry>> entries_;
  std::deque<Digest> order_;
};

}  // namespace lh::drop
