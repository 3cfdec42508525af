# C accepts a cut of 2 in a term that never commits. A later term ends the stream at 1, so C drops
# batch 2. That must not make its disk look damaged, or A's wiped one would be the second.
cluster
writer w
expect open w
send w
expect acked w 1
expect members ABC
drop w A
drop w B
drop C * Fetched
send w
kill w
drop A B
drop A C Committed
writer first
run 5ms
drop C *
drop * C
allow A B
kill first
writer second
expect open second
drop * C Fetched
drop * C Append
run 5ms
send second
expect acked second 1
writer third slot=2
expect open third
allow C *
allow * C
drop * C Wedge
run 150ms
wipe A
power-off B C
heal
start A B C
expect verified B
