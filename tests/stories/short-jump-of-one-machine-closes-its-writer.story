# Only the machine of one node and the writer is stepped, so the writer must not hold the frontier.
cluster
writer w every=2ms grace=100ms
expect acked w 5
clock A 1500ms w 1500ms
run 10ms
expect stable within=400ms
