# The standby falls silent before its turn. The frontier waits for it, but only for its own grace.
cluster
writer w every=1ms grace=100ms
expect acked w 5
writer standby every=1ms grace=100ms standby=80ms
run 30ms
kill w
run 60ms
kill standby
deny stable for=60ms
expect stable within=70ms
