# C's accepted config has a clock stream, which its store drops on hearing of a later config. That
# must not make its disk look damaged, or A's wiped one would be the second, and the group be lost.
cluster
run 300ms
kill B
start B
expect verified B
expect members ABC
kill C
writer w
expect open w
drop * C Wedge
drop C * Wedge
wipe A
start C
run 50ms
start A
run 50ms
heal
send w
expect acked w 1
