# No run is as long as the retention.
cluster retention=4000ms
writer w every=50ms
expect acked w 5
run 2500ms
power-off A B C
start A B C
run 2500ms
power-off A B C
start A B C
expect verified A
expect expired A ago=5000ms within=2500ms
