#pragma once

#include "base/bytes.h"
#include "base/callback.h"

namespace lh::session {

// What a session needs of a joined circuit. Each member is as on Circuit.
class Carrier {
 public:
  Carrier() = default;
  Carrier(const Carrier&) = delete;
  Carrier& operator=(const Carrier&) = delete;
  virtual ~Carrier() = default;

  virtual MutableBytes next_payload() = 0;
  virtual void send_payload() = 0;
  virtual bool writable() const = 0;
  virtual void suspect() = 0;

  Callback<MutableBytes> on_payload;
  Callback<> on_writable;
  Callback<> on_closed;
};

}  // namespace lh::session
