# To A the writer is silent for longer than its standby will wait. That must not stop B and C.
cluster
writer w every=1ms
expect acked w 5
writer standby every=1ms standby=10ms
run 1000ms
expect members ABC
hold * A
hold A *
run 40ms
heal
deny new-term
