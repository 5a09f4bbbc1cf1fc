# What `cmake --install` and the .deb hold.
include(GNUInstallDirs)
set(made ${CMAKE_CURRENT_BINARY_DIR})

install(TARGETS lanternhouse)
add_subdirectory(library)
# Laid out as in the source, so that their links work.
install(DIRECTORY ../docs ../examples TYPE DOC PATTERN hello_service.py
        PERMISSIONS OWNER_READ OWNER_WRITE OWNER_EXECUTE GROUP_READ GROUP_EXECUTE WORLD_READ WORLD_EXECUTE)
install(FILES ../README.md ../CHANGELOG.md TYPE DOC)
install(DIRECTORY examples/ DESTINATION ${CMAKE_INSTALL_DOCDIR}/examples)
install(DIRECTORY monitoring DESTINATION ${CMAKE_INSTALL_DATADIR}/lanternhouse)
install(FILES desktop/lanternhouse.desktop DESTINATION share/applications)
install(FILES desktop/lanternhouse.svg DESTINATION share/icons/hicolor/scalable/apps)

# The program writes these itself, with "~" in its defaults for the builder's home.
install(CODE "
  foreach(what manual completion)
    execute_process(
      COMMAND \"${CMAKE_COMMAND}\" -E env --unset=XDG_STATE_HOME --unset=XDG_CONFIG_HOME HOME=~
              ${CMAKE_CROSSCOMPILING_EMULATOR} \"$<TARGET_FILE:lanternhouse>\" --\${what}
      OUTPUT_FILE \"${made}/\${what}\" COMMAND_ERROR_IS_FATAL ANY)
  endforeach()
  execute_process(COMMAND gzip -9nf \"${made}/manual\" COMMAND_ERROR_IS_FATAL ANY)
  execute_process(COMMAND gzip -9nc \"${PROJECT_SOURCE_DIR}/CHANGELOG.md\"
                  OUTPUT_FILE \"${made}/changelog.gz\" COMMAND_ERROR_IS_FATAL ANY)")
install(FILES ${made}/changelog.gz TYPE DOC)
install(FILES ${made}/manual.gz DESTINATION ${CMAKE_INSTALL_MANDIR}/man1 RENAME lanternhouse.1.gz)
install(FILES ${made}/completion DESTINATION share/bash-completion/completions RENAME lanternhouse)

# Not configure_file, which would take systemd's own @ signs for variables.
function(system_unit role command reload ports)
  file(READ systemd/daemon.service.in text)
  foreach(name role command reload ports)
    string(REPLACE @${name}@ "${${name}}" text "${text}")
  endforeach()
  file(WRITE ${made}/lanternhouse-${role}.service "${text}")
  install(FILES ${made}/lanternhouse-${role}.service DESTINATION lib/systemd/system)
endfunction()
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS systemd/daemon.service.in)
# Port 443 is the one that a blocking network is most likely to let through.
system_unit(relay relay "ExecReload=lanternhouse reload --state /var/lib/lanternhouse/relay"
            CAP_NET_BIND_SERVICE)
system_unit(bridge bridge "ExecReload=lanternhouse reload --state /var/lib/lanternhouse/bridge"
            CAP_NET_BIND_SERVICE)
system_unit(client client "" "")
system_unit(authority authority "" CAP_NET_BIND_SERVICE)
# To restart, the host starts its own successor, which names itself as the unit's main process.
system_unit(host serve "NotifyAccess=all
ExecReload=lanternhouse reload --or-restart --state /var/lib/lanternhouse/host" "")
# What it prints would put the name and time of each tip in the journal.
system_unit(receive "receive /var/lib/lanternhouse/receive/inbox --keep-address" "StandardOutput=null
StandardError=journal
ExecReload=lanternhouse reload --state /var/lib/lanternhouse/receive" "")
install(FILES systemd/lanternhouse-client.service DESTINATION lib/systemd/user)
install(FILES systemd/lanternhouse-run@.service DESTINATION lib/systemd/system)
install(FILES systemd/sysusers.conf DESTINATION lib/sysusers.d RENAME lanternhouse.conf)
install(FILES systemd/modules-load.conf DESTINATION lib/modules-load.d RENAME lanternhouse.conf)
install(FILES systemd/tmpfiles.conf DESTINATION lib/tmpfiles.d RENAME lanternhouse.conf)

# The notices of all that is compiled in, from the very packages that it came from.
string(REGEX MATCH "^[0-9]+" gcc_major ${CMAKE_CXX_COMPILER_VERSION})
set(linked libboost-dev=BSL-1.0 libcli11-dev=BSD-3-Clause libfmt-dev=MIT
           libgcrypt20-dev=LGPL-2.1-or-later libgpg-error-dev=LGPL-2.1-or-later liblmdb-dev=OLDAP-2.8
           libseccomp-dev=LGPL-2.1-only
           libsodium-dev=ISC libspdlog-dev=MIT libtomlplusplus-dev=MIT nlohmann-json3-dev=MIT
           libstdc++-${gcc_major}-dev=GPL-3.0-or-later-WITH-GCC-exception-3.1)
set(libraries "")
macro(built_from_source name folder licence)
  if(EXISTS "${folder}/version")
    install(FILES ${folder}/copyright DESTINATION ${CMAKE_INSTALL_DOCDIR}/licences RENAME ${name})
    file(STRINGS ${folder}/version version)
    string(APPEND libraries "  ${name} ${version}: ${licence}\n")
  endif()
endmacro()
built_from_source(openssl "${openssl}" Apache-2.0)
if(aws_lc)
  built_from_source(rust-aws-lc-sys "${aws_lc}" "ISC and Apache-2.0 and MIT and BSD-3-Clause")
endif()
foreach(entry ${linked})
  string(REPLACE "=" ";" entry ${entry})
  list(POP_FRONT entry package)
  execute_process(COMMAND dpkg-query -W "-f=\${Version}" ${package} OUTPUT_VARIABLE version
                  ERROR_QUIET)
  string(APPEND libraries "  ${package} ${version}: ${entry}\n")
  install(FILES /usr/share/doc/${package}/copyright OPTIONAL
          DESTINATION ${CMAKE_INSTALL_DOCDIR}/licences RENAME ${package})
endforeach()
configure_file(debian/copyright.in copyright @ONLY)
install(FILES ${made}/copyright TYPE DOC)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "Lanternhouse maintainers <maintainers@lanternhouse.example>" CACHE STRING
    "Who packaged it; the default address reaches nobody")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "onion-routed network for hidden services")
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION
    "One program is the client, the service host, the relay and the authority.")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_GENERATE_SHLIBS ON)
set(CPACK_DEBIAN_PACKAGE_GENERATE_SHLIBS_POLICY ">=")
set(CPACK_DEBIAN_PACKAGE_DEPENDS 
    "iproute2, netbase, nftables, procps, systemd | systemd-sysusers, systemd | systemd-tmpfiles")
set(CPACK_DEBIAN_PACKAGE_SUGGESTS "firefox-esr | chromium, obfs4proxy, python3 (>= 3.11), zenity")
# dpkg knows only this machine's architecture and libraries.
if(CMAKE_CROSSCOMPILING)
  set(CPACK_DEBIAN_PACKAGE_ARCHITECTURE arm64)
  set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS OFF)
  string(PREPEND CPACK_DEBIAN_PACKAGE_DEPENDS "libc6 (>= 2.36), libgcrypt20 (>= 1.10), ")
endif()
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${CMAKE_CURRENT_SOURCE_DIR}/debian/postinst
                                       ${CMAKE_CURRENT_SOURCE_DIR}/debian/prerm
                                       ${CMAKE_CURRENT_SOURCE_DIR}/debian/triggers)
set(CPACK_PROJECT_CONFIG_FILE ${CMAKE_CURRENT_SOURCE_DIR}/network/settings.cmake)
include(CPack)
