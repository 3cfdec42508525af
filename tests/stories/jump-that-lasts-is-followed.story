# The clocks may have been behind, and just been set right.
cluster
expect stable
clock A 500ms B 500ms C 500ms
run 4000ms
deny stable ahead=300ms for=100ms
run 1500ms
expect stable ahead=300ms within=100ms
