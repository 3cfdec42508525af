# Only C gets the writer's batches, and cannot store them on its full disk. A and B are a majority that
# hears nothing, but must take C's word that the writer is there.
cluster
writer w every=60ms grace=500ms
expect acked w 2
fill C
run 1100ms
drop w A
drop w B
run 70ms
deny stable for=1100ms
free C
heal
deny closed w
expect acked w 50
