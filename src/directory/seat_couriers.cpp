#include "directory/seat_couriers.h"

namespace lh {
namespace {

// Long enough for a new service to get its first points in a congested network.
constexpr Duration kKeptFor = 30s;

}  // namespace

class SeatCouriers::Split final : public Courier {
 public:
  Split(SeatCouriers& owner, bool keeps) : owner_(owner), keeps_(keeps) {}

  ~Split() override {
    for (auto& [directory, way] : ways_) {
      if (keeps_ && way.unanswered == 0) owner_.keep(directory, std::move(way.courier));
    }
  }

  void ask(const NodeId& directory, Bytes request, Answered done) override {
    Way& way = ways_[directory];
    if (!way.courier) way.courier = owner_.take(directory);
    if (relaxed_) way.courier->relax();
    ++way.unanswered;
    way.courier->ask(directory, std::move(request),
                     [&way, done = std::move(done)](std::optional<Bytes> answer) {
                       if (answer) --way.unanswered;
                       done(std::move(answer));
                     });
  }

  void relax() override {
    relaxed_ = true;
    for (auto& [directory, way] : ways_) way.courier->relax();
  }

  std::optional<Time> set_out() const override {
    std::optional<Time> first;
    for (const auto& [directory, way] : ways_) {
      if (const auto left = way.courier->set_out()) first = std::min(first.value_or(*left), *left);
    }
    return first;
  }

 private:
  struct Way {
    std::unique_ptr<Courier> courier;
    // Requests that are under way, or have failed.
    int unanswered = 0;
  };

  SeatCouriers& owner_;
  const bool keeps_;
  bool relaxed_ = false;
  std::map<NodeId, Way> ways_;
};

std::unique_ptr<Courier> SeatCouriers::for_lookup() { return std::make_unique<Split>(*this, true); }

std::unique_ptr<Courier> SeatCouriers::for_publication() {
  return std::make_unique<Split>(*this, false);
}

std::unique_ptr<Courier> SeatCouriers::take(const NodeId& directory) {
  const auto kept = kept_.extract(directory);
  return kept ? std::move(kept.mapped()) : source_();
}

void SeatCouriers::keep(const NodeId& directory, std::unique_ptr<Courier> courier) {
  kept_[directory] = std::move(courier);
  if (!expiry_.running()) expiry_.start(kKeptFor, [this] { kept_.clear(); });
}

}  // namespace lh
