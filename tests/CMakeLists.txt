# One GoogleTest program for each folder of unit/.
find_package(GTest REQUIRED)
include(GoogleTest)

file(GLOB support_sources CONFIGURE_DEPENDS support/*.cpp)
file(GLOB folders CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR}/unit unit/*)
# These have threads, sockets or timers, so they must not wait behind a build. The rest only compute.
set(real_time_folders bench client devices runtime)
# These take up to a minute on one core, so each is run in eight parts.
set(long_folders directory gateway history runtime)

add_custom_target(unit-tests)
foreach(folder IN LISTS folders)
  file(GLOB sources CONFIGURE_DEPENDS unit/${folder}/*.cpp)
  add_executable(unit-${folder} EXCLUDE_FROM_ALL ${sources} ${support_sources})
  target_include_directories(unit-${folder} PRIVATE .)
  target_link_libraries(unit-${folder} PRIVATE $<IF:$<IN_LIST:${folder},${core_parts}>,core,outer>
                        GTest::gmock_main)
  compile_in_batches(unit-${folder})
  # g++ 12 says this of the unused half of an optional or a Result.
  target_compile_options(unit-${folder} PRIVATE $<$<CXX_COMPILER_ID:GNU>:-Wno-maybe-uninitialized>)
  set(label computing)
  if(folder IN_LIST real_time_folders)
    set(label real-time)
  endif()
  if(FREEZEFRAME_SANITIZE)
    # Some programs then take minutes, so their tests run side by side.
    gtest_discover_tests(unit-${folder} TEST_PREFIX unit-${folder}. NO_PRETTY_VALUES
                         DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 600 PROPERTIES LABELS ${label})
  elseif(folder IN_LIST long_folders)
    foreach(shard RANGE 7)
      add_test(NAME unit-${folder}-${shard} COMMAND unit-${folder} --gtest_brief=1)
      set_tests_properties(unit-${folder}-${shard} PROPERTIES LABELS ${label} COST 1
                           ENVIRONMENT "GTEST_TOTAL_SHARDS=8;GTEST_SHARD_INDEX=${shard}")
    endforeach()
  else()
    add_test(NAME unit-${folder} COMMAND unit-${folder} --gtest_brief=1)
    set_tests_properties(unit-${folder} PROPERTIES LABELS ${label})
  endif()
  add_dependencies(unit-tests unit-${folder})
  include(unit/${folder}/extra.cmake OPTIONAL)
endforeach()

# For the faults in which a time service corrects the whole machine's clock.
if(NOT FREEZEFRAME_SANITIZE)
  add_library(shifted-clock MODULE audit/shifted_clock.cpp)
  target_link_libraries(shifted-clock PRIVATE ${CMAKE_DL_LIBS})
endif()
