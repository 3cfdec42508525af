# The outside libraries, as one target. Each is header-only or linked statically, so that the
# program can be copied to a machine that has none of them.
find_package(Threads REQUIRED)
find_package(Boost 1.81 REQUIRED)

add_library(dependencies INTERFACE)
target_compile_definitions(dependencies INTERFACE FREEZEFRAME_VERSION="${PROJECT_VERSION}"
                           SPDLOG_FMT_EXTERNAL)
foreach(name ssl crypto zstd xxhash absl_time absl_time_zone absl_civil_time absl_strings
             absl_strings_internal absl_int128 absl_base absl_raw_logging_internal
             absl_throw_delegate absl_spinlock_wait)
  find_library(${name}_archive lib${name}.a REQUIRED)
  target_link_libraries(dependencies INTERFACE ${${name}_archive})
endforeach()
target_link_libraries(dependencies INTERFACE Boost::headers Threads::Threads ${CMAKE_DL_LIBS})
