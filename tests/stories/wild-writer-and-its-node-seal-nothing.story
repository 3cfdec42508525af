# They share a machine. The others would fetch whatever A stored.
cluster
writer w grace=100ms
expect open w
clock A 3600000ms w 3600000ms
send w
deny acked w 1
expect closed w
deny stable ahead=1000ms
