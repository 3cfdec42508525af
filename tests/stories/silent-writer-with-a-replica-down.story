# With C down, A and B cannot tell a dead writer from a partition until some client reaches them.
cluster
writer w every=1ms grace=500ms
expect acked w 100
kill C w
run 2000ms
writer other slot=2 every=1ms
expect stable within=700ms
