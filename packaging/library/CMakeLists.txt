# The library, its header, the Python package, and what pkg-config and CMake find them by.
include(CMakePackageConfigHelpers)
set(made ${CMAKE_CURRENT_BINARY_DIR})
set(for_cmake ${CMAKE_INSTALL_LIBDIR}/cmake/Lanternhouse)

install(TARGETS shared_library EXPORT LanternhouseConfig
        INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
install(FILES ../../src/capi/lanternhouse.h TYPE INCLUDE)
install(DIRECTORY ../../python/lanternhouse DESTINATION lib/python3/dist-packages
        PATTERN __pycache__ EXCLUDE)

install(EXPORT LanternhouseConfig NAMESPACE Lanternhouse:: DESTINATION ${for_cmake})
write_basic_package_version_file(LanternhouseConfigVersion.cmake COMPATIBILITY SameMajorVersion)
install(FILES ${made}/LanternhouseConfigVersion.cmake DESTINATION ${for_cmake})

file(RELATIVE_PATH headers_from_library ${CMAKE_INSTALL_FULL_LIBDIR} ${CMAKE_INSTALL_FULL_INCLUDEDIR})
configure_file(lanternhouse.pc.in lanternhouse.pc @ONLY)
install(FILES ${made}/lanternhouse.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig)
