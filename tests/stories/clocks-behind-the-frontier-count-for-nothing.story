# One such clock does not stop a start. With three the group waits, and goes on when they are set.
cluster
expect stable
power-off A B C
clock A -86400000ms
start A B C
expect stable
power-off A B C
clock B -86400000ms C -86400000ms
start A B C
run 1500ms
clock A 0ms B 0ms C 0ms
expect stable within=500ms
