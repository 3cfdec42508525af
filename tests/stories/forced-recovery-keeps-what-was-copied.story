# B stays up while C dies and A loses its disk. A copies from B while the group waits, and goes on
# from there once the operator trusts B's disk. The writer's stream goes on too.
cluster shape=tiny
writer w every=1ms blob=200
expect acked w 300
kill C
wipe A
start A
deny verified A
trust-disks
expect verified A
expect stable
expect whole A
start C
expect whole C
