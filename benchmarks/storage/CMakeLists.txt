file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(storage-bench EXCLUDE_FROM_ALL ${sources})
target_include_directories(storage-bench PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(storage-bench PRIVATE outer)
