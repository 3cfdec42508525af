# A has room for its vote, but by its last look none for the next term's cut. Its disk is the
# quickest, so it reports first.
cluster
writer w grace=9000ms
expect open w
fill A
run 1100ms
free A
send w
expect acked w 1
disk B 4ms
disk C 4ms
writer x slot=2 every=1ms
expect open x within=30ms
