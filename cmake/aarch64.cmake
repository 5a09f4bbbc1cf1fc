# The toolchain for arm64 Linux. scripts/package-arm64 unpacks its libraries in build-arm64/root.
set(CMAKE_SYSTEM_NAME Linux)
set(CMAKE_SYSTEM_PROCESSOR aarch64)
set(LH_HOST aarch64-linux-gnu)
set(CMAKE_CXX_COMPILER ${LH_HOST}-g++)
set(CMAKE_CROSSCOMPILING_EMULATOR qemu-aarch64 -L /usr/${LH_HOST})

set(root ${CMAKE_CURRENT_LIST_DIR}/../build-arm64/root)
set(CMAKE_LIBRARY_PATH ${root}/usr/lib/${LH_HOST} ${root}/lib/${LH_HOST})
set(CMAKE_CXX_FLAGS_INIT "-isystem ${root}/usr/include/${LH_HOST}")
