find_package(GTest REQUIRED)
find_library(RAPIDCHECK_ARCHIVE librapidcheck.a REQUIRED)

# GCC's sanitizers then compile the tests' own code in half the time.
if(LH_SANITIZE AND CMAKE_CXX_COMPILER_ID STREQUAL GNU)
  add_compile_options(-Og)
endif()

precompile(test_headers <gtest/gtest.h>)
target_link_libraries(test_headers PRIVATE GTest::gtest)

# Makes build/tests/<name>_test, which tests the library of that name.
function(test_program name folder)
  file(GLOB sources CONFIGURE_DEPENDS ${folder}/*.cpp)
  add_executable(${name}_test ${sources})
  target_include_directories(${name}_test PRIVATE ${CMAKE_CURRENT_SOURCE_DIR})
  target_link_libraries(${name}_test PRIVATE ${name} linux GTest::gmock_main ${RAPIDCHECK_ARCHIVE})
  target_precompile_headers(${name}_test REUSE_FROM test_headers)
  # As many shards as it has files, so that no program keeps one core busy long after the rest.
  list(LENGTH sources shards)
  math(EXPR last "${shards} - 1")
  foreach(shard RANGE ${last})
    add_test(NAME ${name}.${shard} COMMAND ${name}_test
             --gtest_output=xml:${PROJECT_BINARY_DIR}/reports/${name}.${shard}.xml)
    set_tests_properties(${name}.${shard} PROPERTIES
        ENVIRONMENT "GTEST_TOTAL_SHARDS=${shards};GTEST_SHARD_INDEX=${shard}")
  endforeach()
endfunction()

file(GLOB layers CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR}/unit unit/*)
foreach(name ${layers})
  test_program(${name} unit/${name})
endforeach()
test_program(simulate simulation)

# Lets a test watch every courier that Origin::courier makes.
set(courier
  _ZN2lh6Origin7courierENS_6ColourESt8functionIFSt10unique_ptrINS_7CircuitESt14default_deleteIS4_EERKNS_6TaggedINS_8NodeRoleELm32EEEEE)
set_source_files_properties(simulation/host_couriers_test.cpp PROPERTIES
  COMPILE_DEFINITIONS LH_COURIER="${courier}" SKIP_PRECOMPILE_HEADERS ON)
target_link_options(simulate_test PRIVATE -Wl,--wrap=${courier})
# And found a network as an earlier release did.
set(motion
  _ZN2lh14default_motionERKNS_11RosterStateENS_12ParameterKeyENSt6chrono10time_pointINS4_3_V212system_clockENS4_8durationIlSt5ratioILl1ELl1000EEEEEE)
set_source_files_properties(simulation/earlier_founders.cpp PROPERTIES
  COMPILE_DEFINITIONS LH_DEFAULT_MOTION="${motion}" SKIP_PRECOMPILE_HEADERS ON)
target_link_options(simulate_test PRIVATE -Wl,--wrap=${motion})

# The key agreements of a build that has no AWS-LC. These objects take the place of the layer's.
add_executable(crypto_fallback_test unit/crypto/dh_test.cpp unit/crypto/kem_test.cpp
               ../src/crypto/dh.cpp ../src/crypto/kem_openssl.cpp)
target_link_libraries(crypto_fallback_test PRIVATE crypto GTest::gtest_main)
set_target_properties(crypto_fallback_test PROPERTIES EXPORT_COMPILE_COMMANDS OFF)
add_test(NAME crypto_fallback COMMAND crypto_fallback_test
         --gtest_output=xml:${PROJECT_BINARY_DIR}/reports/crypto_fallback.xml)

target_compile_definitions(crypto_test PRIVATE LH_VECTORS="${PROJECT_SOURCE_DIR}/../shared/vectors")
target_compile_definitions(wire_test PRIVATE LH_GOLDEN="${CMAKE_CURRENT_SOURCE_DIR}/unit/wire/golden.txt")
# Seats are marked by the real rules.
target_link_libraries(directory_test PRIVATE authority dirstore)
target_link_options(directory_test PRIVATE -Wl,--wrap=crypto_sign_verify_detached
                    -Wl,--wrap=crypto_sign_detached -Wl,--wrap=crypto_sign_seed_keypair
                    -Wl,--wrap=crypto_scalarmult_ed25519_noclamp)
# Admission is tested against the real introduction point.
target_link_libraries(intro_test PRIVATE relay)
target_link_libraries(service_test PRIVATE relay)
# Replicas are tested with the numbers that a host gives its loops.
target_link_libraries(replica_test PRIVATE service)
# And an introduction through real relays.
target_link_libraries(relay_test PRIVATE client)
# Callers on loopback can pass for public ones.
target_link_options(relay_test PRIVATE -Wl,--wrap=getpeername)

# Makes build/tests/<name>: the whole program and the folder's sources, to which the linker diverts
# each call in the list of NAME=SYMBOL. They have the symbol as LH_<NAME>.
function(altered_program name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_executable(${name} ${PROJECT_SOURCE_DIR}/src/main.cpp ${sources})
  target_link_libraries(${name} PRIVATE cli)
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
  foreach(pair ${ARGN})
    string(REGEX MATCH "(.*)=(.*)" _ ${pair})
    target_compile_definitions(${name} PRIVATE LH_${CMAKE_MATCH_1}="${CMAKE_MATCH_2}")
    target_link_options(${name} PRIVATE -Wl,--wrap=${CMAKE_MATCH_2})
  endforeach()
endfunction()

add_subdirectory(library)
add_subdirectory(relays)
add_subdirectory(next next.dir)

# Never built: it tells clang-tidy how the fuzzers compile.
file(GLOB sources CONFIGURE_DEPENDS fuzz/*.cpp)
add_library(fuzz_sources OBJECT EXCLUDE_FROM_ALL ${sources})
target_include_directories(fuzz_sources PRIVATE ${CMAKE_CURRENT_SOURCE_DIR})
target_compile_options(fuzz_sources PRIVATE -fno-access-control)
target_link_libraries(fuzz_sources PRIVATE cli)

# With the include path of `session`, a layer below it is found and one beside it is not.
set(include_from_session ${CMAKE_CXX_COMPILER} -std=c++20 -xc++ -E /dev/null -o /dev/null
    "-I$<JOIN:$<TARGET_PROPERTY:session,INCLUDE_DIRECTORIES>,$<SEMICOLON>-I>" -include)
add_test(NAME layer_below COMMAND ${include_from_session} runtime/loop.h COMMAND_EXPAND_LISTS)
add_test(NAME layer_beside COMMAND ${include_from_session} directory/lookup.h COMMAND_EXPAND_LISTS)
set_tests_properties(layer_beside PROPERTIES WILL_FAIL ON)

# No stand-in of the simulation can be linked into the product, even with all that it needs.
add_test(NAME stand_ins_stay_out COMMAND ${CMAKE_CXX_COMPILER} -o /dev/null
    $<TARGET_OBJECTS:lanternhouse> "$<FILTER:$<TARGET_OBJECTS:simulate>,INCLUDE,curves|/node>"
    $<TARGET_FILE:cli> $<TARGET_FILE:linux> COMMAND_EXPAND_LISTS)
set_tests_properties(stand_ins_stay_out PROPERTIES
    PASS_REGULAR_EXPRESSION "multiple definition of .lanternhouse_is_real_or_simulated")
