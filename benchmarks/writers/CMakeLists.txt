add_executable(append-bench EXCLUDE_FROM_ALL append.cpp)
target_link_libraries(append-bench PRIVATE outer)
