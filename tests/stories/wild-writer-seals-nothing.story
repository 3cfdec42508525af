# A writer whose clock is an hour fast cannot seal the future.
cluster
writer w grace=100ms
expect open w
clock w 3600000ms
send w
deny acked w 1
expect closed w
deny stable ahead=1000ms
expect stable
