# Both of a pair die. A stream opened for the standby would have a whole grace of its own.
cluster
writer w every=1ms grace=100ms
expect acked w 5
writer standby every=1ms grace=100ms standby=80ms
run 30ms
kill w standby
expect stable within=120ms
