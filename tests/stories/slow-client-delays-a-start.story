# The nodes are right, and the only client is 300 ms slow. That is outlasted like any other jump.
cluster
expect stable
power-off A B C
run 2000ms
writer w every=20ms
clock w -300ms
start A B C
deny acked w 1 for=2500ms
expect acked w 5 within=2000ms
