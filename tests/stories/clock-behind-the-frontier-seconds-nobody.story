# All three boot wrong, and C's is plainly so. The writer then counts in its place.
cluster
writer w every=20ms
expect acked w 5
power-off A B C
clock A 30000ms B 30000ms C -30000ms
start A B C
deny stable ahead=5000ms for=2000ms
clock A 0ms B 0ms
expect stable within=500ms
# The writer's doubt stands when C comes to agree with the others.
power-off A B C
clock A 30000ms B 30000ms
start A B C
run 1500ms
clock C 30000ms
deny stable ahead=5000ms for=1000ms
clock A 0ms B 0ms C 0ms
expect stable within=500ms
