# With half as much again to spare, an outage of d is caught up within 4d + 1 s.
cluster
writer w every=10ms blob=200
run 500ms
narrow w 150%
drop w *
run 300ms
heal
run 2200ms
expect stable within=40ms
deny closed w for=20ms
