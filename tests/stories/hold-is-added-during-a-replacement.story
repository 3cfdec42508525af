# D has caught up from C's base when a span that C has let go of is held.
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
drop A D Fetched
drop B D Fetched
drop D * RowUpdate
drop D w
replace A D
expect verified D
drop * D FileChunk
keep 7000ms 5400ms
run 100ms
expect keeps A
allow D * RowUpdate
allow D w
deny roster DBC for=3000ms
allow * D FileChunk
expect roster DBC within=10000ms
expect keeps D within=10ms
