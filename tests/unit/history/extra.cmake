target_compile_definitions(unit-history PRIVATE OLD_DATA="${CMAKE_CURRENT_LIST_DIR}/old_data")
