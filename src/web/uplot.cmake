# Fetches the console's plotting library, and sets `uplot` to its folder. With no npm or no network,
# give its archive as -DUPLOT_ARCHIVE=FILE.
set(uplot_version 1.6.32)
set(uplot_sha256 4b8a8191e425658e3ea8c8c1314b0fc679c861ee3a1af2b20c7b16ba50b5133d)
set(uplot_home ${PROJECT_BINARY_DIR}/uplot-${uplot_version})
set(UPLOT_ARCHIVE "" CACHE FILEPATH "uplot-${uplot_version}.tgz, as `npm pack` gives it")

set(uplot_archive ${UPLOT_ARCHIVE})
if(NOT uplot_archive)
  set(uplot_archive ${uplot_home}.tgz)
  if(NOT EXISTS ${uplot_archive})
    execute_process(COMMAND npm pack --silent --prefer-offline uplot@${uplot_version}
                    WORKING_DIRECTORY ${PROJECT_BINARY_DIR} TIMEOUT 60 OUTPUT_QUIET)
  endif()
endif()

if(EXISTS ${uplot_archive})
  file(SHA256 ${uplot_archive} uplot_found)
  if(NOT uplot_found STREQUAL uplot_sha256)
    message(FATAL_ERROR "${uplot_archive} is not uPlot ${uplot_version}: its SHA-256 differs")
  endif()
  if(NOT EXISTS ${uplot_home})
    file(ARCHIVE_EXTRACT INPUT ${uplot_archive} DESTINATION ${uplot_home})
  endif()
  set(uplot ${uplot_home}/package)
  install(FILES ${uplot}/LICENSE DESTINATION share/doc/freezeframe RENAME copyright.uplot
          COMPONENT program)
else()
  message(WARNING "`npm pack uplot@${uplot_version}` failed, so the console will have no plots. "
                  "Install npm, or give -DUPLOT_ARCHIVE=FILE, and configure again.")
endif()
