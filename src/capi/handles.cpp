#include "capi/handles.h"

#include <pthread.h>

#include <set>

namespace lh::capi::handles {
namespace {

struct Table {
  std::mutex mutex;
  std::unordered_map<Id, std::shared_ptr<Object>> objects;
  std::set<const Hub*> nodes;
  Id last = 0;
  // The nodes' threads are gone, and may have left locks held.
  bool orphaned = false;
};

// It is never destroyed, so that a process can exit with nodes open.
Table& table() {
  static Table* const kTable = [] {
    pthread_atfork([] { table().mutex.lock(); }, [] { table().mutex.unlock(); },
                   [] {
                     table().orphaned = !table().nodes.empty();
                     table().mutex.unlock();
                   });
    return new Table;
  }();
  return *kTable;
}

std::unique_lock<std::mutex> lock_table() {
  std::unique_lock lock(table().mutex);
  if (table().orphaned) throw UsageError("this process was forked from one that had a node");
  return lock;
}

Id insert(const std::shared_ptr<Object>& object, lh_event (*event)(Id)) {
  const Id id = ++table().last;
  table().objects[id] = object;
  object->set_handle(id, event(id));
  return id;
}

auto locate(Id id, const std::type_info& kind) {
  if (id == 0 || id > table().last) throw UsageError("that is not a handle");
  const auto found = table().objects.find(id);
  if (found == table().objects.end()) throw Problem(LH_CLOSED, "the handle has been closed");
  if (const Object& object = *found->second; typeid(object) != kind)
    throw UsageError("that is another kind of handle");
  return found;
}

}  // namespace

Id add(const std::shared_ptr<Object>& object, lh_event (*event)(Id)) {
  if (const auto lock = lock_table(); table().nodes.contains(object->hub().get()))
    return insert(object, event);
  object->abandon();
  throw Problem(LH_CLOSED, "the node has been closed");
}

Id add_node(const std::function<std::shared_ptr<Object>()>& start) {
  lock_table();
  const auto node = start();
  const auto lock = lock_table();
  table().nodes.insert(node->hub().get());
  return insert(node, [](Id /*id*/) { return lh_event{}; });
}

std::shared_ptr<Object> find(Id id, const std::type_info& kind) {
  const auto lock = lock_table();
  return locate(id, kind)->second;
}

std::shared_ptr<Object> take(Id id, const std::type_info& kind) {
  const auto lock = lock_table();
  return table().objects.extract(locate(id, kind)).mapped();
}

void abandon_all(const Hub& hub) {
  std::vector<std::shared_ptr<Object>> left;
  auto lock = lock_table();
  table().nodes.erase(&hub);
  std::erase_if(table().objects, [&](const auto& entry) {
    return entry.second->hub().get() == &hub && left.emplace_back(entry.second);
  });
  lock.unlock();
  for (const auto& object : left) object->abandon();
}

}  // namespace lh::capi::handles
