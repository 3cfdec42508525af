# B and C are a second behind on their links from the writer, which restarts. Its new stream's batches
# queue behind those of the old one for longer than its grace. It is not silent.
cluster
writer w every=2ms grace=500ms
expect acked w 5
overload B 16ms
overload C 16ms
run 250ms
kill w
start w
expect open w
run 5ms
pause A
deny new-term for=1000ms
overload B 0ms
overload C 0ms
expect acked w 500
