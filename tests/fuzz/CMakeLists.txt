# One libFuzzer program for each file here. `run` configures the build that they need.
set(parsers runtime/cluster_file runtime/address runtime/whole_file text/time_text text/cells
            text/channel_columns bench/load/scenario bench/load/scenario_file devices/settings
            runtime/frames runtime/log write/json_record write/json_values
            export/bundle_parsing runtime/host_list runtime/data_folder runtime/poller
            runtime/socket admin/backup/contents admin/backup/backup_folder client/catalog_copy
            web/connection web/http web/query web/read_arguments devices/feed devices/device
            devices/link devices/route devices/measurement devices/missing_frames
            devices/waiting_files devices/held_files devices/held_entries devices/entry_file
            devices/run_file devices/run_marker runtime/scheduling)
list(TRANSFORM parsers REPLACE ".+" "${PROJECT_SOURCE_DIR}/src/\\0.cpp")
file(GLOB_RECURSE formats CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/formats/*.cpp)
file(GLOB world CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/sim/world/*.cpp)
add_library(fuzz-support STATIC EXCLUDE_FROM_ALL ${parsers} ${formats} ${world}
            ../support/memory_disk.cpp)
target_compile_options(fuzz-support PRIVATE -ffunction-sections)
target_link_options(fuzz-support INTERFACE -fsanitize=fuzzer -Wl,--gc-sections)
target_include_directories(fuzz-support PUBLIC .. ${PROJECT_SOURCE_DIR}/sim)
target_link_libraries(fuzz-support PUBLIC core pcap)

file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_custom_target(fuzzers)
foreach(source IN LISTS sources)
  get_filename_component(name ${source} NAME_WE)
  add_executable(fuzz-${name} EXCLUDE_FROM_ALL ${source})
  target_link_libraries(fuzz-${name} PRIVATE fuzz-support)
  add_dependencies(fuzzers fuzz-${name})
endforeach()

# Beside their parsers, these files have code that needs a cluster or a device, and is never called.
# Linking all that it names would double the build.
foreach(name backup device_files http)
  target_link_options(fuzz-${name} PRIVATE -Wl,--unresolved-symbols=ignore-in-object-files)
endforeach()
