# No one stop is long enough for an eviction, but together they are.
cluster
writer w every=1ms
expect acked w 1500
expect members ABC
pause C
run 3ms
resume C
run 12ms
pause C
run 3ms
resume C
run 12ms
pause C
run 3ms
resume C
run 12ms
pause C
run 3ms
resume C
run 12ms
pause C
run 3ms
resume C
run 12ms
pause C
run 3ms
resume C
run 12ms
pause C
run 3ms
resume C
run 12ms
pause C
run 3ms
resume C
run 12ms
pause C
run 3ms
resume C
run 12ms
pause C
run 3ms
resume C
run 12ms
pause C
run 3ms
resume C
run 12ms
pause C
run 3ms
resume C
run 12ms
deny members ABC for=100ms
expect members ABC within=1000ms
