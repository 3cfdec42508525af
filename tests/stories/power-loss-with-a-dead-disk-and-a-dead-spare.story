# The empty disk counts once all but one of the other nodes have said that they know of no recovery.
cluster nodes=6
writer w every=2ms
expect acked w 20
power-off A B C D E F
wipe C
start A B C D
deny verified A for=1000ms
start E
expect whole C within=10000ms
expect whole A
