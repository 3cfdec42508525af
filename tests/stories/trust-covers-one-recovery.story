# A is dead and B reboots, so the operator trusts the disks. When B at once reboots again, the group
# waits: a second forced term would give up a span that nobody agreed to lose.
cluster
writer w every=5ms
expect acked w 5
power-off A B
start B
deny stable ahead=200ms for=500ms
trust-disks
expect verified B
run 100ms
power-off B
start B
deny verified B for=2000ms
start A
expect verified B
expect stable
