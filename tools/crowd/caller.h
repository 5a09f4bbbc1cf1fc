#pragma once

#include "client/client.h"

namespace lh::crowd {

// One of a crowd's clients.
class Caller {
 public:
  // The real client.
  static std::unique_ptr<Caller> ordinary(Loop& loop, const Client::Options& options);
  // It takes a fresh rendezvous for every call, but keeps its descriptors. The real client does so
  // only for new credentials, which also cost a lookup that the host never sees.
  static std::unique_ptr<Caller> revisiting(Loop& loop, const Client::Options& options);

  virtual ~Caller() = default;
  virtual std::unique_ptr<Call> connect(const Destination& destination) = 0;
  virtual Origin& origin() = 0;
  virtual Visits& visits() = 0;

  Callback<> on_ready;
};

}  // namespace lh::crowd
