# The directory's fault runs take place in the simulator's world.
file(GLOB world_sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/sim/world/*.cpp)
target_sources(unit-directory PRIVATE ${world_sources})
target_include_directories(unit-directory PRIVATE ${PROJECT_SOURCE_DIR}/sim)
