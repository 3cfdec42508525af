# C will take long to catch up. With nothing to write, it reports first.
cluster
writer w every=1ms
expect acked w 20
drop w C
drop * C Fetched
run 500ms
disk A 4ms
disk B 4ms
writer x slot=2 every=1ms
expect open x within=60ms
