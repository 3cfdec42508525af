# Every node boots a day ahead. The writer's clock is right.
cluster
expect stable
power-off A B C
clock A 86400000ms B 86400000ms C 86400000ms
start A B C
writer w every=20ms
deny stable ahead=5000ms for=2000ms
clock A 0ms B 0ms C 0ms
expect acked w 5
