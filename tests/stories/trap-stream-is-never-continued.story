# Batch 2 reaches C alone. The standby must not send another batch 2, which C would take for a
# duplicate. It gets a stream of its own, and C drops what it held past the old stream's end.
cluster
writer w
expect open w
send w
expect acked w 1
drop w A
drop w B
drop C *
send w
kill w
writer standby
expect open standby
heal
send standby
run 5ms
send standby
expect acked standby 2
expect whole C
expect whole A
