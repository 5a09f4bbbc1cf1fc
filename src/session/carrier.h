#pragma once

#include <functional>

#include "base/bytes.h"
#include "base/callback.h"
#include "base/time.h"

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
  virtual bool should_yield() const { return false; }
  virtual Time queued_since() const { return Time::max(); }
  virtual void suspect() = 0;
  virtual void rest() = 0;

  // If set, it sees the first payload, and returns true if that was early data and no more.
  std::function<bool(ByteSpan)> sift;
  Callback<MutableBytes> on_payload;
  Callback<> on_writable;
  Callback<> on_closed;
};

}  // namespace lh::session
