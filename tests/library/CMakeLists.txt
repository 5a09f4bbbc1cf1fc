# build/tests/library_checks uses the shared library as an application does. It needs a network,
# so tests/e2e/capi/test_library.py runs it.
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(library_checks ${sources})
target_link_libraries(library_checks PRIVATE shared_library GTest::gtest_main)
set_target_properties(library_checks PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
