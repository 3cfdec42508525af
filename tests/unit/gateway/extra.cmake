target_compile_definitions(unit-gateway PRIVATE OLD_DATA="${CMAKE_CURRENT_LIST_DIR}/old_data")
