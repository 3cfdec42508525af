# C lets go of a span, as in lost-hold-comes-back-from-a-peer, and cannot copy it. D can reach only
# C's base. A must not go, or B would have the only copy.
cluster nodes=4 retention=5000ms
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
keep 5500ms 5300ms
run 100ms
expect keeps A
drop A D Fetched
drop B D Fetched
drop A D FileChunk
drop B D FileChunk
replace A D
deny roster DBC for=90000ms
allow A D FileChunk
allow B D FileChunk
expect roster DBC within=10000ms
expect keeps D within=10ms
