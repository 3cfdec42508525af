# One GoogleTest program for each folder of unit/.
find_package(GTest REQUIRED)
include(GoogleTest)

file(GLOB support_sources CONFIGURE_DEPENDS support/*.cpp)
file(GLOB folders CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR}/unit unit/*)
add_custom_target(unit-tests)
foreach(folder IN LISTS folders)
  file(GLOB sources CONFIGURE_DEPENDS unit/${folder}/*.cpp)
  add_executable(unit-${folder} EXCLUDE_FROM_ALL ${sources} ${support_sources})
  target_include_directories(unit-${folder} PRIVATE .)
  target_link_libraries(unit-${folder} PRIVATE $<IF:$<IN_LIST:${folder},${core_parts}>,core,outer>
                        GTest::gmock_main)
  if(FREEZEFRAME_SANITIZE)
    # Some programs then take minutes, so their tests run side by side.
    gtest_discover_tests(unit-${folder} TEST_PREFIX unit-${folder}. NO_PRETTY_VALUES
                         DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60)
  else()
    add_test(NAME unit-${folder} COMMAND unit-${folder} --gtest_brief=1)
  endif()
  add_dependencies(unit-tests unit-${folder})
  include(unit/${folder}/extra.cmake OPTIONAL)
endforeach()
