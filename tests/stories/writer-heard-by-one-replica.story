# Only C gets the writer's batches, and cannot store them while its clock is behind. A and B are a
# majority that hears nothing, but must take C's word that the writer is there.
cluster
writer w every=60ms grace=500ms
expect acked w 2
clock C -10000ms
drop w A
drop w B
deny new-term for=1200ms
clock C 0ms
heal
deny closed w
expect acked w 30
