# build-fuzz/fuzz holds every target. It lists the sources that it reaches, and does not link the
# layers, because compiling all of them with coverage would take twice as long.
set(src ${PROJECT_SOURCE_DIR}/src)
file(GLOB sources CONFIGURE_DEPENDS *.cpp
  ${src}/base/*.cpp ${src}/crypto/*.cpp ${src}/wire/*.cpp ${src}/roster/*.cpp ${src}/link/*.cpp
  ${src}/linux/*.cpp ${src}/relay/*.cpp ${src}/runtime/*.cpp ${src}/session/*.cpp
  ${src}/system/*.cpp)
list(REMOVE_ITEM sources ${src}/relay/bridge_relay.cpp ${src}/relay/relay.cpp ${src}/session/tunnel.cpp)
foreach(name
    authority/agreement scanner/capacity_steps
    authority/council authority/decide authority/listing authority/old_vote
    authority/recovery authority/rejoin authority/reports circuit/hop_handshake guard/pins
    guard/pins_file config/arguments config/config config/setting control/answer control/control
    dirstore/arc_record dirstore/catch_up dirstore/seat_reading
    directory/descriptor dirstore/directory dirstore/notices dirstore/seal_label
    directory/rings dirstore/seat dirstore/descriptor_store directory/toll feed/enrolment http/html
    http/http_message launcher/pasted_url
    names/near_miss
    names/name names/name_list proxy/address_book proxy/browser_headers proxy/dialect proxy/error_page
    proxy/failure proxy/http_exchange proxy/http_proxy proxy/socks)
  list(APPEND sources ${src}/${name}.cpp)
endforeach()

use_aws_lc()
add_executable(fuzz ${sources})
target_include_directories(fuzz PRIVATE ${src} ${PROJECT_SOURCE_DIR}/tests)
target_compile_options(fuzz PRIVATE -fsanitize=fuzzer-no-link -fno-access-control)
target_link_options(fuzz PRIVATE -fsanitize=fuzzer)
target_link_libraries(fuzz PRIVATE sodium text aws_lc libcrypto gcrypt lmdb Threads::Threads)
target_precompile_headers(fuzz PRIVATE
  <algorithm> <chrono> <deque> <filesystem> <functional> <list> <map> <memory> <optional> <span>
  <unordered_map> <unordered_set> <variant> <vector>)
set_target_properties(fuzz PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
