# C alone holds batch 2 of a stream that ended at 1. When it reports in a later term, the end stays.
cluster
writer w
expect open w
send w
expect acked w 1
drop w A
drop w B
drop C *
drop A C
drop B C
send w
kill w
writer standby every=2ms
expect acked standby 5
kill B
drop * C Committed
allow C *
allow A C
allow B C
writer v slot=2 every=2ms
run 100ms
heal
expect acked v 5
expect whole C
