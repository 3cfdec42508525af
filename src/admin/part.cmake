# g++ 12 sees an overrun in the move of a small_vector, on a path that cannot be taken.
set_source_files_properties(src/admin/admin.cpp PROPERTIES
                            COMPILE_OPTIONS $<$<CXX_COMPILER_ID:GNU>:-Wno-stringop-overread>)
