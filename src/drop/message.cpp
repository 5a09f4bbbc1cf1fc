#include "drop/message.h"

#include <boost/nowide/utf/utf.hpp>
#include <iterator>

namespace lh::drop {
namespace {

namespace utf = boost::nowide::utf;
using Utf8 = utf::utf_traits<char>;

// Unicode has a picture of each of ASCII's control characters, and of no other.
utf::code_point visible(utf::code_point letter) {
  if (letter == '\n' || letter == '\t') return letter;
  if (letter < 0x20) return 0x2400 + letter;
  if (letter == 0x7f) return 0x2421;
  return letter >= 0x80 && letter < 0xa0 ? 0xfffd : letter;
}

}  // namespace

std::optional<std::string> plain_text(std::string_view message) {
  std::string text;
  for (const auto* next = message.begin(); next != message.end();) {
    const utf::code_point letter = Utf8::decode(next, message.end());
    if (letter == utf::illegal || letter == utf::incomplete) return std::nullopt;
    if (letter == '\r' && next != message.end() && *next == '\n') continue;
    Utf8::encode(visible(letter == '\r' ? '\n' : letter), std::back_inserter(text));
  }
  if (!text.ends_with('\n')) text += '\n';
  return text;
}

}  // namespace lh::drop
