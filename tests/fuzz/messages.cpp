// Every message, seeded with each of its kinds and an unknown extension; and lists of extensions.
#include "support/every_message.h"
// It must come first.
#include "base/error.h"
#include "fuzz.h"

namespace lh::fuzz {
namespace {

void messages(Input input) {
  const auto& all = wire::every_message();
  const auto chosen = static_cast<int>(input.byte() % all.size());
  const Bytes bytes = copy_of(input.rest());
  const auto again = std::next(all.begin(), chosen)->second.recode(bytes);
  require(!again || again == bytes, "a message is kept as it came");
}

std::vector<Script> message_seeds() {
  std::vector<Script> seeds;
  std::uint8_t at = 0;
  for (const auto& [name, type] : wire::every_message()) {
    for (const auto& sample : type.samples())
      seeds.push_back(Script().bytes({at}).raw(sample.bytes));
    ++at;
  }
  return seeds;
}

// By number: whether it may be ignored, and its value.
using Model = std::map<unsigned, std::pair<bool, Bytes>>;

Model model_of(const wire::UncheckedExtensions& list) {
  Model model;
  for (const wire::ExtensionTag tag : list.tags()) {
    const auto bits = static_cast<unsigned>(tag);
    require(model.empty() || model.rbegin()->first < bits / 2, "numbers ascend");
    model[bits / 2] = {bits % 2 == 1, copy_of(list.find(tag).value())};
  }
  require(model.size() <= wire::kMostExtensions, "a list is bounded");
  return model;
}

void extensions(Input input) {
  auto list = wire::decode<wire::UncheckedExtensions>(input.piece());
  if (!list) return;
  Model model = model_of(*list);
  while (!input.empty()) {
    const std::uint8_t bits = input.byte();
    const ByteSpan value = input.piece();
    try {
      list->set(wire::ExtensionTag{bits}, value);
      model[bits / 2] = {bits % 2 == 1, copy_of(value)};
    } catch (const Error&) {
      require(model_of(*list) == model, "a refused extension changes nothing");
    }
  }
  const Bytes bytes = wire::encode(*list);
  require(model_of(wire::decode<wire::UncheckedExtensions>(bytes).value()) == model,
          "a list reads back");
  const bool ignorable = std::ranges::all_of(model, [](const auto& it) { return it.second.first; });
  require(wire::decode<wire::Extensions<>>(bytes).has_value() == ignorable,
          "only what may be ignored is");
}

std::vector<Script> extension_seeds() {
  return {Script().message(wire::greased()).bytes({3}).piece(Bytes(4080)).bytes({4}).piece({})};
}

}  // namespace

Part message_part() { return {messages, message_seeds}; }
Part extension_part() { return {extensions, extension_seeds}; }

}  // namespace lh::fuzz
