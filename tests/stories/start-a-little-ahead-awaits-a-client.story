# Every node boots 30 s ahead. To them that is an outage, and nobody bears it out.
cluster
expect stable
power-off A B C
clock A 30000ms B 30000ms C 30000ms
start A B C
deny stable ahead=5000ms for=3000ms
# A writer's clock is right. One whose clock is as wrong as the nodes' does not overrule it.
writer w every=20ms
expect open w
run 100ms
writer x slot=2 every=20ms grace=100ms
clock x 30000ms
deny stable for=3000ms
kill x
clock A 0ms B 0ms C 0ms
expect acked w 5
expect stable
deny stable ahead=1000ms
