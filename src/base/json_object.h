#pragma once

#include <nlohmann/json.hpp>

#include "base/json.h"

// For long answers. An object that outgrows its room copies every member in depth, as `update`
// does.
namespace lh {

inline Json object_with_room(std::size_t members) {
  Json object = Json::object();
  object.get_ref<Json::object_t&>().reserve(members);
  return object;
}

// As `to.update(from)`.
inline void move_members(Json& to, Json from) {
  for (auto& [key, value] : from.get_ref<Json::object_t&>()) to[key] = std::move(value);
}

}  // namespace lh
