# Everything but the C library is linked statically or used as headers, so that the binary can be
# copied to a bare machine.
find_package(Threads REQUIRED)

function(static_library target archive)
  find_library(${target}_ARCHIVE ${archive} REQUIRED)
  add_library(${target} STATIC IMPORTED)
  set_target_properties(${target} PROPERTIES IMPORTED_LOCATION ${${target}_ARCHIVE})
endfunction()

static_library(sodium libsodium.a)
static_library(lmdb liblmdb.a)
static_library(seccomp libseccomp.a)
# For AES-OCB on x86-64.
static_library(gcrypt libgcrypt.a)
static_library(gpg_error libgpg-error.a)
target_link_libraries(gcrypt INTERFACE gpg_error)

set(LH_OPENSSL "" CACHE PATH "The prefix of a static OpenSSL 3.5 or later, if not to build one")
set(openssl ${LH_OPENSSL})
if(NOT openssl)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS scripts/openssl)
  execute_process(COMMAND ${PROJECT_SOURCE_DIR}/scripts/openssl OUTPUT_VARIABLE openssl
                  OUTPUT_STRIP_TRAILING_WHITESPACE COMMAND_ERROR_IS_FATAL ANY)
endif()
find_library(openssl_archive libcrypto.a PATHS ${openssl} PATH_SUFFIXES lib lib64
             NO_DEFAULT_PATH NO_CACHE REQUIRED)
add_library(libcrypto STATIC IMPORTED)
set_target_properties(libcrypto PROPERTIES IMPORTED_LOCATION ${openssl_archive}
                      INTERFACE_INCLUDE_DIRECTORIES ${openssl}/include)

# Debian ships fmt and spdlog only as shared libraries, but their headers hold all the code.
# src/base/fmt.cpp and src/base/log.cpp compile it.
add_library(text INTERFACE)
target_compile_definitions(text INTERFACE SPDLOG_FMT_EXTERNAL)
