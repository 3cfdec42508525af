# To the nodes this is the same as a wrong date at boot. A client agrees, so the frontier follows; but nothing expires early.
cluster shape=tiny retention=2000ms
writer w every=2ms grace=100ms
expect acked w 100
kill w
power-off A B C
clock A 86400000ms B 86400000ms C 86400000ms
start A B C
deny stable
writer x slot=2 every=20ms grace=100ms
clock x 86400000ms
expect stable ahead=86000000ms
deny expired A for=1500ms
expect expired A
