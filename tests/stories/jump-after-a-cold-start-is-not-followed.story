# One node boots ahead, and is outvoted. A second clock then joins it.
cluster
writer w every=20ms grace=100ms
expect acked w 5
power-off A B C
clock A 30000ms
start A B C
expect stable
kill w
clock B 30000ms
deny stable ahead=5000ms for=2000ms
