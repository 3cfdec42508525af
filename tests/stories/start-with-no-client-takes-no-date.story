# Every node boots an hour ahead, and no client comes for over a minute.
cluster
expect stable
power-off A B C
clock A 3600000ms B 3600000ms C 3600000ms
start A B C
deny stable for=70000ms
clock A 0ms B 0ms C 0ms
writer w every=20ms
expect acked w 5
