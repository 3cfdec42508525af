# Two nodes boot a day ahead. The third says that hardly any time has passed, which may be true.
cluster
expect stable
power-off A B C
clock A 86400000ms B 86400000ms
start A B C
expect verified A
deny stable ahead=5000ms for=2000ms
clock A 0ms B 0ms
writer w every=2ms
expect acked w 5
