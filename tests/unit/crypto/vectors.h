#pragma once

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "base/files.h"
#include "base/json.h"

namespace lh {

// Null if the published vectors are not beside this checkout.
inline Json read_vectors(std::string_view name) {
  const auto content = read_file(Path(LH_VECTORS) / name);
  return content ? Json::parse(*content) : Json();
}

inline Bytes unhex(const std::string& text) {
  Bytes bytes(text.size() / 2);
  EXPECT_TRUE(from_hex(text, bytes));
  return bytes;
}

template <class T>
T unhex_as(const std::string& text) {
  return parse_hex<T>(text).value();
}

}  // namespace lh
