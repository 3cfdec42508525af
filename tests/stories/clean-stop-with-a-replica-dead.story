# With C dead, A vouches for B's disk after a clean stop, but not for a copy from an earlier
# term.
cluster
writer w every=1ms
expect acked w 20
kill C
run 300ms
stop B
start B
expect verified B
expect stable
back-up B
writer other slot=2 every=1ms
expect acked other 5
stop B
restore B
start B
deny verified B for=1000ms
start C
expect whole B
