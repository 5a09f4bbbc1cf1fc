#pragma once

#include <optional>
#include <vector>

#include "drop/inbox.h"
#include "drop/incoming_file.h"

namespace lh::drop {

// What one request leaves in the inbox: its message and files, which come one after another, and a
// note if it was cut. It throws as IncomingFile does.
class Tip {
 public:
  // `ticket` is that of the form which it came from, or empty.
  Tip(const Inbox& inbox, std::string ticket);

  // Leaves the note that the tip with that tag is not whole.
  static void write_note(const Inbox& inbox, const std::string& tag);

  // From then on every name has the tip's tag, to show that they belong together.
  void add_message(std::string_view text);
  void begin_file(std::string_view name);
  void write(ByteSpan bytes);
  // The file is whole, and waits for `settle`.
  void end_file();
  // Gives each file that waits its name.
  void settle();
  // One of these ends it.
  void note_whole();
  void note_cut();

  bool is_writing() const { return current_.has_value(); }
  bool has_unsettled() const { return !unsettled_.empty(); }
  bool has_message() const { return has_message_; }
  bool is_empty() const { return parts_ == 0; }
  // One message is not among them.
  std::size_t files() const { return parts_ - (has_message_ ? 1 : 0); }
  // Of the files that were not in the inbox already.
  std::uint64_t kept_bytes() const { return kept_bytes_; }
  // The files that are whole, under the names that were given: another would show what is there.
  std::string table() const { return rows_.empty() ? "" : "<table>\n" + rows_ + "</table>\n"; }

 private:
  // A message or file that has no name yet.
  struct Part {
    std::unique_ptr<IncomingFile> file;
    FileNames names;
    std::string shown;
    // Only if it came from the form.
    std::optional<KeptParts::Mark> mark;
  };

  Arrival& arrival();
  void begin(FileNames names, std::string shown, std::string_view given);
  Part finish();
  bool give_name(const Part& part) const;
  void keep(Part part);
  void store_spares();

  const Inbox& inbox_;
  const std::string ticket_;
  const std::string tag_;
  // The same for every try of one form.
  const Digest identity_;
  const KeptParts::Clock::time_point began_ = KeptParts::Clock::now();
  std::optional<Arrival> arrival_;
  std::optional<Part> current_;
  std::vector<Part> unsettled_;
  // Those that were in the inbox already.
  std::vector<Part> spares_;
  bool has_message_ = false;
  std::size_t parts_ = 0;
  std::uint64_t kept_bytes_ = 0;
  std::string rows_;
};

}  // namespace lh::drop
