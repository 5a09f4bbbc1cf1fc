set(folder ${CPACK_TEMPORARY_DIRECTORY}/etc/lanternhouse)
file(MAKE_DIRECTORY ${folder})
file(COPY_FILE ${CPACK_NETWORK} ${folder}/network.toml)
file(CHMOD ${folder}/network.toml PERMISSIONS OWNER_READ OWNER_WRITE GROUP_READ WORLD_READ)
