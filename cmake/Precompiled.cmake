# The standard headers take a third of the time to compile a typical file, and CI builds twice.
set(standard_headers
    <algorithm> <array> <chrono> <deque> <filesystem> <functional> <list> <map> <memory> <optional>
    <set> <span> <string> <unordered_map> <unordered_set> <variant> <vector>)

# Makes a target whose compiled headers others can take with REUSE_FROM.
function(precompile name)
  file(CONFIGURE OUTPUT ${PROJECT_BINARY_DIR}/empty.cpp CONTENT "")
  add_library(${name} STATIC ${PROJECT_BINARY_DIR}/empty.cpp)
  target_precompile_headers(${name} PRIVATE ${standard_headers} ${ARGN})
endfunction()

precompile(standard_headers)
