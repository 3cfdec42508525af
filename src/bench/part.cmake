# The sensors and the checker must compute a record alike, to the last bit. A multiply and an add
# that are fused for one instruction set round once, and elsewhere twice.
target_compile_options(part-bench PRIVATE -ffp-contract=off)
