# Most of a source's cost is in the headers that it shares with its neighbours. Eight sources that
# are compiled as one batch take 40% of the time, but an edit to one rebuilds them all.
set(CMAKE_UNITY_BUILD_BATCH_SIZE 10)
set(batch_launcher ${PROJECT_SOURCE_DIR}/cmake/compile-batch ${CMAKE_CXX_COMPILER_LAUNCHER})
# g++ takes an included source for a header. Release 12 also sees overruns in the containers that it
# inlines, on paths that cannot be taken, and where it does so changes with each batch.
set(false_warnings -Wno-subobject-linkage -Wno-array-bounds -Wno-restrict -Wno-stringop-overread
    -Wno-stringop-overflow)
# A batch names its sources by whole paths, which would keep ccache from serving another checkout.
set(batch_options -fmacro-prefix-map=${PROJECT_SOURCE_DIR}/=
    "$<$<CXX_COMPILER_ID:GNU>:${false_warnings}>")
if(FREEZEFRAME_SANITIZE)
  add_compile_options("${batch_options}")
  set(CMAKE_UNITY_BUILD ON)
  set(CMAKE_CXX_COMPILER_LAUNCHER ${batch_launcher})
endif()

option(FREEZEFRAME_BATCHES "Compile the tests and the commands in batches" ON)

# Not for src/: a batch changes what is inlined, and one source's private name may hide another.
function(compile_in_batches)
  if(FREEZEFRAME_SANITIZE OR NOT FREEZEFRAME_BATCHES)
    return()
  endif()
  set_target_properties(${ARGN} PROPERTIES UNITY_BUILD ON UNITY_BUILD_BATCH_SIZE 7
                        CXX_COMPILER_LAUNCHER "${batch_launcher}")
  set_property(TARGET ${ARGN} APPEND PROPERTY COMPILE_OPTIONS "${batch_options}")
endfunction()
