# The power fails while D is still empty, and B loses its disk. That is one bad disk, not two: a
# newcomer has no vote until it has caught up.
cluster nodes=4
writer w every=1ms
expect acked w 20
pause D
replace A D
expect roster ABCD
power-off A B C D
wipe B
start A B C D
expect roster DBC
expect whole B
expect whole D
