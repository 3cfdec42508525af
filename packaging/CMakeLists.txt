# What `cmake --install` and `make deb` put on a machine.
include(GNUInstallDirs)
include(CMakePackageConfigHelpers)

# The client library is one archive of every part but `bench`.
add_library(client STATIC)
set_target_properties(client PROPERTIES OUTPUT_NAME freezeframe LINKER_LANGUAGE CXX)
foreach(part IN LISTS core_parts outer_parts)
  if(NOT part STREQUAL bench)
    target_sources(client PRIVATE $<TARGET_OBJECTS:part-${part}>)
  endif()
endforeach()
# CPack strips only programs, and most of this is debugging information.
if(NOT FREEZEFRAME_SANITIZE)
  add_custom_command(TARGET client POST_BUILD
                     COMMAND ${CMAKE_STRIP} --strip-debug $<TARGET_FILE:client>)
endif()

get_target_property(archives dependencies INTERFACE_LINK_LIBRARIES)
list(FILTER archives INCLUDE REGEX "\\.a$")
list(TRANSFORM archives REPLACE ".*/" "")
list(PREPEND archives ssl crypto)
configure_file(freezeframe-config.cmake.in freezeframe-config.cmake @ONLY)
write_basic_package_version_file(freezeframe-config-version.cmake COMPATIBILITY SameMinorVersion)

install(TARGETS freezeframe RUNTIME COMPONENT program)
install(DIRECTORY systemd/ DESTINATION lib/systemd/system COMPONENT program)
install(FILES prometheus/alerts.yml DESTINATION share/freezeframe COMPONENT program)
# As in the checkout, so that the links between them work.
install(FILES ../README.md ../CHANGELOG.md DESTINATION share/doc/freezeframe COMPONENT program)
install(DIRECTORY ../docs ../examples DESTINATION share/doc/freezeframe COMPONENT program
        PATTERN __pycache__ EXCLUDE)
install(FILES ../LICENSE DESTINATION share/doc/freezeframe RENAME copyright COMPONENT program)

install(TARGETS client ARCHIVE DESTINATION lib COMPONENT development)
install(DIRECTORY ../include/ DESTINATION include COMPONENT development)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/freezeframe-config.cmake
              ${CMAKE_CURRENT_BINARY_DIR}/freezeframe-config-version.cmake
        DESTINATION lib/cmake/freezeframe COMPONENT development)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "The freezeframe authors")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "exact pictures of every sensor at any instant")
set(CPACK_STRIP_FILES ON)
set(CPACK_INSTALL_DEFAULT_DIRECTORY_PERMISSIONS OWNER_READ OWNER_WRITE OWNER_EXECUTE GROUP_READ
    GROUP_EXECUTE WORLD_READ WORLD_EXECUTE)
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)

set(CPACK_DEBIAN_PROGRAM_PACKAGE_NAME freezeframe)
set(CPACK_DEBIAN_PROGRAM_PACKAGE_SECTION database)
set(CPACK_DEBIAN_PROGRAM_DESCRIPTION "A replicated store for live sensor data, and its commands.")
set(CPACK_DEBIAN_PROGRAM_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PROGRAM_PACKAGE_DEPENDS "adduser, tzdata")
set(CPACK_DEBIAN_PROGRAM_PACKAGE_CONTROL_EXTRA
    ${CMAKE_CURRENT_SOURCE_DIR}/debian/postinst ${CMAKE_CURRENT_SOURCE_DIR}/debian/prerm)

set(CPACK_DEBIAN_DEVELOPMENT_PACKAGE_NAME libfreezeframe-dev)
set(CPACK_DEBIAN_DEVELOPMENT_PACKAGE_SECTION libdevel)
set(CPACK_DEBIAN_DEVELOPMENT_DESCRIPTION "The C++ gateway and reader, with a CMake package.")
set(CPACK_DEBIAN_DEVELOPMENT_PACKAGE_DEPENDS
    "libabsl-dev, libexpected-dev, libssl-dev, libxxhash-dev, libzstd-dev")
set(CPACK_COMPONENTS_ALL program development)
include(CPack)
