#pragma once

#include <map>
#include <set>

#include "runtime/store.h"
#include "wire/directory.h"

namespace lh {

// Descriptors that a fetch has found at other seats, and that this one lacks. A host is shown them,
// and so must pass them. A visitor never is, since each may be a dead host's.
class Notices {
 public:
  static constexpr std::size_t kMost = 256;

  struct Notice {
    wire::ArcName arc;
    BlindedKey key;
    wire::Precedence precedence;
    Bytes descriptor;
    LH_FIELDS(arc, key, precedence, descriptor)
  };
  using Changes = std::map<Bytes, std::optional<Bytes>>;

  // Each is stored under a key that begins with `prefix`.
  explicit Notices(ByteSpan prefix) : prefix_(copy_of(prefix)) {}
  // Adds those on the disk to any that it has been given meanwhile.
  void load(Store& store);

  // Null if there is none. Good until the next change.
  const Notice* find(const wire::RingName& ring, const BlindedKey& key) const;
  // With kMost, another makes room.
  void add(Notice notice);
  void forget(const std::function<bool(const Notice&)>& needless);

  bool saved() const { return unsaved_.empty(); }
  // What the store has yet to be told. It is told once, so a notice cannot keep a disk failing.
  Changes take_changes();

 private:
  void set(std::size_t place, Notice notice);

  const Bytes prefix_;
  // By place, of which there are kMost.
  std::map<std::size_t, Notice> notices_;
  std::size_t next_ = 0;
  std::set<std::size_t> unsaved_;
};

}  // namespace lh
