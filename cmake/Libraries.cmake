# Everything but the C library is linked statically or used as headers, so that the binary can be
# copied to a bare machine.
find_package(Threads REQUIRED)

function(static_library target archive)
  find_library(${target}_ARCHIVE ${archive} REQUIRED)
  add_library(${target} STATIC IMPORTED)
  set_target_properties(${target} PROPERTIES IMPORTED_LOCATION ${${target}_ARCHIVE})
endfunction()

static_library(sodium libsodium.a)
static_library(libcrypto libcrypto.a)
static_library(lmdb liblmdb.a)
static_library(http_parser libhttp_parser.a)
# For Argon2id, and on x86-64 for AES-OCB.
static_library(gcrypt libgcrypt.a)
static_library(gpg_error libgpg-error.a)
target_link_libraries(gcrypt INTERFACE gpg_error)

# Intel's AES-GCM exists only for x86-64. Its header aligns key schedules only if LINUX is defined.
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  static_library(ipsec_mb libIPSec_MB.a)
  set_source_files_properties(src/crypto/gcm_x86.cpp PROPERTIES COMPILE_DEFINITIONS LINUX)
else()
  add_library(ipsec_mb INTERFACE)
endif()

# Debian ships fmt and spdlog only as shared libraries, but their headers hold all the code.
# src/base/fmt.cpp and src/base/log.cpp compile it.
add_library(text INTERFACE)
target_compile_definitions(text INTERFACE SPDLOG_FMT_EXTERNAL)
