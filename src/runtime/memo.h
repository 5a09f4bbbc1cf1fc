#pragma once

#include <functional>
#include <memory>
#include <string_view>

#include "base/bytes.h"

namespace lh {

// Bytes in the machine's memory, which outlast a process but not a boot, and are in no backup. Only
// one process has a memo at a time, so whoever wrote what it finds there has ended.
class Memo {
 public:
  virtual ~Memo() = default;
  virtual Bytes read() const = 0;
  // A failure or a crash leaves only a start of the new bytes, and never the old ones.
  virtual void write(ByteSpan bytes) = 0;
};

// Gives null if there is none to be had.
using OpenMemo = std::function<std::unique_ptr<Memo>(std::string_view name)>;

}  // namespace lh
