# C lets go of a span, as in lost-hold-comes-back-from-a-peer. While it copies that, it misses some
# batches, and then the group needs it.
cluster retention=5000ms
writer w every=50ms
run 500ms
pause A
run 2100ms
resume A
expect whole A
pause B
run 2100ms
resume B
expect expired C ago=4300ms
drop * C FileChunk
keep 5900ms 5400ms
expect keeps A
run 250ms
drop w C
run 120ms
allow w C
pause B
expect stable within=250ms
