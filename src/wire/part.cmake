# Every replica must get the same bits, whether or not its processor can fuse a multiply and an add.
set_source_files_properties(src/wire/direction.cpp PROPERTIES COMPILE_OPTIONS -ffp-contract=off)
