# build/liblanternhouse.so, with a C++ runtime and an `operator delete` that only it can see.
get_directory_property(options LINK_OPTIONS)
list(REMOVE_ITEM options -no-pie)
set_directory_properties(PROPERTIES LINK_OPTIONS "${options}")

add_library(shared_library SHARED left_out.cpp)
# Debian's static libgcrypt cannot go in a shared library, so the system's own comes ahead of it.
find_library(SHARED_GCRYPT libgcrypt.so REQUIRED)
target_link_libraries(shared_library PRIVATE -Wl,--no-as-needed ${SHARED_GCRYPT} -Wl,--as-needed
                      $<LINK_LIBRARY:WHOLE_ARCHIVE,capi>)
target_include_directories(shared_library INTERFACE $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/src/capi>)
set(exports ${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
# It stays loaded after dlclose, since threads that have used it run some of its code as they end.
target_link_options(shared_library PRIVATE -Wl,--version-script=${exports} -Wl,-z,nodelete
                    -Wl,--wrap=__cxa_atexit)
# A sanitizer's runtime comes from the program.
if(NOT LH_SANITIZE)
  target_link_options(shared_library PRIVATE -Wl,--no-undefined)
endif()
set_target_properties(shared_library PROPERTIES OUTPUT_NAME lanternhouse EXPORT_NAME lanternhouse SOVERSION 0
    VERSION ${PROJECT_VERSION} LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR} LINK_DEPENDS ${exports})
