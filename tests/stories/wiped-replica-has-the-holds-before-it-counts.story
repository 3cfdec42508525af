# Only A and B keep a hold. A is wiped, and can reach only C's base. If it then counted as caught
# up, B could be wiped or replaced.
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
expect keeps B
wipe A
drop B A Fetched
drop B A FileChunk
start A
deny verified A for=40000ms
allow B A FileChunk
expect verified A within=10000ms
expect keeps A within=10ms
