# C stalls mid-stream. The others go on without it within milliseconds, and take it back later.
cluster
writer w every=1ms
expect acked w 5
expect members ABC
pause C
expect stable within=15ms
expect members AB
resume C
expect members ABC
expect whole C
