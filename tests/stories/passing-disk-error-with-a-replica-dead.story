# With C dead, B's disk fails for a while. Its process never restarted, and its disk still has all
# that it had synced, so the group needs no operator.
cluster
writer w every=1ms
expect acked w 20
kill C
expect members AB
fill B
writer other slot=2 every=1ms
deny open other
free B
expect open other
expect stable
expect whole B
