# A's count stands while it is paused, so it alone has the first second when the retention is
# lengthened. It is then replaced while it is down.
cluster nodes=4 retention=5000ms
writer w every=50ms
run 500ms
pause A
run 3000ms
resume A
expect whole A
expect expired B ago=3000ms
expect expired C ago=5100ms
retain 600000ms
run 100ms
expect keeps-all A
kill A
replace A D
expect roster DBC
deny keeps-all D
drop A B FileChunk
drop A C FileChunk
drop A D FileChunk
start A
run 5000ms
allow A D FileChunk
expect keeps-all D within=10000ms
expect whole D
