# An idle group's frontier moves by itself, but not by one replica's clock: the others could open a
# stream beneath it.
cluster
clock A 3600000ms
expect stable
run 500ms
deny stable ahead=1000ms
pause A
writer w every=1ms
expect acked w 5
resume A
expect whole A
