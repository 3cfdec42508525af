# The term that is to close a dead writer's stream is itself long enough to be an outage.
cluster
writer w every=1ms grace=500ms
expect acked w 50
kill w
run 400ms
disk A 40ms
disk B 40ms
disk C 40ms
expect stable within=450ms
