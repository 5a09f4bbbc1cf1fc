#include "caller.h"

namespace lh::crowd {
namespace {

constexpr Duration kSweepGap = 500ms;

class Ordinary final : public Caller {
 public:
  Ordinary(Loop& loop, const Client::Options& options) : client_(loop, options) {
    client_.on_ready = [this] { on_ready(); };
  }
  std::unique_ptr<Call> connect(const Destination& to) override { return client_.connect(to); }
  Origin& origin() override { return client_.origin(); }
  Visits& visits() override { return client_.visits(); }

 private:
  Client client_;
};

class Revisitor final : public Caller {
 public:
  Revisitor(Loop& loop, const Client::Options& options)
      : origin_(loop, options.origin),
        visits_(origin_, origin_.solvers(), *options.budget, Path()),
        sweep_(loop) {
    origin_.on_ready = [this] {
      origin_.on_ready = nullptr;
      for (const Colour colour : {Colour::kAmber, Colour::kBlue}) visits_.mark_ready(colour);
      on_ready();
    };
    sweep();
  }
  std::unique_ptr<Call> connect(const Destination& to) override {
    return tables_.emplace_back(visits_).connect(to);
  }
  Origin& origin() override { return origin_; }
  Visits& visits() override { return visits_; }

 private:
  void sweep() {
    tables_.remove_if([](const Calls& table) { return !table.busy(); });
    sweep_.start(kSweepGap, [this] { sweep(); });
  }

  Origin origin_;
  Visits visits_;
  // One for each call, so that none finds another's session.
  std::list<Calls> tables_;
  Timer sweep_;
};

}  // namespace

std::unique_ptr<Caller> Caller::ordinary(Loop& loop, const Client::Options& options) {
  return std::make_unique<Ordinary>(loop, options);
}

std::unique_ptr<Caller> Caller::revisiting(Loop& loop, const Client::Options& options) {
  return std::make_unique<Revisitor>(loop, options);
}

}  // namespace lh::crowd
