# The stand-ins are linked as objects, so the linker never takes the product's files of the same
# names from their libraries. A function that one of them lacks shows as a multiple definition.
file(GLOB sources CONFIGURE_DEPENDS *.cpp machine/*.cpp stand_ins/*.cpp)
list(FILTER sources EXCLUDE REGEX "/main.cpp$")
add_library(simulate OBJECT ${sources} ../crowd/reader.cpp ../flood/flood.cpp ../flood/ledger.cpp)
target_include_directories(simulate PUBLIC . ../crowd ../flood)
target_link_libraries(simulate PUBLIC authority client linux relay service)
# See hello_copier.h.
set(intro_point
  _ZN2lh10IntroPoint6handleESt4spanIKhLm18446744073709551615EESt10unique_ptrINS_3HopESt14default_deleteIS5_EE)
set_source_files_properties(hello_copier.cpp PROPERTIES
  COMPILE_DEFINITIONS LH_INTRO_POINT="${intro_point}" SKIP_PRECOMPILE_HEADERS ON)
target_link_options(simulate INTERFACE -Wl,--wrap=${intro_point})
target_precompile_headers(simulate REUSE_FROM standard_headers)

add_executable(simulate_tool main.cpp)
target_link_libraries(simulate_tool PRIVATE simulate)
set_target_properties(simulate_tool PROPERTIES OUTPUT_NAME simulate
                      RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tools)
