# A visitor for Windows: lanternhouse.exe and lanternhouse.dll. The build for Linux checks what each
# layer may include, so here they are one library.
add_compile_options(-Wall -Wextra -Wno-missing-field-initializers -fstack-protector-strong
                    -ftrivial-auto-var-init=zero)
# Windows 10, version 1703, which has SIO_TCP_INFO.
add_compile_definitions(_WIN32_WINNT=0x0A00 NTDDI_VERSION=0x0A000003 WIN32_LEAN_AND_MEAN NOMINMAX
                        NOGDI)
add_compile_definitions(_GLIBCXX_ASSERTIONS LH_VERSION="${PROJECT_VERSION}" SODIUM_STATIC
                        SPDLOG_FMT_EXTERNAL [[SPDLOG_EOL="\n"]] BOOST_ASIO_HAS_STD_INVOKE_RESULT)
set(CMAKE_CXX_FLAGS_RELEASE -O2)
set(src ${PROJECT_SOURCE_DIR}/src)
include_directories(${src})

# Debian's headers serve every system, but lie among Linux's own.
set(headers ${PROJECT_BINARY_DIR}/headers)
file(MAKE_DIRECTORY ${headers})
foreach(name boost CLI fmt nlohmann spdlog toml++)
  file(CREATE_LINK /usr/include/${name} ${headers}/${name} SYMBOLIC)
endforeach()
include_directories(SYSTEM ${headers} ${src}/windows/include)

foreach(name openssl libsodium libuv)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS scripts/${name})
  execute_process(COMMAND ${PROJECT_SOURCE_DIR}/scripts/${name} ${LH_HOST} OUTPUT_VARIABLE ${name}
                  OUTPUT_STRIP_TRAILING_WHITESPACE COMMAND_ERROR_IS_FATAL ANY)
  include_directories(SYSTEM ${${name}}/include)
endforeach()
include(cmake/Precompiled.cmake)

# sources(VARIABLE PATTERN... [EXCEPT NAME...]), both without src/ and .cpp.
function(sources variable)
  cmake_parse_arguments(PARSE_ARGV 1 arg "" "" EXCEPT)
  foreach(list arg_UNPARSED_ARGUMENTS arg_EXCEPT)
    list(TRANSFORM ${list} REPLACE ".+" "${src}/\\0.cpp")
  endforeach()
  file(GLOB found CONFIGURE_DEPENDS ${arg_UNPARSED_ARGUMENTS})
  list(REMOVE_ITEM found ${arg_EXCEPT})
  set(${variable} ${found} PARENT_SCOPE)
endfunction()

# src/windows stands in for src/linux, and for these exceptions.
sources(shared base/* crypto/* runtime/* system/* wire/* roster/* link/* feed/* guard/* circuit/*
        directory/* session/* http/* names/* proxy/* client/* config/* control/* access/* door/*
        node/* windows/*
  EXCEPT base/files base/naming crypto/ocb_x86 runtime/own_user access/transport_process
         door/answer_finisher node/extra_loops node/hosting)
add_library(visitor STATIC ${shared})
set_source_files_properties(${src}/crypto/wiped_heap.cpp PROPERTIES SKIP_PRECOMPILE_HEADERS ON
    COMPILE_OPTIONS "-include;sodium.h;-Dexplicit_bzero=sodium_memzero;-Dmalloc_usable_size=_msize")
# See src/windows/win32.cpp.
set(decode _ZNKSt7codecvtIwciE5do_inERiPKcS3_RS3_PwS5_RS5_)
set_source_files_properties(${src}/windows/win32.cpp PROPERTIES SKIP_PRECOMPILE_HEADERS ON
    COMPILE_DEFINITIONS LH_DECODE="${decode}")
target_link_options(visitor INTERFACE -static -Wl,--wrap=${decode},--undefined=__wrap_${decode}
                    -Wl,--stack=8388608,--no-insert-timestamp)
target_link_libraries(visitor INTERFACE
    ${openssl}/lib/libcrypto.a ${libsodium}/lib/libsodium.a ${libuv}/lib/libuv.a
    bcrypt dbghelp iphlpapi psapi ssp userenv ws2_32)

sources(commands windows/program/* launcher/* keys/signing_keys sandbox/browser_settings
        cli/access_options cli/browse cli/check cli/client cli/client_key cli/dispatch cli/fetch
        cli/flags cli/manual cli/name_commands cli/fallbacks_command cli/request_command cli/running
        cli/sleep_commands cli/status
        daemon/daemon daemon/disk_probe daemon/door_server daemon/line_writer daemon/name_control
        daemon/setting_values daemon/sleep daemon/visiting)
add_executable(lanternhouse ${commands})
target_link_options(lanternhouse PRIVATE -municode)

add_executable(start WIN32 ${src}/windows/start/main.cpp)

sources(library capi/* windows/library/* EXCEPT capi/engine_hosting capi/listening)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${src}/capi/lanternhouse.h)
file(READ ${src}/capi/lanternhouse.h header)
string(REGEX MATCHALL "lh_[a-z_]+\\(" exports "${header}")
string(REGEX REPLACE "\\(;?" "\n" exports "${exports}")
file(CONFIGURE OUTPUT exports.def CONTENT "EXPORTS\n${exports}")
add_library(shared_library SHARED ${library} ${PROJECT_BINARY_DIR}/exports.def)
target_link_options(shared_library PRIVATE -Wl,--wrap=atexit)
set_target_properties(shared_library PROPERTIES OUTPUT_NAME lanternhouse PREFIX "" DEFINE_SYMBOL "")

add_executable(stand_in tests/windows/stand_in.cpp)
target_link_libraries(stand_in PRIVATE shared_library ssp ws2_32 -municode -static)

target_precompile_headers(visitor REUSE_FROM standard_headers)
foreach(target lanternhouse start shared_library)
  target_precompile_headers(${target} REUSE_FROM standard_headers)
  target_link_libraries(${target} PRIVATE visitor)
endforeach()
