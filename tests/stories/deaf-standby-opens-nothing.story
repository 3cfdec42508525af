# The standby's requests arrive, but it would never hear that its stream had opened.
cluster
writer w every=1ms grace=100ms
expect acked w 5
writer standby every=1ms grace=100ms standby=80ms
run 30ms
drop * standby
kill w
expect stable within=120ms
