# The toolchain for Windows, from Debian's g++-mingw-w64-x86-64-posix. scripts/windows uses it.
set(CMAKE_SYSTEM_NAME Windows)
set(CMAKE_SYSTEM_PROCESSOR x86_64)
set(LH_HOST x86_64-w64-mingw32)
set(CMAKE_CXX_COMPILER ${LH_HOST}-g++-posix)
