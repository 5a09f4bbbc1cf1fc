# `cpack -D CPACK_NETWORK=FILE` builds that network into one package. The build folder keeps no
# trace of it, so the next package cannot have it by mistake.
if(CPACK_NETWORK)
  set(CPACK_PRE_BUILD_SCRIPTS ${CMAKE_CURRENT_LIST_DIR}/install.cmake)
  list(APPEND CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${CMAKE_CURRENT_LIST_DIR}/conffiles)
  # It is the one download of a user with no terminal.
  set(CPACK_DEBIAN_PACKAGE_RECOMMENDS "firefox-esr | chromium, zenity")
endif()
