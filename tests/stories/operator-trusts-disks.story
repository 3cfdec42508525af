# After a power loss C stays dead. Nobody can tell an intact disk from an old one, so the group
# waits until the operator vouches for them.
cluster
writer w every=1ms
expect acked w 20
power-off A B C
start A B
deny verified A for=1000ms
trust-disks
expect stable
expect whole A
