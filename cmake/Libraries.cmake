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
  execute_process(COMMAND ${PROJECT_SOURCE_DIR}/scripts/openssl ${LH_HOST} OUTPUT_VARIABLE openssl
                  OUTPUT_STRIP_TRAILING_WHITESPACE COMMAND_ERROR_IS_FATAL ANY)
endif()
find_library(openssl_archive libcrypto.a PATHS ${openssl} PATH_SUFFIXES lib lib64
             NO_DEFAULT_PATH NO_CACHE REQUIRED)
add_library(libcrypto STATIC IMPORTED)
set_target_properties(libcrypto PROPERTIES IMPORTED_LOCATION ${openssl_archive}
                      INTERFACE_INCLUDE_DIRECTORIES ${openssl}/include)

set(LH_AWS_LC "" CACHE STRING "The prefix of a static AWS-LC with renamed symbols, or OFF for none")
set(aws_lc "${LH_AWS_LC}")
if(aws_lc STREQUAL "")
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS scripts/aws-lc)
  execute_process(COMMAND ${PROJECT_SOURCE_DIR}/scripts/aws-lc ${LH_HOST} OUTPUT_VARIABLE aws_lc
                  OUTPUT_STRIP_TRAILING_WHITESPACE)
  if(NOT aws_lc)
    message(WARNING "AWS-LC could not be built, so handshakes will use libsodium and OpenSSL, "
                    "which are slower. -DLH_AWS_LC=OFF stops these attempts.")
  endif()
endif()
add_library(aws_lc INTERFACE)
if(aws_lc)
  find_library(aws_lc_archive libcrypto.a PATHS ${aws_lc} PATH_SUFFIXES lib lib64
               NO_DEFAULT_PATH NO_CACHE REQUIRED)
  target_link_libraries(aws_lc INTERFACE ${aws_lc_archive})
endif()

# For the targets of the calling folder. Its headers have the names of OpenSSL's, so only the files
# that call it may see them.
function(use_aws_lc)
  if(aws_lc)
    set(crypto ${PROJECT_SOURCE_DIR}/src/crypto)
    set_source_files_properties(
        ${crypto}/dh.cpp ${crypto}/gcm_aws_lc.cpp ${crypto}/kem_aws_lc.cpp ${crypto}/kem_openssl.cpp
        PROPERTIES INCLUDE_DIRECTORIES ${aws_lc}/include COMPILE_DEFINITIONS LH_AWS_LC
        SKIP_PRECOMPILE_HEADERS ON)
  endif()
endfunction()
use_aws_lc()

# Debian ships fmt and spdlog only as shared libraries, but their headers hold all the code.
# src/base/fmt.cpp and src/base/log.cpp compile it.
add_library(text INTERFACE)
target_compile_definitions(text INTERFACE SPDLOG_FMT_EXTERNAL)
