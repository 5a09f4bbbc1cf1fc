#pragma once

#include "base/error.h"
#include "capi/object.h"

// The process's table of handles. A handle is a number that is looked up at each call, so one that
// is stale, made up or of the wrong kind gets an error.
namespace lh::capi::handles {

// `event` makes the object's event from its number. If its node has been closed meanwhile, it
// abandons the object, and throws.
Id add(const std::shared_ptr<Object>& object, lh_event (*event)(Id));
// It does not call `start` in a process that cannot use the library.
Id add_node(const std::function<std::shared_ptr<Object>()>& start);

// These throw if there is none, or it is not of the `kind`.
std::shared_ptr<Object> find(Id id, const std::type_info& kind);
std::shared_ptr<Object> take(Id id, const std::type_info& kind);

// Abandons all objects of a node that has been taken.
void abandon_all(const Hub& hub);

}  // namespace lh::capi::handles
