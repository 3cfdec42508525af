# Two nodes boot half a second ahead, and the writer sides with the third. Then only that one is wrong, and is outvoted.
cluster
writer w every=20ms
expect acked w 5
power-off A B C
clock A 500ms B 500ms
start A B C
deny stable for=1500ms
clock A 0ms B 0ms
expect stable within=500ms
power-off A B C
run 1000ms
clock C -500ms
start A B C
expect stable within=500ms
