#include "wire/extensions.h"

#include <functional>
#include <utility>

#include "base/error.h"

namespace lh::wire {
namespace {

struct Extension {
  ExtensionTag tag{};
  ByteSpan value;
  LH_FIELDS(tag, value)
};

unsigned number_of(ExtensionTag tag) { return static_cast<unsigned>(tag) >> 1; }
bool is_ignorable(ExtensionTag tag) { return (static_cast<unsigned>(tag) & 1) != 0; }

// Whether `encoded` holds only whole extensions, and `accept` took each.
template <class Accept>
bool each_of(std::string_view encoded, Accept accept) {
  for (Reader reader(bytes_of(encoded)); !reader.rest().empty();) {
    Extension extension;
    if (!reader.get(extension) || !accept(extension)) return false;
  }
  return true;
}

bool is_sorted_and_bounded(std::string_view encoded) {
  unsigned last = 0;
  std::size_t count = 0;
  return encoded.size() <= kMostExtensionBytes && each_of(encoded, [&](const Extension& next) {
           const unsigned number = number_of(next.tag);
           return std::exchange(last, number) < number && ++count <= kMostExtensions;
         });
}

}  // namespace

void UncheckedExtensions::set(ExtensionTag tag, ByteSpan value) {
  Writer writer;
  const auto copy_those = [&](auto compare) {
    each_of(encoded_, [&](const Extension& held) {
      if (compare(number_of(held.tag), number_of(tag))) writer.put(held);
      return true;
    });
  };
  copy_those(std::less());
  writer.put(Extension{tag, value});
  copy_those(std::greater());
  const Bytes encoded = std::move(writer).finish();
  if (!is_sorted_and_bounded(text_of(encoded))) throw Error("an extension is out of bounds");
  encoded_ = text_of(encoded);
}

std::optional<ByteSpan> UncheckedExtensions::find(ExtensionTag tag) const {
  std::optional<ByteSpan> found;
  each_of(encoded_, [&](const Extension& held) {
    if (held.tag == tag) found = held.value;
    return !found;
  });
  return found;
}

std::vector<ExtensionTag> UncheckedExtensions::tags() const {
  std::vector<ExtensionTag> tags;
  each_of(encoded_, [&](const Extension& held) {
    tags.push_back(held.tag);
    return true;
  });
  return tags;
}

bool UncheckedExtensions::understood(std::initializer_list<ExtensionTag> known) const {
  return each_of(encoded_, [&](const Extension& held) {
    return is_ignorable(held.tag) || std::ranges::find(known, held.tag) != known.end();
  });
}

void UncheckedExtensions::write_to(Writer& writer) const { writer.put(encoded_); }

bool UncheckedExtensions::read_from(Reader& reader) {
  ByteSpan encoded;
  if (!reader.get(encoded) || !is_sorted_and_bounded(text_of(encoded))) return false;
  encoded_ = text_of(encoded);
  return true;
}

}  // namespace lh::wire
