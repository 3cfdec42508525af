add_executable(growth-bench EXCLUDE_FROM_ALL main.cpp ../storage/lone_replica.cpp)
target_include_directories(growth-bench PRIVATE ${PROJECT_SOURCE_DIR}/tests ../storage)
target_link_libraries(growth-bench PRIVATE outer)
