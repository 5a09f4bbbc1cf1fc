#include "door/pump.h"

#include <utility>

namespace lh {
namespace {

using enum Splice::End;

constexpr std::size_t kBlock = std::size_t{64} << 10;

}  // namespace

Pump::Pump(Scheduler& scheduler, std::unique_ptr<Pipe> near, std::unique_ptr<Pipe> far)
    : sources_{Source{std::move(near)}, Source{std::move(far)}},
      splice_(
          scheduler, [this] { settle(); }, kNear) {
  splice_.attach(kNear, *sources_[kNear].pipe, Splice::Confirms::kArrival);
  splice_.attach(kFar, *sources_[kFar].pipe);
  start(kNear);
}

void Pump::open() { start(kFar); }

void Pump::start(End from) {
  sources_.at(from).pipe->when_reset([this, from] {
    splice_.notice_reset(from);
    settle();
  });
  sources_.at(Splice::other(from)).pipe->when_writable([this, from] { pump(from); });
}

Outflow Pump::wind_up(End from) {
  Pipe& reader = *sources_.at(Splice::other(from)).pipe;
  if (splice_.is_broken(from) || splice_.is_broken(Splice::other(from)) ||
      splice_.awaits_receipt(from) || reader.delivery() != Delivery::kDone) {
    return Outflow::kAwaitsReader;
  }
  if (!splice_.receiving(from).is<receiving::Done>()) {
    return sources_.at(from).is_quiet ? Outflow::kAwaitsWriter : Outflow::kAwaitsReader;
  }
  reader.finish();
  return Outflow::kDelivered;
}

std::optional<Pump::Rest> Pump::rest_from(End from, std::size_t most) {
  Source& source = sources_.at(from);
  if (splice_.is_broken(Splice::other(from))) return std::nullopt;
  if (splice_.receiving(from).is<receiving::Done>()) return Rest{source.held, true};
  // While it waits for the source, it would not notice bytes that are taken here.
  if (source.is_quiet) return Rest{source.held};
  for (ByteArray<kBlock> block{}; source.held.size() <= most;) {
    const Transfer got = source.pipe->read(block);
    if (got.status != Transfer::kDone)
      return Rest{source.held, got.status == Transfer::kEnded && !splice_.is_broken(from)};
    append(source.held, ByteSpan(block).first(got.size));
  }
  return std::nullopt;
}

// One block for each turn of the loop, so that no stream starves another.
void Pump::pump(End from) {
  if (sources_.at(from).held.empty()) fill(from);
  if (!sources_.at(from).held.empty()) flush(from);
  settle();
}

void Pump::fill(End from) {
  Source& source = sources_.at(from);
  // Filled before it is read. The compiler would otherwise zero it for every block.
  ByteArray<kBlock> block __attribute__((uninitialized));  // NOLINT(*-member-init)
  const Transfer got = source.pipe->read(block);
  source.is_quiet = got.status == Transfer::kWouldBlock;
  switch (got.status) {
    case Transfer::kDone:
      return append(source.held, ByteSpan(block).first(got.size));
    case Transfer::kWouldBlock:
      return source.pipe->when_readable([this, from] { pump(from); });
    case Transfer::kEnded:
      splice_.take_end(from);
      return splice_.drain(from);
    case Transfer::kFailed:
      return splice_.take_cut(from);
  }
}

void Pump::flush(End from) {
  const auto again = [this, from] { pump(from); };
  const End to = Splice::other(from);
  Source& source = sources_.at(from);
  Pipe& sink = *sources_.at(to).pipe;
  const Transfer sent =
      splice_.is_broken(to) ? Transfer{Transfer::kFailed} : sink.write(source.held);
  if (sent.status == Transfer::kFailed) {
    splice_.take_reset(to);
    // Receipts may be behind these bytes.
    splice_.dropped(from, std::exchange(source.held, {}).size());
    return source.pipe->when_readable(again);
  }
  const auto first = source.held.begin();
  source.held.erase(first, first + static_cast<std::ptrdiff_t>(sent.size));
  if (sent.size > 0) splice_.moved(from, sent.size);
  sink.when_writable(again);
}

void Pump::settle() {
  if (receipt_wait && splice_.is_broken(kNear))
    splice_.limit_receipt_wait(kNear, receipt_wait(splice_.dropped(kFar)));
  const Splice::Outcome outcome = splice_.settle();
  if (outcome == Splice::Outcome::kOpen) return;
  on_ended(outcome == Splice::Outcome::kClean || sources_[kNear].pipe->misses_nothing());
}

}  // namespace lh
