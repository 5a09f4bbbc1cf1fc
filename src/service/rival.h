#pragma once

#include "base/scheduler.h"
#include "directory/descriptor.h"

namespace lh {

// A host with this service's key, as a descriptor shows it.
struct Rival {
  DescriptorContents contents;
  bool is_private = false;
};

// One question to a rival, through one of its introduction points. Destroying it ends it.
class Knock {
 public:
  enum class Answer : std::uint8_t {
    // Sealed by the rival, for this knock alone.
    kAlive,
    // Both are the point's word only.
    kBusy,
    kGone,
    kNone,
  };
  virtual ~Knock() = default;
  Callback<Answer> on_answer;
};

// The network, as the hosts of one key see each other.
class RivalPort {
 public:
  virtual ~RivalPort() = default;
  // While the host itself is cut off, a rival's silence means nothing.
  virtual bool online() const = 0;
  // How long a lookup or a knock should take at most.
  virtual Duration patience() const = 0;
  // Does nothing while the last is under way. `found` gets each newer descriptor, or nothing if a
  // quorum has none, and is not called if the directories cannot say. `ended` follows.
  virtual void look_up(std::function<void(std::optional<Rival>)> found, Task ended) = 0;
  // The same for a host that stands by. Its services take turns, and `awaits_turn` until then.
  virtual void look_up_in_turn(std::function<void(std::optional<Rival>)> found) = 0;
  virtual bool awaits_turn() const = 0;
  // Any knock tells the rival that it is not alone. One that contests also has it check at once
  // whose descriptor the directories hold.
  virtual std::unique_ptr<Knock> knock(const ListedPoint& point, bool is_private, bool contest) = 0;
};

}  // namespace lh
