#include "dirstore/seal_label.h"

#include <utility>

#include "wire/codec.h"

namespace lh {

SealLabel::SealLabel(Medium medium)
    : medium_(std::move(medium)),
      inherited_(parse(medium_.found.value_or(""))),
      wanted_(inherited_),
      written_(inherited_) {}

SealLabel::Reach SealLabel::parse(const std::string& text) {
  ByteArray<sizeof(Reach)> bytes{};
  return from_hex(text, bytes) ? wire::decode<Reach>(bytes).value_or(Reach{}) : Reach{};
}

std::optional<Generation> SealLabel::inherited(Period period) const {
  if (inherited_.generation == 0 || inherited_.period < period) return std::nullopt;
  return inherited_.generation;
}

bool SealLabel::covers(Period period, Generation generation) const {
  return written_.period >= period && written_.generation >= generation;
}

void SealLabel::probe() {
  in_use_ = true;
  write();
}

void SealLabel::raise(Period period, Generation generation) {
  if (!in_use_ || covers(period, generation)) return;
  wanted_ = {std::max(wanted_.period, period), std::max(wanted_.generation, generation)};
  write();
}

void SealLabel::release() {
  if (writing_ || !std::exchange(in_use_, false)) return;
  written_ = wanted_ = inherited_;
  write();
}

void SealLabel::write() {
  if (std::exchange(writing_, true)) return;
  medium_.write(to_hex(wire::encode(wanted_)),
                lifetime_.guard([this, reach = wanted_](const std::optional<std::string>& failure) {
                  writing_ = false;
                  works_ = !failure;
                  if (works_) written_ = reach;
                }));
}

}  // namespace lh
