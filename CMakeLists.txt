cmake_minimum_required(VERSION 3.22)
project(freezeframe VERSION 0.11.0 LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release)
endif()
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1")

option(FREEZEFRAME_TESTS "Build the tests" ON)
# Finds bad memory accesses and races. Off, since the program is then slower; neither gain nor cost
# was measured. scripts/sanitize turns it on, as CI does. No journal entry is about it.
set(FREEZEFRAME_SANITIZE "" CACHE STRING "Sanitizers, such as address,undefined or thread")

add_compile_options(-Wall -Wextra -Wno-missing-field-initializers -Werror=unused-result
                    -fno-semantic-interposition)
if(CMAKE_CXX_COMPILER_ID STREQUAL GNU)
  add_compile_options(-fvect-cost-model=dynamic)
endif()
if(FREEZEFRAME_SANITIZE)
  add_compile_options(-fsanitize=${FREEZEFRAME_SANITIZE} -fno-sanitize-recover=all)
  # Each of some forty programs has its own copy of the debugging information.
  add_link_options(-fsanitize=${FREEZEFRAME_SANITIZE} LINKER:--compress-debug-sections=zlib)
  # These libraries are never installed, so they need only name their objects.
  set(CMAKE_CXX_ARCHIVE_CREATE "<CMAKE_AR> qcT <TARGET> <LINK_FLAGS> <OBJECTS>")
  if(FREEZEFRAME_SANITIZE MATCHES undefined)
    add_compile_options(-O1)
  endif()
endif()

include(cmake/batches.cmake)
include(cmake/dependencies.cmake)
include(cmake/npm.cmake)

# A folder of src/ may include only those before it; scripts/check-layers enforces that. The core
# is deterministic, and is all that the simulator links.
set(core_parts base wire stream gateway log group history directory tier query reader collector node)
set(outer_parts text formats runtime admin client tables frontend devices import export write web bench)

function(add_parts library)
  add_library(${library} STATIC)
  target_include_directories(${library} PUBLIC include src)
  target_link_libraries(${library} PUBLIC dependencies)
  foreach(part IN LISTS ARGN)
    file(GLOB_RECURSE sources CONFIGURE_DEPENDS src/${part}/*.cpp)
    add_library(part-${part} OBJECT ${sources})
    target_include_directories(part-${part} PRIVATE include src ${PROJECT_BINARY_DIR}/generated)
    target_link_libraries(part-${part} PRIVATE dependencies)
    target_sources(${library} PRIVATE $<TARGET_OBJECTS:part-${part}>)
    include(src/${part}/part.cmake OPTIONAL)
  endforeach()
endfunction()

# Ninja compiles in this order. The slowest sources come first, so that no core waits at the end.
file(GLOB command_sources CONFIGURE_DEPENDS cmd/*.cpp)
add_library(commands OBJECT ${command_sources})
target_include_directories(commands PRIVATE include src)
target_link_libraries(commands PRIVATE dependencies)
add_parts(outer ${outer_parts})
add_parts(core ${core_parts})
target_link_libraries(outer PUBLIC core)
target_sources(outer PRIVATE src/base/check.cpp)
set_source_files_properties(src/base/check.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)

# For a shared object that another program loads.
function(link_into_module target)
  # Debian's static Abseil cannot go into one, so the shared Abseil is put ahead of it.
  find_package(absl REQUIRED)
  target_link_libraries(${target} PRIVATE absl::time absl::time_zone absl::civil_time absl::int128
                        absl::strings outer)
  target_link_options(${target} PRIVATE LINKER:--no-as-needed)
  # pyarrow and DuckDB bring their own zstd, which must not meet ours.
  target_link_options(${target} PRIVATE LINKER:--exclude-libs,ALL)
endfunction()

add_executable(freezeframe $<TARGET_OBJECTS:commands>)
target_link_libraries(freezeframe PRIVATE outer)

# The same program as one file to copy anywhere. It takes 3% less CPU when many nodes share a
# machine, but gets no fixes from the system's OpenSSL and C library.
add_executable(freezeframe-static EXCLUDE_FROM_ALL $<TARGET_OBJECTS:commands>)
target_link_libraries(freezeframe-static PRIVATE outer)
target_link_options(freezeframe-static PRIVATE -static)
set_target_properties(freezeframe-static PROPERTIES LINKS_ARCHIVES ON)
configure_file(packaging/STATIC-NOTICE freezeframe-static.NOTICE COPYONLY)

if(FREEZEFRAME_TESTS)
  enable_testing()
  add_subdirectory(tests)
endif()
add_subdirectory(sim)
add_subdirectory(python)
add_subdirectory(sql)
add_subdirectory(packaging)
add_subdirectory(benchmarks/growth)
add_subdirectory(benchmarks/late)
add_subdirectory(benchmarks/storage)
add_subdirectory(benchmarks/writers)
add_subdirectory(benchmarks/range)

compile_in_batches(commands sim)
