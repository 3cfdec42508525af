# C returns far behind, so A would be the better member. But A only greets, and never reports.
cluster
writer w every=1ms
expect acked w 20
kill C
writer later slot=2 every=1ms
run 1500ms
drop * A
run 100ms
start C
expect verified C
expect stable
