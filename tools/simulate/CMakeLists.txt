# The stand-ins are linked as objects, so the linker never takes the product's files of the same
# names from their libraries. A function that one of them lacks shows as a multiple definition.
file(GLOB sources CONFIGURE_DEPENDS *.cpp machine/*.cpp stand_ins/*.cpp)
list(FILTER sources EXCLUDE REGEX "/main.cpp$")
add_library(simulate OBJECT ${sources} ../crowd/reader.cpp ../flood/flood.cpp ../flood/ledger.cpp)
target_include_directories(simulate PUBLIC . ../crowd ../flood)
target_link_libraries(simulate PUBLIC authority relay service client)
target_precompile_headers(simulate REUSE_FROM standard_headers)

add_executable(simulate_tool main.cpp)
target_link_libraries(simulate_tool PRIVATE simulate)
set_target_properties(simulate_tool PROPERTIES OUTPUT_NAME simulate
                      RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tools)
