#include "names/near_miss.h"

#include <algorithm>
#include <numeric>
#include <vector>

#include "crypto/suffix.h"

namespace lh {
namespace {

constexpr std::string_view kEnding = kLanternSuffix.substr(1);
constexpr std::string_view kLettersAndDigits = "abcdefghijklmnopqrstuvwxyz0123456789";
constexpr std::size_t kHalfAnAddress = 28;
// Two letters that are swapped count as two.
constexpr std::size_t kMostSlips = 2;

// Levenshtein's distance.
std::size_t slips_between(std::string_view typed, std::string_view meant) {
  std::vector<std::size_t> row(meant.size() + 1);
  std::iota(row.begin(), row.end(), 0);
  for (const char letter : typed) {
    std::size_t diagonal = row[0]++;
    for (std::size_t i = 1; i < row.size(); ++i) {
      const std::size_t replaced = diagonal + (letter == meant[i - 1] ? 0 : 1);
      diagonal = row[i];
      row[i] = std::min({replaced, row[i] + 1, row[i - 1] + 1});
    }
  }
  return row.back();
}

}  // namespace

bool is_near_miss(std::string_view host) {
  const std::string lower = lower_case(host);
  std::vector<std::string_view> words;
  for (std::string_view rest = lower; !rest.empty();) {
    const std::size_t end = std::min(rest.find_first_not_of(kLettersAndDigits), rest.size());
    if (end > 0) words.push_back(rest.substr(0, end));
    rest.remove_prefix(std::min(end + 1, rest.size()));
  }
  if (std::ranges::any_of(words, [](auto word) { return word.size() >= kHalfAnAddress; }))
    return true;
  // An ending follows something.
  if (words.size() < 2) return false;
  return std::find(words.begin() + 1, words.end(), kEnding) != words.end() ||
         slips_between(words.back(), kEnding) <= kMostSlips;
}

}  // namespace lh
