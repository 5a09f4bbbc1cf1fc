#include "door/borrowed_numbers.h"

#include <nlohmann/json.hpp>

#include "base/error.h"
#include "base/log.h"
#include "door/addresses.h"

namespace lh {
namespace {

// For the client's disk.
constexpr Duration kPatience = 20s;

}  // namespace

std::optional<std::uint32_t> BorrowedNumbers::next() {
  if (left_ == 0) {
    if (!question_) ask();
    return std::nullopt;
  }
  --left_;
  return next_++;
}

void BorrowedNumbers::ask() {
  const Json request{{"command", "address-numbers"}, {"count", batch_}};
  question_.emplace(loop_, state_, request, kPatience).on_answer = [this](const Json& answer) {
    answered(answer);
  };
}

void BorrowedNumbers::answered(const Json& answer) {
  if (!answer.contains("first")) {
    if (!std::exchange(warned_, true)) {
      log::warning("new names wait for the client: {}", answer.value("message", ""));
    }
    if (answer.value("error", "") == "not_running" || question_->was_cut())
      return question_->ask_again();
    question_.reset();
    return on_none();
  }
  next_ = answer["first"].get<std::uint32_t>();
  left_ = std::exchange(batch_, std::min(2 * batch_, kMostAtOnce));
  warned_ = false;
  question_.reset();
  on_more();
}

}  // namespace lh
