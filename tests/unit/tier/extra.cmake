target_sources(unit-tier PRIVATE ${PROJECT_SOURCE_DIR}/sim/world/bucket.cpp)
target_include_directories(unit-tier PRIVATE ${PROJECT_SOURCE_DIR}/sim)
