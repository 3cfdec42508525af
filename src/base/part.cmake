if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  set_source_files_properties(src/base/checksum_avx2.cpp PROPERTIES COMPILE_OPTIONS -mavx2)
endif()
set_source_files_properties(src/base/version.cpp PROPERTIES
                            COMPILE_DEFINITIONS FREEZEFRAME_VERSION="${PROJECT_VERSION}")
