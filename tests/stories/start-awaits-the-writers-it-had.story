# Every node boots ahead, and a client with the same clock is quicker than the writer, which is right.
cluster
writer w every=20ms
expect acked w 5
power-off A B C
drop w *
clock A 30000ms B 30000ms C 30000ms
start A B C
writer x slot=2 every=20ms grace=100ms
clock x 30000ms
run 500ms
heal
deny acked x 1 for=2000ms
