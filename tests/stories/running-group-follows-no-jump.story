# Every clock jumps a day ahead, the writer's too. Then each node is restarted in turn, and boots with that date.
cluster shape=tiny retention=5000ms
writer w every=2ms grace=100ms
expect acked w 50
clock A 86400000ms B 86400000ms C 86400000ms w 86400000ms
expect closed w
kill w A
start A
expect verified A
kill B
start B
expect verified B
kill C
start C
expect verified C
expect stable
deny stable ahead=1000ms
clock A 0ms B 0ms C 0ms
writer x slot=2 every=2ms
expect acked x 5
expect whole A
