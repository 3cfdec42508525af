# Every node restarts an hour ahead, and so does the only client. C's machine has stayed up.
cluster
expect stable
run 100ms
power-off A B
kill C
clock A 3600000ms B 3600000ms C 3600000ms
start A B C
writer w every=20ms grace=100ms
clock w 3600000ms
deny stable ahead=1000ms for=3000ms
clock A 0ms B 0ms C 0ms w 0ms
expect stable
