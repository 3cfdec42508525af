target_compile_definitions(unit-wire PRIVATE OLD_DATA="${CMAKE_CURRENT_LIST_DIR}/old_data")
