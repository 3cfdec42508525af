add_executable(late-bench EXCLUDE_FROM_ALL main.cpp)
target_link_libraries(late-bench PRIVATE outer)
