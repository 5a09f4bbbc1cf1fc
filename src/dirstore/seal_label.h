#pragma once

#include "base/callback.h"
#include "base/disk.h"
#include "wire/roster.h"

namespace lh {

// Seals generations for a store that cannot be written. It keeps the highest in a file's name,
// which takes no room, and so cannot say of which arc that was, nor with what members.
class SealLabel {
 public:
  struct Medium {
    // As an earlier process left it.
    std::optional<std::string> found;
    std::function<void(const std::string&, DiskDone)> write = [](const auto&, const auto&) {};
  };

  explicit SealLabel(Medium medium);

  // An earlier process may have sealed generations of that ring, up to this one, and stored none.
  std::optional<Generation> inherited(Period period) const;
  bool covers(Period period, Generation generation) const;
  // Whether it is in use, and its last write succeeded.
  bool works() const { return in_use_ && works_; }

  // Puts it in use, and sees whether it can be written.
  void probe();
  // Does nothing unless it is in use.
  void raise(Period period, Generation generation);
  // The store has all that this process sealed.
  void release();

 private:
  struct Reach {
    Period period{};
    Generation generation = 0;
    LH_FIELDS(period, generation)
    bool operator==(const Reach&) const = default;
  };

  static Reach parse(const std::string& text);
  void write();

  const Medium medium_;
  const Reach inherited_;
  Reach wanted_;
  // The label is no less, even if a write that is under way takes effect.
  Reach written_;
  bool in_use_ = false;
  bool works_ = false;
  bool writing_ = false;
  Lifetime lifetime_;
};

}  // namespace lh
