set(LH_SANITIZE "" CACHE STRING "Sanitizers to build with, such as address,undefined")

add_compile_options(-Wall -Wextra -Wno-missing-field-initializers)
add_compile_options(-fstack-protector-strong -fstack-clash-protection)
# The layers go into the shared library too, where nothing may stand in for their functions.
add_compile_options(-fPIC -fno-semantic-interposition)
add_compile_definitions(_GLIBCXX_ASSERTIONS LH_VERSION="${PROJECT_VERSION}")
add_link_options(-Wl,-z,relro,-z,now)
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1")

if(LH_SANITIZE)
  add_compile_options(-O1 -fsanitize=${LH_SANITIZE} -fno-sanitize-recover=all -fno-omit-frame-pointer)
  add_link_options(-fsanitize=${LH_SANITIZE})
  add_compile_definitions(LH_SANITIZED)
  set(CMAKE_CXX_FLAGS_RELEASE "-g1")
  if(CMAKE_CXX_COMPILER_ID STREQUAL GNU)
    # Its sanitizers lead that warning astray.
    add_compile_options(-Wno-maybe-uninitialized)
    # A shared runtime must be loaded first, and some tests preload faketime. And a kernel with wide
    # address randomisation may put a movable program where GCC 12's runtime wants its heap.
    add_link_options(-static-libasan -static-libubsan -no-pie)
  endif()
else()
  add_compile_options(-ftrivial-auto-var-init=zero)
  add_compile_definitions(_FORTIFY_SOURCE=3)
  add_link_options(-static-libstdc++ -static-libgcc)
  # Unused code would count against an idle client's memory.
  add_link_options(-Wl,--gc-sections)
endif()
