add_executable(range-bench EXCLUDE_FROM_ALL main.cpp)
target_link_libraries(range-bench PRIVATE outer)
set_target_properties(range-bench PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
