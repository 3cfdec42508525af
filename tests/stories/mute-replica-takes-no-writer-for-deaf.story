# Only C gets the writer's batches, and nothing that C sends arrives. The writer is not to blame.
cluster
writer w every=10ms grace=100ms
expect acked w 5
drop C *
drop A C
drop B C
drop w A
drop w B
drop * w
drop w C
run 15ms
allow w C
run 185ms
allow C *
allow A C
allow B C
deny new-term for=20ms
heal
deny closed w
