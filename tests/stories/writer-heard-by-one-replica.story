# Only C gets the writer's batches, and cannot store them for a gap. A and B are a majority that
# hears nothing, but must take C's word that the writer is there.
cluster
writer w every=60ms grace=500ms
expect acked w 2
drop w * Append
run 100ms
heal
drop w A
drop w B
drop * w
run 1100ms
heal
deny closed w
expect acked w 30
