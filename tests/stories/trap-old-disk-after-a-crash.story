# B saves batches with C alone. C dies, and B comes back on the disk from before them.
# Had that run written a note, its own crash would make the old disk pass for a current one.
cluster
writer w every=2ms
run 100ms
back-up B
drop * A
expect members BC
run 100ms
kill C w
restore B
allow * A
start B
deny verified B for=500ms
kill B
start B
deny verified B for=2500ms
start C
expect verified B
expect whole A
