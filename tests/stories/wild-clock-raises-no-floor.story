# What A's clock stream holds becomes the floor of the first writer, whose records are of the present.
cluster
clock A 5000ms
run 150ms
writer w
expect open w
deny stable ahead=20ms for=10ms
