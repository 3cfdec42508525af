# A note does not outlive its machine's boot, so the group waits for C.
cluster
writer w every=2ms
run 100ms
kill C
expect members AB
power-off B
start B
deny verified B for=2500ms
start C
expect stable
