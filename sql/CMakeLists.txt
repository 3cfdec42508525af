# The DuckDB extension. It needs only the two headers of DuckDB's C API, which come in its npm
# package. With no npm or no network, give that as -DDUCKDB_ARCHIVE=FILE.
if(FREEZEFRAME_SANITIZE)
  return()
endif()
fetch_npm_package(duckdb 1.4.4 5bb967dcbcd517670ba5f169f238fb9d6787e53752c60ebe24386169d76941ed
                  "there will be no SQL" "package/src/duckdb/src/include/duckdb*.h")
if(NOT duckdb)
  add_custom_target(sql)
  return()
endif()

file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_library(sql MODULE ${sources})
target_include_directories(sql SYSTEM PRIVATE ${duckdb}/src/duckdb/src/include)
link_into_module(sql)
set_target_properties(sql PROPERTIES CXX_VISIBILITY_PRESET hidden
                      PREFIX "" OUTPUT_NAME freezeframe SUFFIX .duckdb_extension
                      LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/python/freezeframe)
# Stripping it later would take its footer off.
target_link_options(sql PRIVATE LINKER:--strip-all)
add_custom_command(TARGET sql POST_BUILD COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/add-footer
                   $<TARGET_FILE:sql> ${PROJECT_VERSION} ${CMAKE_SYSTEM_PROCESSOR})
install(FILES $<TARGET_FILE:sql> DESTINATION lib/freezeframe COMPONENT program)
