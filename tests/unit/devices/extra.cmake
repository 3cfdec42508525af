target_compile_definitions(unit-devices PRIVATE OLD_DATA="${CMAKE_CURRENT_LIST_DIR}/old_data")
