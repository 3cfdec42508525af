# A writer whose clock is an hour fast goes on sending. It is heard, but it must not hold the frontier.
cluster
writer w every=2ms grace=100ms
expect acked w 5
clock w 3600000ms
run 10ms
expect stable within=400ms
